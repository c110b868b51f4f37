#include "base/path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/call_log.h"
#include "simulation/combinations/models/object_store.h"

namespace ridgeway::simulation {
namespace {

// A live file leaves the namespace of an online shard only through a call that may have succeeded.
// A clone also removes its staged copies.
class FileRemovalChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    calls_ = &world_.GetModel<CallLog>();
    world_.observer().shard_changed.Subscribe(this, &FileRemovalChecker::CheckRemovals);
  }

 private:
  // A rename counts, since one step can also have the removal at the new path.
  static bool CanRemove(const CallRecord& call, std::string_view path) {
    if (call.operation == "create") return call.replaces && call.path == path;
    if (call.operation == "rename" && call.replaces && call.destination == path) return true;
    return (call.operation == "delete" || call.operation == "rename" ||
            call.operation.ends_with("_tree")) &&
           HasPathPrefix(path, call.path);
  }

  void CheckRemovals(const ShardView& before, const ShardView& after) {
    if (before.is_offline() || before.incarnation() != after.incarnation()) return;
    for (const auto& [id, entry] : before.entries) {
      if (entry.is_directory || after.entries.contains(id) || IsTrashPath(entry.path) ||
          world_.observer().HasCopyOf(id) ||
          entry.path.find(kStagingComponent) != std::string::npos)
        continue;
      if (calls_->HasPossibleCause(
              before.GetEarliestDecisionTime(Now()),
              [&path = entry.path](const CallRecord& call) { return CanRemove(call, path); }))
        continue;
      world_.Fail("{} has vanished from shard {} without a call that removes it", entry.path,
                  after.id);
    }
  }

  CallLog* calls_ = nullptr;
};

const FeatureRegistration<FileRemovalChecker> kRegistration("check_file_removals", 1);

}  // namespace
}  // namespace ridgeway::simulation
