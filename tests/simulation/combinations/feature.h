#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/coverage.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// One workload, kind of operator command, kind of fault or checker. To add one, write a file below
// this directory that derives from Feature and defines a FeatureRegistration; nothing else changes.
// The methods are the phases of a run, in their order. Those with an actor may block.
class Feature {
 public:
  // The cluster does not exist yet.
  explicit Feature(World& world) : world_(world), random_(world.simulator().GetRandom()) {}
  virtual ~Feature() = default;

  // Runs before each start of a node.
  virtual void ConfigureNode(size_t /*index*/, NodeOptions& /*options*/) {}

  // Subscribes to signals, before the cluster has formed.
  virtual void StartObserving() {}

  // The cluster has settled, and has no faults.
  virtual void PrepareCluster(Actor& /*actor*/) {}

  // Runs in parallel with that of the other features. It must return soon after World::IsActive
  // becomes false.
  virtual void RunActivePhase(Actor& /*actor*/) {}

  // All faults have ended. Does what the manual asks of an operator after the commands so far.
  virtual void CompleteProcedures(Actor& /*actor*/) {}

  // The cluster has settled again.
  virtual void CheckFinalState(Actor& /*actor*/) {}

  // Over a day has passed since then. Returns what has yet to happen by itself, or an empty string.
  virtual std::string DescribeRemainingWork() { return {}; }

 protected:
  TimePoint Now() const { return world_.Now(); }

  // Sleeps for up to twice `mean_delay`. Returns false once the active phase has ended.
  bool WaitForNextAction(Actor& actor, Duration mean_delay) {
    return world_.SleepWhileActive(actor, random_.GenerateDuration({}, 2 * mean_delay));
  }

  template <typename Value>
  Value Choose(std::initializer_list<Value> values) {
    return values.begin()[random_.GenerateBelow(values.size())];
  }

  // Requires that `values` is not empty.
  template <typename Container>
  auto ChooseFrom(const Container& values) {
    return *std::next(std::begin(values), random_.GenerateBelow(std::size(values)));
  }

  World& world_;
  Random& random_;
};

struct FeatureType {
  double probability = 0;
  std::function<std::unique_ptr<Feature>(World&)> create_feature;
};

// By name, which is also the order in which the features run each phase.
std::map<std::string, FeatureType>& GetFeatureTypes();

// A seed has the feature with `probability`. That of a checker is 1.
template <typename Derived>
struct FeatureRegistration {
  FeatureRegistration(const std::string& name, double probability) {
    GetFeatureTypes()[name] = {probability,
                               [](World& world) { return std::make_unique<Derived>(world); }};
  }
};

}  // namespace ridgeway::simulation
