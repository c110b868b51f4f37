#include "shard/migration/hint_updater.h"

#include <algorithm>

#include "base/coverage.h"

namespace ridgeway {
namespace {

constexpr Duration kLocateTimeout = 300ms;
constexpr Duration kUpdateTimeout = 10s;       // Outlasts a commit on a slow disk.
constexpr Duration kMaxStartInterval = 300ms;  // A slow record delays the next for this long.

// Until the destination has activated the partition, it would report it as gone.
bool HasOpenMigration(const ShardState& state, EntryId directory_id) {
  return std::ranges::any_of(state.transactions, [&](const auto& transaction) {
    return transaction.second.migration().directory_id() == directory_id;
  });
}

}  // namespace

bool HintUpdater::HasWork() const {
  const auto& forwardings = context_.state.name_space.forwardings();
  return forwardings.size() > forwardings.count(kRootId);
}

// At random, so that a record whose target or parent is down delays no other.
std::optional<pb::Route> HintUpdater::SelectForwarding() const {
  RouteList candidates;
  for (const auto& [directory_id, forwarding] : context_.state.name_space.forwardings()) {
    if (directory_id != kRootId && !active_directory_ids_.contains(directory_id) &&
        !HasOpenMigration(context_.state, directory_id)) {
      AppendDirectoryRoutes(directory_id, forwarding, candidates);
    }
  }
  if (candidates.empty()) return std::nullopt;
  return candidates[static_cast<int>(context_.loop.GenerateRandom() % candidates.size())];
}

void HintUpdater::Advance() {
  if (context_.loop.Now() < next_start_time_) return;
  const std::optional<pb::Route> forwarding = SelectForwarding();
  if (!forwarding) return;
  active_directory_ids_.insert(forwarding->directory_id());
  next_start_time_ = context_.loop.Now() + kMaxStartInterval;
  pb::ShardRequest request;
  *request.mutable_locate() = *forwarding;
  caller_.Call(forwarding->shard(), request, kLocateTimeout,
               [this, route = *forwarding](const auto& reply) { OnLocated(route, reply); });
}

void HintUpdater::OnLocated(const pb::Route& forwarding, const pb::ShardReply& reply) {
  if (reply.outcome() != pb::ShardReply::OK) return FinishAttempt(forwarding);
  // The directory was removed or merged, or the target has updated the hints for a later move.
  if (reply.routes().empty()) return Drop(forwarding);
  pb::ShardRequest request;
  *request.mutable_command()->mutable_update_hints()->mutable_routes() = reply.routes();
  caller_.CallOwner(reply.routes(0).prefix(), std::move(request), kUpdateTimeout,
                    [this, forwarding](ShardId, const pb::ShardReply& update) {
                      if (update.outcome() == pb::ShardReply::OK) return Drop(forwarding);
                      FinishAttempt(forwarding);
                    });
}

void HintUpdater::Drop(const pb::Route& forwarding) {
  RIDGEWAY_COVER("shard.forwarding_dropped");
  pb::ShardCommand command;
  *command.mutable_drop_forwarding() = forwarding;
  commands_.Run(command, [this, forwarding](const pb::ShardReply&) {
    FinishAttempt(forwarding);
    Advance();
  });
}

void HintUpdater::FinishAttempt(const pb::Route& forwarding) {
  active_directory_ids_.erase(forwarding.directory_id());
  next_start_time_ = {};
}

pb::ShardReply AnswerLocate(const Namespace& name_space, const pb::Route& forwarding) {
  pb::ShardReply reply;
  const HashRange range = GetRange(forwarding);
  const auto onward = name_space.forwardings().find(forwarding.directory_id());
  if (onward != name_space.forwardings().end() && onward->second.Overlaps(range)) {
    RIDGEWAY_COVER("shard.forwarding_chain");
    reply.set_outcome(pb::ShardReply::CONFLICT);
    return reply;
  }
  for (const Partition* fragment :
       name_space.partitions().FindFragments(forwarding.directory_id(), range)) {
    *reply.add_routes() = fragment->GetRoute(name_space.shard());
  }
  return reply;
}

}  // namespace ridgeway
