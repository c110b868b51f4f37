#include "shard/coordination/rename_probe.h"

#include "base/coverage.h"
#include "base/path.h"
#include "namespace/quota.h"
#include "shard/state/apply_command.h"
#include "shard/state/redirect.h"

namespace ridgeway {
namespace {

pb::ShardReply MakeErrorReply(ErrorCode error) { return CommandResult::FromError(error).reply; }

}  // namespace

bool RenameProbe::IsEligible(const Request& request, const EntrySlot& source) const {
  // The retry of a write that has its result needs no other shard.
  if (request.operation != Operation::kRename || IsRootPath(request.destination) ||
      !source.parent.found() || (source.exists && (!source.is_directory() || request.if_version)) ||
      !context_.state.retries.IsUnseen(request.write_id)) {
    return false;
  }
  EntrySlot destination;
  context_.state.name_space.FindEntry(request.destination, destination);
  return !destination.parent.owned() || destination.is_delegated();
}

void RenameProbe::StartProbe(const Request& request, const EntrySlot& source, Callback done) {
  const Partition& partition = *source.parent.partition;
  const auto probe =
      probes_.emplace(request.path, Probe{partition.directory_id, partition.version});
  pb::ShardRequest call;
  pb::RenameQuery& query = *call.mutable_rename_query();
  query.set_source_path(std::string(request.path));
  query.set_destination_path(std::string(request.destination));
  query.set_source_exists(source.exists);
  query.set_replace(request.replace);
  auto on_reply = [this, probe, done = std::move(done)](ShardId shard,
                                                        const pb::ShardReply& reply) mutable {
    if (reply.outcome() != pb::ShardReply::FAILED) {
      probes_.erase(probe);
      if (reply.has_quota()) return done(ErrorCode::kOk, reply.quota().inherited_restrictions());
      if (!reply.timed_out()) return done(ErrorCode::kOk, std::nullopt);
      participants_.RecordTimeout(shard);
      return done(std::nullopt, {});
    }
    // A follower may have shown a change of the source that this replica has not applied yet.
    read_barrier_.Wait(guard_.Wrap([this, probe, error = static_cast<ErrorCode>(reply.error()),
                                    done = std::move(done)](bool is_confirmed) mutable {
      done(FinishProbe(probe) && is_confirmed ? std::optional(error) : std::nullopt, {});
    }));
  };
  caller_.CallOwner(std::string(request.destination), std::move(call),
                    participants_.GetStepTimeout(), std::move(on_reply));
}

void RenameProbe::InvalidateProbes(std::string_view path) {
  for (auto probe = probes_.lower_bound(path);
       probe != probes_.end() && probe->first.starts_with(path); ++probe) {
    probe->second.is_invalidated |= HasPathPrefix(probe->first, path);
  }
}

// A migration, or the rename of an ancestor on another shard, changes the partition's version.
bool RenameProbe::FinishProbe(ProbeMap::iterator probe) {
  const auto node = probes_.extract(probe);
  const Namespace& name_space = context_.state.name_space;
  const Resolution parent =
      name_space.Resolve(GetEntryRouteKey(name_space.hash_seed(), node.key()));
  const bool is_unchanged =
      !node.mapped().is_invalidated && parent.found() &&
      parent.partition->directory_id == node.mapped().partition_directory_id &&
      parent.partition->version == node.mapped().partition_version &&
      !FindLockConflict(context_.state, node.key(), LockScope::kPath);
  if (!is_unchanged) RIDGEWAY_COVER("shard.probed_source_changed");
  return is_unchanged;
}

void RenameProbe::AnswerProbe(const pb::ShardRequest& request, TimePoint deadline,
                              ShardReplyCallback respond) {
  const pb::RenameQuery& query = request.rename_query();
  const std::string& path = query.destination_path();
  if (auto conflict = FindLockConflict(context_.state, path, LockScope::kPath)) {
    auto resume = [this, request, deadline, respond = std::move(respond)](bool timed_out) mutable {
      timed_out ? respond({}) : AnswerProbe(request, deadline, std::move(respond));
    };
    return conflicts_.Wait(*std::move(conflict), deadline, std::move(resume));
  }
  const Namespace& name_space = context_.state.name_space;
  EntrySlot slot;
  name_space.FindEntry(path, slot);
  if (!slot.parent.owned()) {
    pb::ShardReply redirect = CommandResult::FromOutcome(pb::ShardReply::NOT_OWNER).reply;
    AddRedirectRoutes(name_space, GetEntryRouteKey(name_space.hash_seed(), path),
                      {request.route_directory_id(), request.route_hash()},
                      *redirect.mutable_routes());
    return respond(redirect);
  }
  const Entry source{.type = EntryType::kDirectory};
  ErrorCode error = CheckRename(name_space, query.source_path(),
                                query.source_exists() ? std::optional(source.type) : std::nullopt,
                                slot, query.replace(), /*requires_directory=*/false);
  if (error == ErrorCode::kOk) {
    error = CheckRenameQuota(query.source_path(), source, slot, /*is_before_version_5=*/false);
  }
  if (error != ErrorCode::kOk) return respond(MakeErrorReply(error));
  pb::ShardReply reply;
  *reply.mutable_quota()->mutable_inherited_restrictions() =
      ListInheritedRestrictions(context_.state, *slot.parent.partition, query.source_path());
  if (!slot.is_delegated() || query.source_path() == path) return respond(reply);
  emptiness_probe_.StartProbe(slot,
                              [reply, respond = std::move(respond)](bool has_entries) mutable {
                                respond(has_entries ? MakeErrorReply(ErrorCode::kNotEmpty) : reply);
                              });
}

}  // namespace ridgeway
