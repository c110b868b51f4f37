#include "shard/quota/restriction_updater.h"

#include <set>

#include "base/coverage.h"
#include "base/injected_bug.h"
#include "shard/state/quota_ceiling.h"

namespace ridgeway {
namespace {

// With fewer, a shard that has added one file could not replace it through a temporary file.
constexpr int64_t kMinShareEntryCount = 2;

// After this long without a poll or an answer, the ceiling applies although a query is pending.
constexpr Duration kCeilingEnforcementDelay = RestrictionUpdater::kMaxPollInterval + 250ms;

Usage GetShare(const pb::QuotaRestriction& answer) {
  Usage share = Usage::FromProto(answer.share());
  share.entry_count = std::max(share.entry_count, kMinShareEntryCount);
  return share;
}

// The middle of the adequate range, so that the next change needs a quarter of the share.
void AddCeilingChange(const std::string& path, const pb::QuotaRestriction& answer,
                      pb::ShardCommand& command) {
  pb::CeilingChange& change = *command.mutable_quota()->mutable_ceiling_change();
  change.set_path(path);
  const Usage share = GetShare(answer);
  (share - share / 4).CopyTo(*change.mutable_allowance());
}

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
    const pb::QuotaRestriction merged = MergeRestrictions(restriction, estimate);
    is_found |= (IsRestrictive(merged) || IsRestrictive(restriction)) &&
                !HaveSameEffect(merged, restriction);
  });
  return is_found;
}

}  // namespace

void RestrictionUpdater::CallOwner(const std::string& path, ShardCaller::OwnerReplyCallback done) {
  pb::ShardRequest request;
  request.mutable_routed_quota()->set_path(path);
  request.mutable_routed_quota()->set_reads_restriction(true);
  const auto contact = contacts_.find(path);
  if (contact == contacts_.end() || contact->second.owner == 0) {
    return caller_.CallKeyOwner({path, 0}, std::move(request), kQueryTimeout, std::move(done));
  }
  const ShardId owner = contact->second.owner;
  auto on_reply = [this, path, owner, request,
                   done = std::move(done)](const pb::ShardReply& reply) mutable {
    if (reply.outcome() != pb::ShardReply::NOT_OWNER) return done(owner, reply);
    caller_.CallKeyOwner({path, 0}, std::move(request), kQueryTimeout, std::move(done));
  };
  caller_.Call(owner, request, kQueryTimeout, std::move(on_reply));
}

bool RestrictionUpdater::IsOwnerSilent(const std::string& path) const {
  const auto contact = contacts_.find(path);
  if (contact == contacts_.end()) return false;
  return contact->second.has_timed_out ||
         (context_.state.feature_version >= kQuotaCeilingFeatureVersion &&
          context_.loop.Now() - contact->second.time >= kCeilingEnforcementDelay);
}

void RestrictionUpdater::HandlePoll(const pb::QuotaPoll& poll, Task done) {
  QuotaContact& contact = contacts_[poll.path()];
  contact.time = context_.loop.Now();
  contact.has_timed_out = false;
  if (!poll.partitions().empty()) contact.owner = poll.partitions(0).shard();
  if (contact.is_updating) {  // Its answer may be older than this poll.
    contact.on_updated = [this, poll, done = std::move(done)]() mutable {
      HandlePoll(poll, std::move(done));
    };
    return;
  }
  const Allowance allowance = ClassifyAllowance(poll.path(), poll.restriction());
  if (allowance != Allowance::kTooLarge &&
      HaveRestriction(context_.state.name_space.partitions(), poll.path(), poll.restriction())) {
    if (allowance == Allowance::kTooSmall) RenewAllowance(poll.path());
    return done();
  }
  contact.on_updated = std::move(done);
  if (IsBugInjected("quota_keeps_stale_restrictions") && allowance != Allowance::kTooLarge) {
    pb::ShardCommand command =
        MakeRestrictionCommand(context_.state.name_space.partitions(), poll.path());
    pb::QuotaRestriction& restriction =
        *command.mutable_quota()->mutable_poll()->mutable_restriction() = poll.restriction();
    restriction.clear_share();
    contact.is_updating = true;
    return LogRestriction(command);
  }
  QueryOwner(poll.path());
}

void RestrictionUpdater::QuerySilentQuotas() {
  const TimePoint now = context_.loop.Now();
  const auto is_silent = [now](const auto& item) {
    return !item.second.is_updating &&
           now - item.second.time >=
               (IsBugInjected("quota_keeps_stale_restrictions") ? Duration(15s) : kMaxPollInterval);
  };
  std::set<std::string> restricted_paths;
  context_.state.name_space.partitions().VisitBelow("/", [&](const Partition& partition) {
    if (!partition.quota) return;
    for (const pb::QuotaRestriction& restriction : partition.quota->restrictions()) {
      restricted_paths.insert(partition.prefix.substr(0, restriction.path_bytes()));
    }
  });
  for (const std::string& path : restricted_paths) {
    const auto contact = contacts_.try_emplace(path, QuotaContact{now}).first;
    if (IsBugInjected("quota_keeps_stale_restrictions")) {
      if (!is_silent(*contact)) continue;
      commands_.Run(MakeRestrictionCommand(context_.state.name_space.partitions(), path), nullptr);
      continue;
    }
    if (IsOwnerSilent(path)) LogEstimate(path);
    if (is_silent(*contact)) QueryOwner(path);
  }
  // The contact of a partition that has left would be overdue when another one arrives.
  std::erase_if(contacts_, [&](const auto& item) {
    return is_silent(item) || (!item.second.is_updating && !restricted_paths.contains(item.first));
  });
}

// The allowance is adequate if it cannot be changed. Without a ceiling, it is too large.
RestrictionUpdater::Allowance RestrictionUpdater::ClassifyAllowance(
    const std::string& path, const pb::QuotaRestriction& answer) const {
  if (!answer.has_share() || context_.state.feature_version < kQuotaCeilingFeatureVersion ||
      context_.node.space_level > SpaceLevel::kRemovalsOnly) {
    return Allowance::kAdequate;
  }
  const ShardQuota sum = SumShardQuota(context_.state, path);
  const Usage share = GetShare(answer);
  if (sum.ceiling_count < sum.partition_count ||
      HasLimitedExcess(answer.limits(), sum.GetAllowance() - share)) {
    return Allowance::kTooLarge;
  }
  // An estimate may include entries that have left. The count would turn them into allowance.
  if (sum.has_estimate) return Allowance::kAdequate;
  return HasLimitedExcess(answer.limits(), share / 2 - sum.GetAllowance()) ? Allowance::kTooSmall
                                                                           : Allowance::kAdequate;
}

// No poll waits for this: a fast writer needs it at each poll, and a slow commit would then hide
// the shard's usage from the quota.
void RestrictionUpdater::RenewAllowance(const std::string& path) {
  if (!renewing_paths_.insert(path).second) return;
  auto on_reply = [this, path](ShardId, const pb::ShardReply& reply) {
    const auto finish = [this, path](const pb::ShardReply&) { renewing_paths_.erase(path); };
    const pb::QuotaRestriction& answer = reply.quota().restriction();
    if (ClassifyAllowance(path, answer) == Allowance::kAdequate) return finish(reply);
    pb::ShardCommand command;
    AddCeilingChange(path, answer, command);
    commands_.Run(command, finish);
  };
  CallOwner(path, std::move(on_reply));
}

// Omits the last known usage of the other shards, whose entries may since have moved here or gone.
void RestrictionUpdater::LogEstimate(const std::string& path) {
  ShardQuota sum = SumShardQuota(context_.state, path);
  if (sum.ceiling_count > 0) {
    const Usage ceiling = ClampUsage(sum.ceiling, ToUsage(sum.limits));
    if (sum.limits.has_entry_count()) sum.limits.set_entry_count(ceiling.entry_count);
    if (sum.limits.has_size_bytes())
      sum.limits.set_size_bytes(static_cast<uint64_t>(ceiling.size_bytes));
  }
  pb::QuotaRestriction restriction = ComputeRestriction(sum.limits, sum.usage);
  restriction.set_is_unconfirmed(true);
  restriction.set_is_local(sum.ceiling_count > 0);
  const PartitionTable& partitions = context_.state.name_space.partitions();
  if (!ChangesRestriction(partitions, path, restriction)) return;
  RIDGEWAY_COVER("quota.restriction_unconfirmed");
  pb::ShardCommand command = MakeRestrictionCommand(partitions, path);
  *command.mutable_quota()->mutable_poll()->mutable_restriction() = restriction;
  commands_.Run(command, nullptr);
}

void RestrictionUpdater::QueryOwner(const std::string& path) {
  contacts_.at(path).is_updating = true;
  const PartitionTable& partitions = context_.state.name_space.partitions();
  auto on_reply = [this, &partitions, path, command = MakeRestrictionCommand(partitions, path)](
                      ShardId, const pb::ShardReply& reply) mutable {
    pb::QuotaRestriction& restriction =
        *command.mutable_quota()->mutable_poll()->mutable_restriction();
    contacts_.at(path).has_timed_out = reply.timed_out();
    if (reply.timed_out()) contacts_.at(path).owner = 0;
    if (IsRestrictionAnswer(reply)) {
      restriction = reply.quota().restriction();
      const bool changes_ceiling = ClassifyAllowance(path, restriction) != Allowance::kAdequate;
      if (changes_ceiling) AddCeilingChange(path, restriction, command);
      restriction.clear_share();
      if (changes_ceiling || !HaveRestriction(partitions, path, restriction)) {
        return LogRestriction(command);
      }
    }
    if (reply.timed_out()) LogEstimate(path);
    FinishUpdate(path);
  };
  CallOwner(path, std::move(on_reply));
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
