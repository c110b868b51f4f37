#include "shard/serving/write_queue.h"

#include <algorithm>
#include <utility>

namespace ridgeway {
namespace {

// About one log entry, whose writes are applied faster if they share a directory.
constexpr int64_t kQuantumBytes = 8 << 10;
// Bounds the memory of the flows. Further directories share the flow with the empty name.
constexpr size_t kMaxFlowCount = 1024;
constexpr int kItemsPerSlice = 32;

absl::string_view MakeKey(std::string_view text) { return {text.data(), text.size()}; }

}  // namespace

bool WriteQueue::Flow::HasOverdueItem(TimePoint now) const {
  if (items.empty()) return false;
  const bool is_standing = !is_frozen && now - burst_start >= kBurstInterval;
  return now >= items.front().deadline ||
         (is_standing && now - items.front().queued_at >= kTargetDelay);
}

// The job has the share of apply, since it too finishes requests that were already received.
WriteQueue::WriteQueue(EventLoop& loop, GroupId group, SpacePredicate has_log_space,
                       size_t max_bytes)
    : loop_(loop),
      has_log_space_(std::move(has_log_space)),
      max_bytes_(max_bytes),
      job_(loop.GetScheduler(), WorkClass::kApply, group, [this] { return RunSlice(); }) {}

void WriteQueue::Push(std::string_view directory, size_t bytes, TimePoint now, TimePoint deadline,
                      Callback done) {
  Flow& flow =
      GetFlow(flows_.size() < kMaxFlowCount || FindFlow(directory) != nullptr ? directory : "");
  MarkReady(flow);
  if (flow.HasOverdueItem(now)) overdue_flow_ = &flow;
  if (overdue_flow_ != nullptr || has_log_space_()) job_.Wake();
  // One flow gets at most four fifths of the space that the others leave.
  if (bytes_ + bytes + flow.bytes / 4 > max_bytes_) return done(/*is_admitted=*/false);
  if (flow.items.empty()) flow.burst_start = now;
  flow.items.push_back({bytes, now, deadline, std::move(done)});
  flow.bytes += bytes;
  bytes_ += bytes;
}

void WriteQueue::Freeze(std::string_view directory) {
  frozen_flow_count_ += !std::exchange(GetFlow(directory).is_frozen, true);
}

void WriteQueue::Resume(std::string_view directory) {
  if (!IsFrozen(directory)) return;
  Flow& flow = GetFlow(directory);
  flow.is_frozen = false;
  --frozen_flow_count_;
  flow.burst_start = loop_.Now();
  MarkReady(flow);
  job_.Wake();
}

bool WriteQueue::IsFrozen(std::string_view directory) const {
  const Flow* flow = frozen_flow_count_ > 0 ? FindFlow(directory) : nullptr;
  return flow != nullptr && flow->is_frozen;
}

Duration WriteQueue::GetDelay(std::string_view directory, TimePoint now) const {
  const Flow* flow = FindFlow(directory);
  if (flow == nullptr || flow->is_frozen || flow->items.empty()) return {};
  return now - flow->items.front().queued_at;
}

const WriteQueue::Flow* WriteQueue::FindFlow(std::string_view directory) const {
  const auto flow = flows_.find(MakeKey(directory));
  return flow == flows_.end() ? nullptr : &flow->second;
}

WriteQueue::Flow& WriteQueue::GetFlow(std::string_view directory) {
  auto& [key, flow] = *flows_.try_emplace(MakeKey(directory)).first;
  flow.directory = key;
  return flow;
}

// An empty flow is erased at its turn.
void WriteQueue::MarkReady(Flow& flow) {
  if (flow.is_ready || flow.is_frozen) return;
  flow.is_ready = true;
  flow.deficit_bytes = std::min<int64_t>(flow.deficit_bytes, 0) + kQuantumBytes;
  ready_flows_.push_back(&flow);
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
      if (flow.deficit_bytes > 0 && !flow.is_frozen && !flow.items.empty()) {
        PopItem(flow, /*is_admitted=*/!flow.HasOverdueItem(now));
        continue;
      }
      ready_flows_.pop_front();
      flow.is_ready = false;
      if (!flow.items.empty() || flow.is_frozen) {
        MarkReady(flow);
        continue;
      }
      if (overdue_flow_ == &flow) overdue_flow_ = nullptr;
      flows_.erase(flows_.find(MakeKey(flow.directory)));
    } else if (overdue_flow_ != nullptr && overdue_flow_->HasOverdueItem(now)) {
      PopItem(*overdue_flow_, /*is_admitted=*/false);
    } else {
      overdue_flow_ = nullptr;
      return false;
    }
  }
  return true;
}

}  // namespace ridgeway
