#include "shard/quota/directory_admission.h"

#include <memory>

#include "base/coverage.h"
#include "namespace/entered_quotas.h"
#include "shard/coordination/preparation.h"
#include "shard/state/quota_ceiling.h"

namespace ridgeway {

std::vector<std::string_view> DirectoryAdmission::ListExceededAllowances(
    const pb::DestinationIntent& destination) const {
  // A single entry counts like a create. A rename into its own subtree fails in any case, and its
  // lock may block the query.
  if (destination.usage().entry_count() <= 1 ||
      HasPathPrefix(destination.path(), destination.source_path())) {
    return {};
  }
  const Namespace& name_space = context_.state.name_space;
  const Resolution parent =
      name_space.Resolve(GetEntryRouteKey(name_space.hash_seed(), destination.path()));
  if (!parent.found()) return {};
  std::vector<std::string_view> paths = ListEnteredRemoteQuotas(
      name_space.partitions(), *parent.partition, destination.source_path());
  std::erase_if(paths, [&](std::string_view path) {
    const ShardQuota sum = SumShardQuota(context_.state, path);
    return !sum.has_estimate &&
           !HasLimitedExcess(sum.limits,
                             Usage::FromProto(destination.usage()) - sum.GetAllowance());
  });
  return paths;
}

std::string DirectoryAdmission::TryAdmit(const pb::DestinationIntent& destination) {
  const std::vector<std::string_view> paths = ListExceededAllowances(destination);
  if (paths.empty()) return {};
  std::erase_if(answer_times_, [this](const auto& answer) {
    return context_.loop.Now() - answer.second >= RestrictionUpdater::kMaxPollInterval;
  });
  for (const std::string_view path : paths) {
    if (!answer_times_.contains(path)) return std::string(path);
  }
  for (const std::string_view path : paths) answer_times_.erase(std::string(path));
  return {};
}

void DirectoryAdmission::QueryOwner(const std::string& path, Callback done) {
  if (restrictions_.IsOwnerSilent(path)) {
    RIDGEWAY_COVER("quota.directory_refused");
    pb::ShardReply refusal = CommandResult::FromError(ErrorCode::kUnavailable).reply;
    refusal.mutable_quota()->set_path(path);
    return done(&refusal);
  }
  const auto finish = [pending = std::make_shared<Callback>(std::move(done))](bool has_answer) {
    const pb::ShardReply conflict = CommandResult::FromOutcome(pb::ShardReply::CONFLICT).reply;
    if (*pending) std::exchange(*pending, nullptr)(has_answer ? nullptr : &conflict);
  };
  context_.loop.StartTimer(GetPrepareTimeout(context_) / 2,
                           guard_.Wrap([finish] { finish(/*has_answer=*/false); }));
  restrictions_.CallOwner(path, [this, path, finish](ShardId, const pb::ShardReply& reply) {
    if (IsRestrictionAnswer(reply)) answer_times_[path] = context_.loop.Now();
    finish(IsRestrictionAnswer(reply));
  });
}

}  // namespace ridgeway
