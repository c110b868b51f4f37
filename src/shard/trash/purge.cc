#include "shard/trash/purge.h"

#include <memory>

#include "base/coverage.h"
#include "namespace/trash.h"
#include "shard/trash/trash_requests.h"

namespace ridgeway {
namespace {

// Leaves most of the shard's transactions to clients.
constexpr size_t kMaxTransactionCount = 256;
// Of one step. The time to find a tree grows with the depth of its path.
constexpr size_t kMaxTotalPathBytes = 16 << 10;

}  // namespace

void PurgeTrash(const ShardContext& context, CommandRunner& commands, Coordinator& coordinator,
                pb::PurgeTrashRequest request, ShardReplyCallback respond) {
  const ShardState& state = context.state;
  if (context.node.space_level > SpaceLevel::kRemovalsOnly ||
      context.get_purgeable_bytes() < request.min_trash_bytes()) {
    return respond(CommandResult::FromError(ErrorCode::kNoSpace).reply);
  }
  if (context.node.time.GetIssueTimeUs(context.loop.Now()) > request.expiry_time_us()) {
    RIDGEWAY_COVER("trash.purge_request_expired");
    return respond({});
  }
  if (request.has_max_state_bytes()) context.node.requested_state_bytes = request.max_state_bytes();
  std::vector<std::pair<uint64_t, std::string>> trees;
  size_t path_bytes = 0;
  auto& numbers = *request.mutable_numbers();
  auto position = numbers.begin();
  while (position != numbers.end() && path_bytes < kMaxTotalPathBytes &&
         state.transactions.size() + trees.size() < kMaxTransactionCount) {
    const uint64_t number = *position++;
    std::optional<std::string> path = FindTrashedTree(state.name_space, number);
    if (!path || FindLockConflict(state, *path, LockScope::kSubtree)) continue;
    path_bytes += path->size();
    trees.emplace_back(number, *std::move(path));
  }
  if (trees.empty()) return respond({});
  numbers.erase(numbers.begin(), position);
  ShardReplyCallback run_next_step = [&context, &commands, &coordinator, request,
                                      respond = std::move(respond)](const pb::ShardReply&) mutable {
    PurgeTrash(context, commands, coordinator, std::move(request), std::move(respond));
  };

  for (const auto& [number, path] : trees) {
    pb::ShardCommand command;
    command.set_purge_trash_number(number);
    ShardReplyCallback done =
        &path == &trees.back().second ? std::exchange(run_next_step, nullptr) : nullptr;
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
