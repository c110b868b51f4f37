#include "node/reporting/event_sender.h"

#include <fmt/format.h>

#include "controller/events.h"
#include "node/rpc/controller_call.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxQueuedBytes = 256 << 10;
constexpr size_t kMaxBatchBytes = 8 << 10;
constexpr Duration kCallTimeout = 10s;
constexpr Duration kRetryDelay = 1s;
// All nodes together send one event in this time, on average.
constexpr Duration kClusterEventInterval = 1ms;

}  // namespace

void EventSender::RecordEvent(pb::Event event) {
  LogEvent(event);
  if (queued_bytes_ >= kMaxQueuedBytes) {
    ++dropped_count_;
    return;
  }
  QueueEvent(std::move(event));
  SendBatch();
}

void EventSender::QueueEvent(pb::Event event) {
  event.set_wall_time_us(time_.GetWallTime(loop_.Now()) / 1us);
  if (event.id() == 0) event.set_id(loop_.GenerateRandom());
  queued_bytes_ += event.ByteSizeLong();
  queue_.push_back(std::move(event));
}

void EventSender::SendBatch() {
  if (queue_.empty() || pause_timer_.IsRunning() || std::exchange(is_sending_, true)) return;
  pb::ControllerRequest request;
  size_t event_count = 0;
  for (size_t batch_bytes = 0; event_count < queue_.size() && batch_bytes < kMaxBatchBytes;
       ++event_count) {
    batch_bytes += queue_[event_count].ByteSizeLong();
    *request.mutable_record_events()->add_events() = queue_[event_count];
  }
  CallController(caller_, request, kCallTimeout,
                 guard_.Wrap([this, event_count](const Result<pb::ControllerReply>& reply) {
                   FinishBatch(event_count, reply.ok());
                 }));
}

void EventSender::FinishBatch(size_t event_count, bool is_recorded) {
  is_sending_ = false;
  const Duration pause = kClusterEventInterval * event_count * map_.nodes().size();
  pause_timer_.Start(is_recorded ? pause : pause + kRetryDelay, [this] { SendBatch(); });
  if (!is_recorded) return;
  for (; event_count > 0; --event_count) {
    queued_bytes_ -= queue_.front().ByteSizeLong();
    queue_.pop_front();
  }
  if (!queue_.empty() || dropped_count_ == 0) return;
  pb::Event event;
  event.set_kind("events_dropped");
  event.set_description(
      fmt::format("{} events of node {}", std::exchange(dropped_count_, 0), node_));
  event.set_reason("its queue was full; the node's log has them");
  QueueEvent(std::move(event));
}

}  // namespace ridgeway
