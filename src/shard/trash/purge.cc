#include "shard/trash/purge.h"

#include <memory>

#include "namespace/trash.h"
#include "shard/trash/trash_requests.h"

namespace ridgeway {
namespace {

// Leaves most of the shard's transactions to clients.
constexpr size_t kMaxTransactionCount = 256;
// Of one request. The time to find a tree grows with the depth of its path.
constexpr size_t kMaxTotalPathBytes = 16 << 10;

}  // namespace

void PurgeTrash(const ShardContext& context, CommandRunner& commands, Coordinator& coordinator,
                const pb::PurgeTrashRequest& request, ShardReplyCallback respond) {
  const ShardState& state = context.state;
  if (context.node.space_level > SpaceLevel::kRemovalsOnly) return respond({});
  std::vector<std::pair<uint64_t, std::string>> trees;
  size_t path_bytes = 0;
  for (const uint64_t number : request.numbers()) {
    if (state.transactions.size() + trees.size() >= kMaxTransactionCount ||
        path_bytes >= kMaxTotalPathBytes) {
      break;
    }
    std::optional<std::string> path = FindTrashedTree(state.name_space, number);
    if (!path || FindLockConflict(state, *path, LockScope::kSubtree)) continue;
    path_bytes += path->size();
    trees.emplace_back(number, *std::move(path));
  }
  if (trees.empty()) return respond({});

  for (const auto& [number, path] : trees) {
    pb::ShardCommand command;
    command.set_purge_trash_number(number);
    ShardReplyCallback done =
        &path == &trees.back().second ? std::exchange(respond, nullptr) : nullptr;
    commands.Run(command, [&context, &coordinator, path = path, reason = request.reason(),
                           done = std::move(done)](const pb::ShardReply& reply) mutable {
      if (reply.outcome() == pb::ShardReply::OK) {
        pb::Event event = MakePurgeEvent(path);
        event.set_reason(reason);
        if (reply.id() == 0) {
          context.node.record_event(std::move(event));
        } else {
          coordinator.StartWrite(reply.id(), {.operation = Operation::kRemoveTree, .path = path},
                                 [&context, event](const Status& decision) {
                                   if (decision.ok()) context.node.record_event(event);
                                 });
        }
      }
      if (done) done({});
    });
  }
}

}  // namespace ridgeway
