#include "shard/quota/usage_reporter.h"

#include <set>

#include "base/coverage.h"
#include "base/path.h"
#include "namespace/quota.h"

namespace ridgeway {

void UsageReporter::HandlePoll(const pb::QuotaPoll& poll, ShardReplyCallback respond) {
  bool is_current = true;
  context_.state.name_space.partitions().VisitBelow(poll.path(), [&](const Partition& partition) {
    is_current &= partition.quota &&
                  HaveSameEffect(GetRestriction(*partition.quota, poll.path()), poll.restriction());
  });
  if (is_current) return respond(SumPartitions(poll.path()));
  pb::ShardCommand command;
  *command.mutable_quota()->mutable_poll() = poll;
  commands_.Run(command, [this, path = poll.path(),
                          respond = std::move(respond)](const pb::ShardReply&) mutable {
    counter_.StartCount();
    respond(SumPartitions(path));
  });
}

pb::ShardReply UsageReporter::SumPartitions(const std::string& path) {
  pb::ShardReply reply;
  pb::QuotaPollReply& sum = *reply.mutable_quota_poll();
  sum.set_is_exact(true);
  Usage usage;
  context_.state.name_space.partitions().VisitBelow(path, [&](const Partition& partition) {
    if (partition.quota) usage += Usage::FromProto(partition.quota->usage());
    sum.set_partition_count(sum.partition_count() + 1);
    sum.set_is_exact(sum.is_exact() && partition.quota && partition.quota->is_exact());
    sum.set_tiling_checksum(sum.tiling_checksum() + ComputeTilingChecksum(partition));
  });
  usage.CopyTo(*sum.mutable_usage());
  if (sum.partition_count() > 0) poll_times_[path] = context_.loop.Now();
  return reply;
}

bool UsageReporter::HasExpired(std::string_view path) {
  const auto poll = poll_times_.try_emplace(std::string(path), expiry_check_time_).first;
  return expiry_check_time_ - poll->second >= kPollExpiry;
}

bool UsageReporter::HasPolledAncestor(const Partition& partition) {
  for (std::string_view path = partition.prefix; !IsRootPath(path);) {
    path = GetParentPath(path);
    if (poll_times_.contains(path)) return true;
  }
  return !HasExpired(partition.prefix);
}

void UsageReporter::RemoveExpiredStates() {
  if (context_.loop.Now() < expiry_check_time_ + kPollExpiry / 8) return;
  expiry_check_time_ = context_.loop.Now();
  std::set<std::string> expired_paths;
  pb::ShardCommand removal;
  context_.state.name_space.partitions().VisitBelow("/", [&](const Partition& partition) {
    if (!partition.quota) return;
    for (const pb::QuotaRestriction& restriction : partition.quota->restrictions()) {
      std::string path = partition.prefix.substr(0, restriction.path_bytes());
      if (HasExpired(path)) expired_paths.insert(std::move(path));
    }
    if (partition.HasQuotaLimits() || !partition.quota->is_exact() ||
        HasPolledAncestor(partition)) {
      return;
    }
    pb::UsageCorrection& correction = *removal.mutable_quota()->add_corrections();
    correction.set_directory_id(partition.directory_id);
    correction.set_first_hash(partition.range.first);
  });
  for (const std::string& path : expired_paths) {
    RIDGEWAY_COVER("quota.restriction_expired");
    pb::ShardCommand command;
    command.mutable_quota()->mutable_poll()->set_path(path);
    commands_.Run(command, nullptr);
  }
  if (removal.has_quota()) commands_.Run(removal, nullptr);
  std::erase_if(poll_times_,
                [&](const auto& poll) { return expiry_check_time_ - poll.second >= kPollExpiry; });
}

}  // namespace ridgeway
