#include "base/path.h"
#include "ridgeway/client.h"
#include "simulation/combinations/feature.h"
#include "simulation/faults/invariant_checker.h"

namespace ridgeway::simulation {
namespace {

// Replicas agree, and the cluster finishes all transactions. Its partitions then form one tree, in
// which a client finds every entry.
class ReplicaChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override { checker_.emplace(world_.simulator(), world_.cluster()); }

  void CheckFinalState(Actor& actor) override {
    std::string work;
    for (int count = 0; count < 1200 && !(work = checker_->DescribeRemainingWork()).empty();
         ++count)
      actor.Sleep(100ms);
    if (!work.empty()) return world_.Fail("no quiescence: {}", work);
    checker_->CheckReplicas();
    checker_->CheckPartitions();
    if (!checker_->violations().empty()) return world_.Fail("{}", checker_->violations().front());
    const CommandRecord check = world_.RunCommand(actor, "admin check");
    // Files that share a location are a mistake of the clients, which some features make.
    if (!check.has_succeeded() && !check.HasError("queued locations of existing files"))
      return world_.Fail("admin check failed: {}{}", check.output, check.errors);
    CheckEntriesAreReachable();
  }

 private:
  std::set<std::pair<std::string, EntryId>> ListLiveEntries() {
    std::set<std::pair<std::string, EntryId>> entries;
    world_.observer().VisitEntries([&](const ShardView&, EntryId id, const EntryView& entry) {
      if (!IsTrashPath(entry.path)) entries.emplace(entry.path, id);
    });
    return entries;
  }

  void CheckEntriesAreReachable() {
    auto missing_entries = ListLiveEntries();
    const std::unique_ptr<Scan> walk = (*Client::Open(*GetEnvironment().LoadConfig({})))->Walk("/");
    for (Result<EntryPage> page = walk->ReadPage(); !page.ok() || !page->empty();
         page = walk->ReadPage()) {
      if (!page.ok()) return world_.Fail("the final walk failed: {}", page.status().ToString());
      for (const NamedEntry& item : *page) missing_entries.erase({item.name, item.entry.id});
    }
    for (const auto& entry : ListLiveEntries()) {
      if (missing_entries.contains(entry)) world_.Fail("the final walk omitted {}", entry.first);
    }
  }

  std::optional<InvariantChecker> checker_;
};

const FeatureRegistration<ReplicaChecker> kRegistration("check_replicas", 1);

}  // namespace
}  // namespace ridgeway::simulation
