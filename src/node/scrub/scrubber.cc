#include "node/scrub/scrubber.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/coverage.h"
#include "protocol/disk_damage.h"
#include "raft/hosting/file_repairer.h"

namespace ridgeway {
namespace {

constexpr Duration kRepairInterval = 100ms;
constexpr Duration kMinMismatchRetryDelay = 2s;
constexpr Duration kMaxMismatchRetryDelay = 60s;
constexpr Duration kRecentRepairPeriod = 24h;
constexpr size_t kMaxRequestCount = 1024;
constexpr int kMaxListedFileCount = 8;

constexpr Duration kStopProgressTimeout = 25s;
constexpr Duration kStopPollInterval = 10ms;
constexpr uint64_t kStopRequestId = UINT64_MAX;

// Coprime, so that the nodes of a host, whose ids are close, read at different times.
constexpr int64_t kPhaseCount = 256;
constexpr int64_t kPhaseStride = 159;

Status MakeAbandonedRepairError(const pb::DiskDamage& damage) {
  std::string cause =
      damage.damaged_files().empty()
          ? "the check of its files"
          : fmt::format("the repair of {}", fmt::join(damage.damaged_files(), ", "));
  cause += fmt::format(" made no progress for {} s", kStopProgressTimeout / 1s);
  if (!damage.repair_error().empty()) cause += " after " + damage.repair_error();
  return Status(ErrorCode::kIoError, fmt::format("{}: {}", kAbandonedRepairMessage, cause));
}

}  // namespace

Scrubber::Scrubber(const NodeRuntime& runtime, Duration interval, PeerMessenger& messenger,
                   raft::Host& host, MapWriter& map_writer)
    : runtime_(runtime),
      interval_(interval),
      host_(host),
      map_writer_(map_writer),
      registry_(host.GetFileRepairer().GetDamageRegistry()),
      comparer_(runtime.loop, messenger, host, std::bind_front(&Scrubber::OnStateCompared, this)) {
  registry_.SetListener([this] { ScheduleRepair(0ns); });
  ScheduleRepair(0ns);  // A mismatch outlasts a restart.
  const int64_t phase = messenger.local_node() * kPhaseStride % kPhaseCount + 1;
  SchedulePeriodicPass(interval / kPhaseCount * phase);
}

pb::ScrubReply Scrubber::HandleRequest(const pb::ScrubRequest& request) {
  if (!request.compared_groups().empty()) {
    for (const GroupId group : request.compared_groups()) comparer_.StartComparison(group);
    return {};
  }
  auto known = std::ranges::find(requests_, request.id(), &Request::id);
  if (known == requests_.end()) {
    // A periodic pass is replaced. A requested one goes on, so that no request starves.
    const bool must_wait = IsPassRequested();
    if (requests_.size() == kMaxRequestCount) requests_.pop_front();
    known = requests_.insert(requests_.end(),
                             {request.id(), started_pass_number_ + 1, GetRepairCount()});
    if (!must_wait) StartPass();
  }
  pb::ScrubReply reply;
  reply.set_is_complete(completed_pass_number_ >= known->pass_number);
  *reply.mutable_damage() = DescribeDamage();
  reply.set_step_count(repair_step_count_ + (reply.is_complete() ? 0 : pass_->GetStepCount()));
  reply.set_repaired_file_count(GetRepairCount() - known->initial_repair_count);
  return reply;
}

// A file may have been damaged since the last pass has read it.
void Scrubber::WaitForRepairs(StopCallback done) {
  spdlog::info("event=stop_checks_files progress_timeout_s={}", kStopProgressTimeout / 1s);
  stop_progress_time_ = runtime_.loop.Now();
  PollFinalPass(std::move(done));
}

void Scrubber::PollFinalPass(StopCallback done) {
  pb::ScrubRequest request;
  request.set_id(kStopRequestId);
  const pb::ScrubReply reply = HandleRequest(request);
  if (reply.is_complete() && reply.damage().damaged_file_count() == 0) return done({});
  const std::pair progress(reply.step_count(), reply.repaired_file_count());
  if (std::exchange(stop_progress_, progress) != progress)
    stop_progress_time_ = runtime_.loop.Now();
  if (runtime_.loop.Now() >= stop_progress_time_ + kStopProgressTimeout) {
    const Status error = MakeAbandonedRepairError(reply.damage());
    spdlog::error("event=repair_abandoned error=[{}]", error.ToString());
    return done(error);
  }
  stop_timer_.Start(kStopPollInterval,
                    [this, done = std::move(done)]() mutable { PollFinalPass(std::move(done)); });
}

pb::DiskDamage Scrubber::DescribeDamage() const {
  pb::DiskDamage damage;
  for (const std::string& name : registry_.GetDamagedNames()) {
    if (damage.damaged_files_size() == kMaxListedFileCount) break;
    damage.add_damaged_files(name);
  }
  damage.set_damaged_file_count(registry_.GetDamagedNames().size());
  damage.set_has_recent_repair(registry_.HasRepairWithin(kRecentRepairPeriod));
  if (!registry_.GetRepairError().ok()) {
    damage.set_repair_error(registry_.GetRepairError().ToString());
  }
  for (const GroupId group : host_.GetFileRepairer().ListMismatchedGroups()) {
    damage.add_mismatched_groups(group);
  }
  return damage;
}

std::vector<FileCheck> Scrubber::CreateFileChecks() {
  std::vector<FileCheck> checks = host_.GetFileRepairer().CreateFileChecks();
  const auto repair_file = [this](const std::string& name, const Status& error) {
    registry_.RecordDamage(name, error);
    map_writer_.RewriteFiles(name, [this, name](const Status& status) {
      status.ok() ? registry_.RecordRepair(name) : registry_.RecordRepairFailure(status);
    });
  };
  map_writer_.AddFileChecks(repair_file, checks);
  return checks;
}

void Scrubber::SchedulePeriodicPass(Duration delay) {
  pass_timer_.Start(delay, [this] {
    SchedulePeriodicPass(interval_);
    if (!pass_) StartPass();
    std::vector<GroupId> groups;
    for (const raft::GroupStatus& status : host_.GetGroupStatuses()) groups.push_back(status.group);
    const Duration step_interval = interval_ / static_cast<int64_t>(groups.size() + 1);
    ScheduleComparisons(std::move(groups), step_interval);
  });
}

// A digest walks all entries of a replica, so the comparisons are spread over the whole interval.
void Scrubber::ScheduleComparisons(std::vector<GroupId> groups, Duration step_interval) {
  if (groups.empty()) return;
  auto compare_next_group = [this, groups = std::move(groups), step_interval]() mutable {
    comparer_.StartPeriodicComparison(groups.back(), interval_);
    groups.pop_back();
    ScheduleComparisons(std::move(groups), step_interval);
  };
  comparison_timer_.Start(step_interval, std::move(compare_next_group));
}

void Scrubber::StartPass() {
  const auto finish_pass = [this, number = ++started_pass_number_,
                            start_time = runtime_.loop.Now()] {
    pass_.reset();
    completed_pass_number_ = number;
    verified_time_ = start_time;
    spdlog::debug("event=scrub_completed duration_ms={}", GetPassAge() / 1ms);
    if (IsPassRequested()) StartPass();
  };
  pass_.emplace(runtime_.loop, runtime_.file_system, host_.GetLog(), CreateFileChecks(),
                IsPassRequested() ? 0ns : interval_ / 2, finish_pass);
}

bool Scrubber::IsPassRequested() const {
  return !requests_.empty() && requests_.back().pass_number > completed_pass_number_;
}

void Scrubber::ScheduleRepair(Duration delay) {
  repair_timer_.Start(delay, [this] { AdvanceRepair(); });
}

// A mismatch lasts until a comparison refutes it, or the replica leaves the node.
void Scrubber::AdvanceRepair() {
  const std::vector<GroupId> mismatched_groups = host_.GetFileRepairer().ListMismatchedGroups();
  std::erase_if(mismatches_, [&](const auto& item) {
    return !std::ranges::binary_search(mismatched_groups, item.first);
  });
  std::vector<GroupId> groups = host_.GetFileRepairer().AdvanceRepair();
  for (const GroupId group : mismatched_groups) std::erase(groups, group);
  // The comparison of the other groups ends with an approval or a mismatch.
  if (host_.GetFileRepairer().TakeSnapshotProgress() || !groups.empty()) ++repair_step_count_;
  for (const GroupId group : mismatched_groups) {
    if (GetMismatch(group).next_comparison_time <= runtime_.loop.Now()) groups.push_back(group);
  }
  for (const GroupId group : groups) comparer_.StartComparison(group);
  if (!registry_.GetDamagedNames().empty() || !mismatched_groups.empty()) {
    ScheduleRepair(kRepairInterval);
  }
}

Scrubber::Mismatch& Scrubber::GetMismatch(GroupId group) {
  return mismatches_.try_emplace(group, Mismatch{runtime_.loop.Now()}).first->second;
}

// Without an answer from a peer, the memory may be the last copy, so it is written.
void Scrubber::OnStateCompared(GroupId group, StateComparer::Outcome outcome) {
  raft::FileRepairer& repairer = host_.GetFileRepairer();
  if (outcome == StateComparer::Outcome::kDifferent) {
    RIDGEWAY_COVER("node.state_mismatch");
    spdlog::error("event=state_mismatch group={} action=[serving nothing from this state]", group);
    repairer.SetStateMismatched(group, true);
    Mismatch& mismatch = GetMismatch(group);
    mismatch.next_comparison_time =
        runtime_.loop.Now() + GetBackoffDelay(runtime_.loop.Now() - mismatch.start_time,
                                              kMinMismatchRetryDelay, kMaxMismatchRetryDelay,
                                              runtime_.loop.GenerateRandom(), /*divisor=*/1);
    return ScheduleRepair(kRepairInterval);
  }
  const bool is_confirmed = outcome == StateComparer::Outcome::kEqual;
  if (!is_confirmed && mismatches_.contains(group)) return;
  spdlog::info("event=state_compared group={} confirmed_by_peer={}", group, is_confirmed);
  if (is_confirmed) repairer.SetStateMismatched(group, false);
  if (!registry_.GetDamagedNames().empty()) repairer.ApproveSnapshot(group);
}

}  // namespace ridgeway
