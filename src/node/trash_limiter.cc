#include "node/trash_limiter.h"

#include <algorithm>

#include "base/coverage.h"
#include "shard/state/shard_state.h"
#include "shard/trash/trash_index.h"

namespace ridgeway {
namespace {

// Fractions of the memory limit.
constexpr double kMaxTrashFraction = 0.1;
constexpr double kMinFreeFraction = 0.01;

// For each rule in one round, which bounds its time on the event loop.
constexpr size_t kMaxSelectedCount = 1024;
constexpr Duration kCallTimeout = 1s;

}  // namespace

void TrashLimiter::EnforceLimits(const MemoryBudget& budget) {
  std::vector<Replica*> replicas;
  bool has_garbage = false;
  for (const auto& [id, member] : replicas_.members()) {
    Replica* replica = member->replica.get();
    if (replica == nullptr) continue;
    replica->trash_index().Refresh();
    has_garbage |= replica->state().name_space.store().HasGarbage();
    if (!replica->state().name_space.HasTrash()) continue;
    replicas.push_back(replica);
    if (!member->group->IsLeader()) continue;
    SelectExpiredTrees(*replica);
    SelectByPartitionCount(*replica);
  }

  const bool lacks_memory = budget.growth_bytes < kMinFreeFraction * memory_limit_bytes_;
  is_freeing_memory_ = lacks_memory && (!replicas.empty() || (is_freeing_memory_ && has_garbage));
  if (lacks_memory) {
    SelectByMemory(replicas, 0, "a node is short of memory");
  } else if (memory_limit_bytes_ != 0) {
    SelectByMemory(replicas, static_cast<uint64_t>(kMaxTrashFraction * memory_limit_bytes_),
                   "the trash exceeded a tenth of a node's memory limit");
  }
  SendRequests();
}

// The logged watermark follows the clocks of a quorum of nodes, so one wrong clock purges nothing.
void TrashLimiter::SelectExpiredTrees(const Replica& replica) {
  const int64_t end_us = replica.state().retries.watermark_us() - kTrashRetention / 1us;
  size_t selected_count = 0;
  for (const auto& [id, usage] : replica.trash_index().trees()) {
    if (std::cmp_greater_equal(id.number, end_us) || selected_count == kMaxSelectedCount) break;
    if (id.shard != replica.state().shard()) continue;
    RIDGEWAY_COVER("trash.expired");
    SelectTree(id, "it was in the trash for 24 hours");
    ++selected_count;
  }
}

void TrashLimiter::SelectByPartitionCount(const Replica& replica) {
  const PartitionTable& partitions = replica.state().name_space.partitions();
  if (partitions.trash_size() <= kMaxTrashPartitionCount) return;
  std::vector<TrashId> ids;
  for (const Partition* partition : partitions.FindBelow(kTrashPath)) {
    const TrashId id = ParseTrashPath(partition->prefix).value().id;
    if (id.number != 0) ids.push_back(id);
  }
  std::ranges::sort(ids);
  ids.resize(partitions.trash_size() - kMaxTrashPartitionCount);
  for (const TrashId id : ids) SelectTree(id, "the trash had too many partitions on one shard");
}

void TrashLimiter::SelectByMemory(const std::vector<Replica*>& replicas, uint64_t max_bytes,
                                  std::string_view reason) {
  uint64_t total_bytes = 0;
  struct Queue {
    TrashIndex::TreeMap::const_iterator next;
    TrashIndex::TreeMap::const_iterator end;
  };
  std::vector<Queue> queues;
  for (const Replica* replica : replicas) {
    const TrashIndex& index = replica->trash_index();
    total_bytes += index.total().memory_bytes;
    if (!index.trees().empty()) queues.push_back({index.trees().begin(), index.trees().end()});
  }
  for (size_t count = 0; count < kMaxSelectedCount && total_bytes > max_bytes; ++count) {
    RIDGEWAY_COVER("trash.over_memory_limit");
    const auto oldest =
        std::ranges::min_element(queues, {}, [](const auto& queue) { return queue.next->first; });
    SelectTree(oldest->next->first, reason);
    total_bytes -= oldest->next->second.memory_bytes;
    if (++oldest->next == oldest->end) queues.erase(oldest);
  }
}

// A request has one reason. The trees with another wait for a later round.
void TrashLimiter::SelectTree(TrashId id, std::string_view reason) {
  if (called_shards_.contains(id.shard)) return;
  pb::PurgeTrashRequest& request = *unsent_requests_[id.shard].mutable_purge_trash();
  if (request.numbers().empty()) {
    request.set_reason(std::string(reason));
  } else if (request.reason() != reason || *request.numbers().rbegin() == id.number) {
    return;
  }
  request.add_numbers(id.number);
}

void TrashLimiter::SendRequests() {
  for (const auto& [shard, request] : std::exchange(unsent_requests_, {})) {
    called_shards_.insert(shard);
    replicas_.caller().Call(
        shard, request.SerializeAsString(), PeerPriority::kUrgent, kCallTimeout,
        guard_.Wrap([this, shard = shard](const Result<std::string_view>& /*reply*/) {
          called_shards_.erase(shard);
        }));
  }
}

}  // namespace ridgeway
