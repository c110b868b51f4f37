#include "shard/serving/write_backlog.h"

#include "base/coverage.h"
#include "protocol/request_id.h"

namespace ridgeway {
namespace {

// New writes wait behind whatever is in the log.
constexpr size_t kMaxLogBytes = LogWindow::kMinBytes / 2;
// About one commit. A fuller log still gets one frame in each interval, so that none starves.
constexpr Duration kPollInterval = 2ms;

}  // namespace

WriteBacklog::WriteBacklog(const ShardContext& context, Responder& responder, WriteService& writes)
    : context_(context),
      responder_(responder),
      writes_(writes),
      poll_timer_(context.loop),
      job_(context.loop.GetScheduler(), WorkClass::kOverdue, context.state.shard(),
           [this] { return RunSlice(); }) {}

void WriteBacklog::Enqueue(const ClientOrigin& origin, std::string_view frame, TimePoint arrival,
                           Duration delay) {
  if (queued_bytes_ >= context_.node.request_queue_bytes) {
    return responder_.RejectFrame(origin, frame, Disposition::kOverloaded);
  }
  frames_.push_back({origin, std::string(frame), arrival, delay});
  queued_bytes_ += frames_.back().GetBytes();
  if (!poll_timer_.IsRunning()) job_.Wake();
}

// A slice takes one frame, because most of a write's cost comes later and with a higher priority.
bool WriteBacklog::RunSlice() {
  const Frame frame = std::move(frames_.front());
  frames_.pop_front();
  queued_bytes_ -= frame.GetBytes();
  const TimePoint now = context_.loop.Now();
  if (now - frame.arrival > kMaxOverdueDelay) {
    RIDGEWAY_COVER("overload.refuses_overdue_writes");
    responder_.RejectFrame(frame.origin, frame.bytes, Disposition::kOverloaded);
  } else {
    // The wait in this queue is no sign of an overload, so followers must not report it.
    writes_.Enqueue(frame.origin, frame.bytes, frame.arrival, frame.socket_delay);
    if (context_.group.GetUnappliedBytes() >= kMaxLogBytes) {
      poll_timer_.Start(kPollInterval, [this] {
        if (!frames_.empty()) job_.Wake();
      });
    }
  }
  return !frames_.empty() && !poll_timer_.IsRunning();
}

}  // namespace ridgeway
