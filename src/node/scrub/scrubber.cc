#include "node/scrub/scrubber.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/coverage.h"
#include "raft/hosting/file_repairer.h"
#include "storage/atomic_file.h"
#include "storage/node_file_names.h"

namespace ridgeway {
namespace {

constexpr Duration kRepairInterval = 100ms;
constexpr Duration kMinMismatchRetryDelay = 2s;
constexpr Duration kMaxMismatchRetryDelay = 60s;
constexpr Duration kRecentRepairPeriod = 24h;
constexpr size_t kMaxRequestCount = 1024;
constexpr int kMaxListedFileCount = 8;

// The systemd unit and `cluster stop` send SIGKILL after 30 s.
constexpr Duration kStopTimeout = 25s;
constexpr Duration kStopPollInterval = 10ms;
constexpr uint64_t kStopRequestId = UINT64_MAX;

// Coprime, so that the nodes of a host, whose ids are close, read at different times.
constexpr int64_t kPhaseCount = 256;
constexpr int64_t kPhaseStride = 159;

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
  if (!reply.is_complete()) reply.set_step_count(pass_->GetStepCount());
  reply.set_repaired_file_count(GetRepairCount() - known->initial_repair_count);
  return reply;
}

// A file may have been damaged since the last pass has read it.
void Scrubber::WaitForRepairs(Task done) {
  spdlog::info("event=stop_checks_files timeout_s={}", kStopTimeout / 1s);
  PollFinalPass(runtime_.loop.Now() + kStopTimeout, std::move(done));
}

void Scrubber::PollFinalPass(TimePoint deadline, Task done) {
  pb::ScrubRequest request;
  request.set_id(kStopRequestId);
  const pb::ScrubReply reply = HandleRequest(request);
  if (reply.is_complete() && reply.damage().damaged_file_count() == 0) return done();
  if (runtime_.loop.Now() >= deadline) {
    spdlog::error("event=repair_abandoned damaged_files=[{}] is_pass_complete={}",
                  fmt::join(reply.damage().damaged_files(), ", "), reply.is_complete());
    return done();
  }
  stop_timer_.Start(kStopPollInterval, [this, deadline, done = std::move(done)]() mutable {
    PollFinalPass(deadline, std::move(done));
  });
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
  AddAtomicFileChecks(runtime_.file_system, kIdentityFileName, repair_file, checks);
  if (map_writer_.HasStoredMap()) {
    AddAtomicFileChecks(runtime_.file_system, kClusterMapFileName, repair_file, checks);
    checks.push_back(
        {0, map_writer_.CreateLogCheck(), std::bind_front(repair_file, kMapLogFileName)});
  }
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
  for (const GroupId group : mismatched_groups) {
    std::erase(groups, group);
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
