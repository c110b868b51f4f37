#include "shard/serving/write_queue.h"

#include <algorithm>

namespace ridgeway {
namespace {

// About one log entry, whose writes are applied faster if they share a directory.
constexpr int64_t kQuantumBytes = 8 << 10;
// Bounds the time of a sweep. Further directories share the flow with the empty name.
constexpr size_t kMaxFlowCount = 1024;
constexpr Duration kSweepInterval = 5ms;
constexpr int kItemsPerSlice = 32;

}  // namespace

bool WriteQueue::Flow::HasOverdueItem(TimePoint now) const {
  if (items.empty()) return false;
  const bool is_standing = !is_frozen() && now - burst_start >= kBurstInterval;
  return now >= items.front().deadline ||
         (is_standing && now - items.front().queued_at >= kTargetDelay);
}

// The job has the share of apply, since it too finishes requests that were already received.
WriteQueue::WriteQueue(EventLoop& loop, GroupId group, SpacePredicate has_log_space)
    : loop_(loop),
      has_log_space_(std::move(has_log_space)),
      sweep_timer_(loop),
      job_(loop.GetScheduler(), WorkClass::kApply, group, [this] { return RunSlice(); }) {}

void WriteQueue::Push(std::string_view directory, size_t bytes, TimePoint now, TimePoint deadline,
                      Callback done) {
  Flow& flow =
      GetFlow(flows_.size() < kMaxFlowCount || flows_.contains(directory) ? directory : "");
  // One flow gets at most four fifths of the space that the others leave.
  if (bytes_ + bytes + flow.bytes / 4 > kMaxBytes) return done(/*is_admitted=*/false);
  if (flow.items.empty()) flow.burst_start = now;
  flow.items.push_back({bytes, now, deadline, std::move(done)});
  flow.bytes += bytes;
  bytes_ += bytes;
  MarkReady(flow);
}

void WriteQueue::Freeze(std::string_view directory, TimePoint deadline) {
  GetFlow(directory).frozen_until = deadline;
}

void WriteQueue::Resume(std::string_view directory) {
  if (IsFrozen(directory)) ResumeFlow(GetFlow(directory));
}

bool WriteQueue::IsFrozen(std::string_view directory) const {
  const auto flow = flows_.find(directory);
  return flow != flows_.end() && flow->second.is_frozen();
}

WriteQueue::Flow& WriteQueue::GetFlow(std::string_view directory) {
  if (const auto flow = flows_.find(directory); flow != flows_.end()) return flow->second;
  ScheduleSweep();
  return flows_[std::string(directory)];
}

void WriteQueue::MarkReady(Flow& flow) {
  if (flow.is_ready || flow.is_frozen() || flow.items.empty()) return;
  flow.is_ready = true;
  flow.deficit_bytes = std::min<int64_t>(flow.deficit_bytes, 0) + kQuantumBytes;
  ready_flows_.push_back(&flow);
  if (has_log_space_()) job_.Wake();
}

void WriteQueue::ResumeFlow(Flow& flow) {
  flow.frozen_until = TimePoint::min();
  flow.burst_start = loop_.Now();
  MarkReady(flow);
}

void WriteQueue::PopItem(Flow& flow, bool is_admitted) {
  Item item = std::move(flow.items.front());
  flow.items.pop_front();
  flow.bytes -= item.bytes;
  bytes_ -= item.bytes;
  if (is_admitted) flow.deficit_bytes -= static_cast<int64_t>(item.bytes);
  item.done(is_admitted);
}

// Admissions go before refusals, so that the log does not idle while work waits.
bool WriteQueue::RunSlice() {
  const TimePoint now = loop_.Now();
  for (int count = 0; count < kItemsPerSlice; ++count) {
    if (!ready_flows_.empty() && has_log_space_()) {
      Flow& flow = *ready_flows_.front();
      if (flow.deficit_bytes > 0 && !flow.is_frozen() && !flow.items.empty()) {
        PopItem(flow, /*is_admitted=*/now < flow.items.front().deadline);
        continue;
      }
      ready_flows_.pop_front();
      flow.is_ready = false;
      MarkReady(flow);
    } else if (overdue_flows_.empty()) {
      return false;
    } else if (overdue_flows_.back()->HasOverdueItem(now)) {
      PopItem(*overdue_flows_.back(), /*is_admitted=*/false);
    } else {
      overdue_flows_.pop_back();
    }
  }
  return true;
}

void WriteQueue::ScheduleSweep() {
  if (!sweep_timer_.IsRunning()) sweep_timer_.Start(kSweepInterval, [this] { SweepFlows(); });
}

void WriteQueue::SweepFlows() {
  const TimePoint now = loop_.Now();
  max_delay_ = Duration::zero();
  overdue_flows_.clear();
  for (auto& [directory, flow] : flows_) {
    if (flow.is_frozen() && now >= flow.frozen_until) ResumeFlow(flow);
    if (flow.HasOverdueItem(now)) overdue_flows_.push_back(&flow);
    if (!flow.is_frozen() && !flow.items.empty()) {
      max_delay_ = std::max(max_delay_, now - flow.items.front().queued_at);
    }
  }
  std::erase_if(flows_, [](const auto& element) {
    const Flow& flow = element.second;
    return flow.items.empty() && !flow.is_ready && !flow.is_frozen();
  });
  if (!ready_flows_.empty() || !overdue_flows_.empty()) job_.Wake();
  if (!flows_.empty()) ScheduleSweep();
}

}  // namespace ridgeway
