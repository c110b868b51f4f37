#include "shard/recovery/uncertain_writes.h"

#include <algorithm>
#include <set>

#include "base/coverage.h"
#include "base/path.h"
#include "namespace/trash.h"
#include "shard/state/log_entry_visitor.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

// A set of bounded size that has each added path or one of its ancestors.
class CoveringPaths {
 public:
  explicit CoveringPaths(size_t max_bytes) : max_bytes_(max_bytes) {}

  void AddPath(std::string_view path) {
    if (!IsCanonicalPath(path)) return;  // Its write fails.
    InsertPath(path);
    while (size_bytes_ > max_bytes_ && !IsRootPath(paths_.rbegin()->second)) {
      const auto deepest = paths_.extract(std::prev(paths_.end()));
      size_bytes_ -= deepest.value().second.size();
      InsertPath(GetParentPath(deepest.value().second));
    }
  }

  void AppendTo(pb::UncertainWrites& writes) const {
    for (const auto& [depth, path] : paths_) writes.add_paths(path);
  }

 private:
  void InsertPath(std::string_view path) {
    if (paths_.emplace(std::ranges::count(path, '/'), path).second) size_bytes_ += path.size();
  }

  const size_t max_bytes_;
  size_t size_bytes_ = 0;
  std::set<std::pair<ptrdiff_t, std::string>> paths_;  // By depth.
};

// A prepare or a resolve follows the record of its coordinator, and the remaining commands change
// nothing that a client has asked for.
void AddCommandPaths(const ShardState& state, const pb::ShardCommand& command,
                     CoveringPaths& paths) {
  if (command.decide().commit()) {
    const pb::TransactionId id = MakeTransactionId(state.shard(), command.decide().number());
    for (const pb::Intent* intent : state.intents.FindByTransaction(id)) {
      if (intent->subtree().action() == pb::SubtreeIntent::PIN) continue;
      for (const std::string_view path : GetLockPaths(*intent)) paths.AddPath(path);
    }
  } else if (command.has_purge_trash_number()) {
    paths.AddPath(FindTrashedTree(state.name_space, command.purge_trash_number()).value_or(""));
  } else if (command.quota().request().kind_case() != pb::QuotaRequest::KIND_NOT_SET) {
    paths.AddPath(command.quota().request().path());
  }
}

}  // namespace

std::optional<pb::UncertainWrites> DescribeUncertainWrites(
    const ShardState& state, std::span<const std::string_view> commands, size_t max_path_bytes) {
  CoveringPaths paths(max_path_bytes);
  for (const std::string_view entry : commands) {
    const bool is_decoded = VisitLogEntry(
        entry, [&](std::string_view path) { paths.AddPath(path); },
        [&](const pb::ShardCommand& command) { AddCommandPaths(state, command, paths); });
    if (!is_decoded) paths.AddPath("/");
  }
  pb::UncertainWrites writes;
  paths.AppendTo(writes);
  if (writes.paths().empty()) return std::nullopt;
  writes.set_next_garbage_sequence(
      state.name_space.store().garbage_queue().header().next_sequence());
  writes.set_next_candidate_sequence(state.name_space.store().candidate_queue().next_sequence());
  for (const auto& [number, record] : state.transactions) {
    if (record.committed()) writes.add_committed_transaction_numbers(number);
  }
  return writes;
}

void ApplyUncertainWrites(ShardState& state, const pb::UncertainWrites& writes) {
  RIDGEWAY_COVER("recovery.uncertain_writes_applied");
  state.recovery.mutable_uncertain_paths()->MergeFrom(writes.paths());
  EntryStore& store = state.name_space.store();
  // A leader makes a location deliverable only after its write has committed.
  store.RemoveQueuedLocations(
      std::max(writes.next_garbage_sequence(), store.garbage_queue().header().deliverable_end()),
      UINT64_MAX);
  store.RemoveCandidatesFrom(writes.next_candidate_sequence());
  store.KeepLocationsOfReleasedGarbage();
  for (auto& [number, record] : state.transactions) {
    if (record.committed() &&
        !std::ranges::binary_search(writes.committed_transaction_numbers(), number)) {
      record.set_is_uncertain(true);
    }
  }
}

}  // namespace ridgeway
