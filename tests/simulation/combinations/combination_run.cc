#include "simulation/combinations/combination_run.h"

#include <fmt/ranges.h>

#include <cstdlib>
#include <filesystem>

#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kProgressTimeout = 120s;
constexpr Duration kActorTimeout = 30min;  // A recovery may need many attempts.
constexpr Duration kMaxRunDuration = 24h * 1000;

// The name of a backup file reaches the cluster, so it must be relative for a seed to repeat.
struct WorkingDirectory {
  WorkingDirectory() {
    RIDGEWAY_CHECK(mkdtemp(path.data()) != nullptr);
    std::filesystem::current_path(path);
  }
  ~WorkingDirectory() { std::filesystem::remove_all(path); }

  std::string path = std::filesystem::temp_directory_path() / "ridgeway-combinations-XXXXXX";
};

class CombinationRun {
 public:
  CombinationRun(uint64_t seed, const CombinationOptions& options)
      : script_(options.script), world_(seed, options.prints_trace) {
    for (const auto& [name, type] : GetFeatureTypes()) {
      const bool is_drawn = script_ ? name.starts_with("check_")
                                    : world_.simulator().GetRandom().GenerateBool(type.probability);
      if (options.excluded_features.contains(name)) continue;
      if (!is_drawn && !options.required_features.contains(name)) continue;
      features_.push_back(type.create_feature(world_));
      if (type.probability < 1) drawn_names_.push_back(name);
    }
    world_.CreateCluster([this](size_t index, NodeOptions& node_options) {
      for (const auto& feature : features_) feature->ConfigureNode(index, node_options);
    });
    for (const auto& feature : features_) feature->StartObserving();
  }

  SeedResult Run() {
    const Actor& director = world_.StartActor([this](Actor& actor) { RunPhases(actor); });
    const auto is_finished = [&] {
      world_.observer().PollReplicas();
      return director.is_finished() || world_.has_failed();
    };
    RIDGEWAY_CHECK(world_.simulator().RunUntil(is_finished, kMaxRunDuration));
    SeedResult result{world_.failure(), world_.simulator().GetTraceHash(),
                      world_.clients().call_count()};
    if (world_.has_failed()) result.failure += fmt::format(" [{}]", fmt::join(drawn_names_, " "));
    world_.DrainActors();
    return result;
  }

 private:
  void RunPhases(Actor& actor) {
    WaitUntilSettled(actor);
    RunPhase(actor, &Feature::PrepareCluster);
    script_ ? script_(world_, actor) : RunActivePhase(actor);
    WaitUntilSettled(actor);
    RunPhase(actor, &Feature::CompleteProcedures);
    WaitUntilSettled(actor);
    RunPhase(actor, &Feature::CheckFinalState);
    actor.Sleep(3s);               // The shards date the latest removals.
    world_.SkipTime(actor, 100h);  // A wrong clock may have dated them days ahead.
    for (const auto& feature : features_) {
      WaitForProgress(actor, kProgressTimeout, [&] {
        std::string work = feature->DescribeRemainingWork();
        if (!work.empty()) {
          actor.Sleep(1s);
          world_.SkipTime(actor, 25h);
        }
        return work;
      });
    }
  }

  void RunPhase(Actor& actor, void (Feature::*phase)(Actor&)) {
    for (const auto& feature : features_) {
      if (!world_.has_failed()) (*feature.*phase)(actor);
    }
  }

  void RunActivePhase(Actor& director) {
    Random& random = world_.simulator().GetRandom();
    world_.BeginActivePhase(random.GenerateDuration(15s, 50s));
    for (const auto& feature : features_) {
      ++active_feature_count_;
      world_.StartActor([this, &feature](Actor& actor) {
        feature->RunActivePhase(actor);
        --active_feature_count_;
      });
    }
    world_.SleepWhileActive(director, kMaxRunDuration);
    world_.faults().EndAllFaults();
    WaitForProgress(director, kActorTimeout,
                    [&] { return active_feature_count_ == 0 ? "" : "a feature is still active"; });
    world_.faults().EndAllFaults();
    world_.Trace("the active phase has ended");
  }

  void WaitUntilSettled(Actor& actor) {
    WaitForProgress(actor, kProgressTimeout, [&]() -> std::string {
      if (world_.IsSettled()) return {};
      const Result<pb::StatusReply> status = world_.FetchStatus();
      if (!status.ok()) return "no status: " + status.status().ToString();

      world_.Trace("status: {}", status->ShortDebugString());
      return fmt::format("the cluster has not settled; warnings: {}", status->warnings());
    });
  }

  void WaitForProgress(Actor& actor, Duration timeout,
                       absl::FunctionRef<std::string()> describe_work) {
    const Duration deadline = world_.GetRunningTime() + timeout;
    for (std::string work; !world_.has_failed() && !(work = describe_work()).empty();) {
      if (world_.GetRunningTime() > deadline) world_.Fail("no progress: {}", work);
      actor.Sleep(100ms);
    }
  }

  const std::function<void(World&, Actor&)> script_;
  // Declared before the world, because the nodes call the features until the world is destroyed.
  std::vector<std::unique_ptr<Feature>> features_;
  World world_;
  std::vector<std::string> drawn_names_;
  size_t active_feature_count_ = 0;
};

}  // namespace

std::map<std::string, FeatureType>& GetFeatureTypes() {
  static std::map<std::string, FeatureType> types;
  return types;
}

std::vector<std::string> ListFeatureNames() {
  std::vector<std::string> names;
  for (const auto& [name, type] : GetFeatureTypes()) names.push_back(name);
  return names;
}

SeedResult RunCombination(uint64_t seed, const CombinationOptions& options) {
  static const WorkingDirectory kWorkingDirectory;
  return CombinationRun(seed, options).Run();
}

}  // namespace ridgeway::simulation
