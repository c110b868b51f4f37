#include "shard/quota/restriction_updater.h"

#include <set>

#include "base/coverage.h"
#include "namespace/quota.h"

namespace ridgeway {
namespace {

// The command skips a partition that is renamed, split or migrated before it is applied.
pb::ShardCommand MakeRestrictionCommand(const PartitionTable& partitions, const std::string& path) {
  pb::ShardCommand command;
  pb::QuotaPoll& poll = *command.mutable_quota()->mutable_poll();
  poll.set_path(path);
  partitions.VisitBelow(path, [&](const Partition& partition) {
    pb::Route& route = *poll.add_partitions();
    route.set_directory_id(partition.directory_id);
    route.set_first_hash(partition.range.first);
    route.set_version(partition.version);
  });
  return command;
}

// Returns true if the unconfirmed restriction `estimate` would change a partition below `path`.
bool ChangesRestriction(const PartitionTable& partitions, const std::string& path,
                        const pb::QuotaRestriction& estimate) {
  bool is_found = false;
  partitions.VisitBelow(path, [&](const Partition& partition) {
    if (!partition.quota) return;
    const pb::QuotaRestriction restriction = GetRestriction(*partition.quota, path);
    pb::QuotaRestriction merged = restriction;
    merged.MergeFrom(estimate);
    is_found |= IsRestrictive(merged) && !HaveSameEffect(merged, restriction);
  });
  return is_found;
}

}  // namespace

void RestrictionUpdater::HandlePoll(const pb::QuotaPoll& poll, Task done) {
  QuotaContact& contact = contacts_[poll.path()];
  contact.time = context_.loop.Now();
  if (contact.is_updating) {  // Its answer may be older than this poll.
    contact.on_updated = [this, poll, done = std::move(done)]() mutable {
      HandlePoll(poll, std::move(done));
    };
    return;
  }
  if (HaveRestriction(context_.state.name_space.partitions(), poll.path(), poll.restriction())) {
    return done();
  }
  contact.on_updated = std::move(done);
  QueryOwner(poll.path());
}

void RestrictionUpdater::QuerySilentQuotas() {
  const TimePoint now = context_.loop.Now();
  const auto is_silent = [now](const auto& item) {
    return !item.second.is_updating && now - item.second.time >= kMaxPollInterval;
  };
  std::set<std::string> restricted_paths;
  context_.state.name_space.partitions().VisitBelow("/", [&](const Partition& partition) {
    if (!partition.quota) return;
    for (const pb::QuotaRestriction& restriction : partition.quota->restrictions()) {
      restricted_paths.insert(partition.prefix.substr(0, restriction.path_bytes()));
    }
  });
  for (const std::string& path : restricted_paths) {
    if (is_silent(*contacts_.try_emplace(path, QuotaContact{now}).first)) QueryOwner(path);
  }
  std::erase_if(contacts_, is_silent);
}

// Omits the last known usage of the other shards, whose entries may since have moved here or gone.
pb::QuotaRestriction RestrictionUpdater::EstimateRestriction(const std::string& path) const {
  Usage usage;
  pb::QuotaLimits limits;
  context_.state.name_space.partitions().VisitBelow(path, [&](const Partition& partition) {
    if (!partition.quota) return;
    usage += Usage::FromProto(partition.quota->usage());
    limits.MergeFrom(GetRestriction(*partition.quota, path).limits());
  });
  pb::QuotaRestriction restriction = ComputeRestriction(limits, usage);
  restriction.set_is_unconfirmed(true);
  return restriction;
}

void RestrictionUpdater::QueryOwner(const std::string& path) {
  contacts_.at(path).is_updating = true;
  const PartitionTable& partitions = context_.state.name_space.partitions();
  pb::ShardRequest request;
  request.mutable_routed_quota()->set_path(path);
  request.mutable_routed_quota()->set_reads_restriction(true);
  auto on_reply = [this, &partitions, path, command = MakeRestrictionCommand(partitions, path)](
                      ShardId, const pb::ShardReply& reply) mutable {
    pb::QuotaRestriction& restriction =
        *command.mutable_quota()->mutable_poll()->mutable_restriction();
    // FAILED means that the path is no directory, and so has no quota.
    if (reply.outcome() == pb::ShardReply::OK || reply.outcome() == pb::ShardReply::FAILED) {
      restriction = reply.quota().restriction();
      if (!HaveRestriction(partitions, path, restriction)) return LogRestriction(command);
    } else if (reply.timed_out()) {
      restriction = EstimateRestriction(path);
      if (ChangesRestriction(partitions, path, restriction)) {
        RIDGEWAY_COVER("quota.restriction_unconfirmed");
        return LogRestriction(command);
      }
    }
    FinishUpdate(path);
  };
  caller_.CallKeyOwner({path, 0}, std::move(request), kQueryTimeout, std::move(on_reply));
}

void RestrictionUpdater::LogRestriction(const pb::ShardCommand& command) {
  const pb::QuotaPoll& poll = command.quota().poll();
  if (poll.partitions().empty()) return FinishUpdate(poll.path());
  commands_.Run(command, [this, path = poll.path()](const pb::ShardReply&) { FinishUpdate(path); });
}

void RestrictionUpdater::FinishUpdate(const std::string& path) {
  QuotaContact& contact = contacts_.at(path);
  contact.time = context_.loop.Now();
  contact.is_updating = false;
  Task on_updated = std::exchange(contact.on_updated, nullptr);
  if (on_updated) on_updated();
}

}  // namespace ridgeway
