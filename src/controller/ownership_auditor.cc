#include "controller/ownership_auditor.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/coverage.h"
#include "base/path.h"
#include "controller/call_reply.h"
#include "controller/report_table.h"
#include "protocol/shard.pb.h"

namespace ridgeway {
namespace {

constexpr uint32_t kDisputeFeatureVersion = 7;
constexpr Duration kCallTimeout = 1s;
// The shards must agree for this long before the rounds stop.
constexpr Duration kAgreementPeriod = 1min;
constexpr Duration kConfirmationDelay = 10ms;
// Keeps the rounds to a small share of the event loop.
constexpr Duration kDelayPerRoute = 20us;
// Each node compares each request with all of them.
constexpr size_t kMaxDisputeCount = 64;

bool ShowsFork(const ClusterMap& map, const pb::NodeReport& report) {
  // A leader has each route change that the leader of an earlier term has reported.
  const auto lacks_reported_routes = [&](const pb::GroupReport& group) {
    const pb::GroupRecord* record = map.FindGroup(group.group());
    return record != nullptr && group.has_summary() && !group.summary().is_offline() &&
           group.observation().term() > record->observed().term() &&
           group.summary().route_version() + 1 < map.GetRouteVersion(group.group());
  };
  const pb::ReplicaProblems& problems = report.replica_problems();
  return !report.conflicting_map_addresses().empty() || !problems.conflicting_peers().empty() ||
         !problems.diverged_groups().empty() ||
         std::ranges::any_of(report.groups(), lacks_reported_routes);
}

// Replaces the last disputes by one for their common ancestor.
void LimitDisputeCount(std::vector<pb::OwnershipDispute>& disputes) {
  for (; disputes.size() > kMaxDisputeCount; disputes.pop_back()) {
    pb::OwnershipDispute& kept = disputes[kMaxDisputeCount - 1];
    while (!HasPathPrefix(disputes.back().path(), kept.path()))
      kept.set_path(std::string(GetParentPath(kept.path())));
  }
}

}  // namespace

void OwnershipAuditor::ObserveReport(const pb::NodeReport& report) {
  const ClusterMap& map = editor_.map();
  if (map.GetFeatureVersion() < kDisputeFeatureVersion || !ShowsFork(map, report)) return;
  last_doubt_time_ = context_.loop.Now();
  if (map.settings().has_had_fork()) return;
  pb::ClusterSettings settings = map.settings();
  settings.set_has_had_fork(true);
  editor_.PutSettings(std::move(settings));
}

void OwnershipAuditor::ScheduleRound(Duration delay) {
  timer_.Start(delay, [this] { StartRound(); });
}

void OwnershipAuditor::StartRound() {
  const ClusterMap& map = editor_.map();
  const TimePoint now = context_.loop.Now();
  // A new shard may be one that the other history has created.
  if (std::exchange(shard_count_, map.GetShardCount()) != shard_count_) last_doubt_time_ = now;
  if (!map.settings().has_had_fork() || shard_count_ == 0 ||
      now >= last_doubt_time_ + kAgreementPeriod) {
    return ScheduleRound(GetReportInterval(map.nodes().size()));
  }
  pending_call_count_ = shard_count_;
  for (ShardId shard = kFirstShard; shard <= shard_count_; ++shard) {
    const pb::GroupObservation& recorded = map.FindGroup(shard)->observed();
    pb::ShardRequest request;
    request.mutable_admin()->mutable_describe()->set_lists_ownership(true);
    request.mutable_history()->set_callee_term(recorded.term());
    request.mutable_history()->set_callee_index(recorded.applied_index());
    context_.caller.Call(shard, request.SerializeAsString(), PeerPriority::kBulk, kCallTimeout,
                         guard_.Wrap([this, shard](const Result<std::string_view>& bytes) {
                           HandleReply(shard, bytes);
                         }));
  }
}

void OwnershipAuditor::HandleReply(ShardId shard, const Result<std::string_view>& bytes) {
  Result<pb::ShardReply> reply = ParseCallReply<pb::ShardReply>(bytes);
  // Any other leader may be that of a fork, which must not stop this history's directories.
  if (reply.ok() && reply->admin().has_ownership() &&
      reply->admin().ownership().term() == editor_.map().FindGroup(shard)->observed().term()) {
    replies_[shard] = std::move(*reply->mutable_admin()->mutable_ownership());
  }
  if (--pending_call_count_ == 0) FinishRound();
}

void OwnershipAuditor::FinishRound() {
  const ClusterMap& map = editor_.map();
  const OwnershipByShard shards = std::exchange(replies_, {});
  const bool has_all_shards = shards.size() == map.GetShardCount();
  std::map<ShardId, uint64_t> route_versions;
  int64_t route_count = 0;
  for (const auto& [shard, ownership] : shards) {
    route_versions[shard] = ownership.route_version();
    route_count += ownership.partitions_size();
  }
  const bool is_unchanged = route_versions == previous_route_versions_;
  previous_route_versions_ = std::move(route_versions);

  std::map<std::string, pb::OwnershipDispute> disputes;
  for (const pb::OwnershipDispute& dispute : map.settings().disputes())
    disputes[dispute.path()] = dispute;
  std::vector<pb::OwnershipDispute> findings = FindOwnershipDisputes(shards, has_all_shards);
  LimitDisputeCount(findings);
  const std::set<std::string> previous_paths = std::exchange(previous_paths_, {});
  bool needs_confirmation = false;
  for (const pb::OwnershipDispute& finding : findings) {
    previous_paths_.insert(finding.path());
    if (is_unchanged && previous_paths.contains(finding.path())) {
      disputes[finding.path()] = finding;
    } else {
      needs_confirmation = true;
    }
  }
  if (has_all_shards && is_unchanged) {
    std::erase_if(disputes, [&](const auto& item) {
      return !previous_paths_.contains(item.first) && !IsOwnershipLocked(shards, item.first);
    });
  }
  needs_confirmation |= !disputes.empty() && !is_unchanged;
  if (!has_all_shards || !findings.empty() || !disputes.empty())
    last_doubt_time_ = context_.loop.Now();
  std::vector<pb::OwnershipDispute> listed_disputes;
  listed_disputes.reserve(disputes.size());
  for (auto& [path, dispute] : disputes) listed_disputes.push_back(std::move(dispute));
  PublishDisputes(std::move(listed_disputes));
  ScheduleRound(kDelayPerRoute * route_count +
                (needs_confirmation ? kConfirmationDelay : GetReportInterval(map.nodes().size())));
}

void OwnershipAuditor::PublishDisputes(std::vector<pb::OwnershipDispute> disputes) {
  const auto serialize = [](const pb::OwnershipDispute& item) { return item.SerializeAsString(); };
  const auto& listed = editor_.map().settings().disputes();
  if (std::ranges::equal(disputes, listed, {}, serialize, serialize)) return;
  for (const pb::OwnershipDispute& dispute : disputes) {
    if (std::ranges::count(listed, dispute.path(), &pb::OwnershipDispute::path) > 0) continue;
    RIDGEWAY_COVER("fork.directory_disputed");
    editor_.RecordEvent("directory_disputed", QuoteText(dispute.path()),
                        "the shards disagree on its owners after a rollback");
  }
  pb::ClusterSettings settings = editor_.map().settings();
  settings.mutable_disputes()->Assign(disputes.begin(), disputes.end());
  editor_.PutSettings(std::move(settings));
}

}  // namespace ridgeway
