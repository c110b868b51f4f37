#include <fstream>
#include <nlohmann/json.hpp>

#include "base/name_hash.h"
#include "base/path.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/call_log.h"
#include "simulation/combinations/models/object_store.h"

namespace ridgeway::simulation {
namespace {

// A live file leaves the namespace of an online shard only through a call that may have succeeded.
// A clone also removes the staged copies beside its destination, and a mirror what its input lacks.
class FileRemovalChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    calls_ = &world_.GetModel<CallLog>();
    world_.observer().shard_changed.Subscribe(this, &FileRemovalChecker::CheckRemovals);
    world_.command_started.Subscribe([this](const CommandRecord& command) {
      if (command.arguments[0] == "clone") doubtful_destinations_.insert(command.arguments.back());
      if (command.HasArgument("--mirror")) RecordMirror(command);
    });
    world_.command_ended.Subscribe([this](const CommandRecord& command) {
      const auto mirror = mirrors_.find(command.start_time);
      if (!command.HasArgument("--mirror") || mirror == mirrors_.end()) return;
      mirror->second.end_time = Now();
      if (command.has_succeeded()) mirrors_.erase(mirror);
    });
    world_.clients().call_ended.Subscribe([this](const CallRecord& call) {
      if (call.operation == "clone" && !call.status.ok())
        doubtful_destinations_.insert(call.destination);
    });
  }

 private:
  struct Mirror {
    std::string directory;
    std::set<std::string> input_paths;
    TimePoint end_time = TimePoint::max();
  };

  void RecordMirror(const CommandRecord& command) {
    Mirror& mirror = mirrors_[command.start_time] = {command.arguments.back()};
    std::ifstream input(command.arguments[1]);
    for (std::string line; std::getline(input, line);)
      mirror.input_paths.insert(nlohmann::json::parse(line).at("path").get<std::string>());
  }

  // A mirror removes only files that it has seen.
  bool MayMirrorRemove(EntryId id, const std::string& path) const {
    return std::ranges::any_of(mirrors_, [&](const auto& item) {
      const Mirror& mirror = item.second;
      return HasPathPrefix(path, mirror.directory) && !mirror.input_paths.contains(path) &&
             creation_times_.at(id) <= mirror.end_time;
    });
  }

  static bool IsStagedFor(std::string_view destination, std::string_view path) {
    return path.starts_with(
        fmt::format("{}{}{:08x}-", GetParentPath(destination), kStagingComponent,
                    HashName(/*seed=*/0, fmt::format("{}/", GetBaseName(destination)))));
  }

  // An import creates and deletes such a file to queue locations. Other checkers judge those.
  static bool IsReleaseFileOfImport(std::string_view path) {
    return GetBaseName(path).starts_with("released-") &&
           GetBaseName(GetParentPath(path)).starts_with(".ridgeway-moving-");
  }

  // A rename counts, since one step can also have the removal at the new path.
  static bool CanRemove(const CallRecord& call, std::string_view path) {
    if (call.operation == "clone") return IsStagedFor(call.destination, path);
    if (call.operation == "create") return call.replaces && call.path == path;
    if (call.operation == "rename" && call.replaces && call.destination == path) return true;
    return (call.operation == "delete" || call.operation == "rename" ||
            call.operation.ends_with("_tree")) &&
           HasPathPrefix(path, call.path);
  }

  void CheckRemovals(const ShardView& before, const ShardView& after) {
    for (const EntryId id : after.changed_ids) creation_times_.try_emplace(id, Now());
    if (before.is_offline() || before.incarnation() != after.incarnation()) return;
    for (const auto& [id, entry] : before.SelectEntries(after.changed_ids)) {
      if (entry.is_directory || after.entries.contains(id) || IsTrashPath(entry.path) ||
          world_.observer().HasCopyOf(id) || MayMirrorRemove(id, entry.path) ||
          IsReleaseFileOfImport(entry.path) ||
          std::ranges::any_of(doubtful_destinations_,
                              [&path = entry.path](const std::string& destination) {
                                return IsStagedFor(destination, path);
                              }))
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
  // Of the clones that may have failed or been killed, whose removals can arrive at any later time.
  std::set<std::string> doubtful_destinations_;
  std::map<TimePoint, Mirror> mirrors_;  // Likewise, by their start times.
  std::map<EntryId, TimePoint> creation_times_;
};

const FeatureRegistration<FileRemovalChecker> kRegistration("check_file_removals", 1);

}  // namespace
}  // namespace ridgeway::simulation
