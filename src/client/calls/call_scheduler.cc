#include "client/calls/call_scheduler.h"

#include <absl/hash/hash.h>

#include <cstring>

#include "client/calls/dispatcher.h"

namespace ridgeway {
namespace {

// Enough calls to overlap their cache misses, and few enough to stay in the first-level cache.
constexpr size_t kGroupSize = 16;

}  // namespace

CallScheduler::CallScheduler(EventLoop& loop)
    : loop_(loop), timer_(loop, [](Call& call) { call.owner->OnWake(call); }) {}

CallQueue& CallScheduler::GetInFlightCalls(const Dispatcher& owner, const Address& node) {
  uint64_t host = 0;
  std::memcpy(&host, &node.ip[node.ip.size() - sizeof(host)], sizeof(host));
  const uint64_t key = reinterpret_cast<uintptr_t>(&owner) + host + node.port;
  return in_flight_calls_[absl::HashOf(key) % in_flight_calls_.size()];
}

void CallScheduler::AddStartedCall(Call& call) {
  call.progress.state = Call::State::kStarted;
  started_calls_.push_back(call);
  if (++started_call_count_ == kGroupSize) RouteStartedCalls();
  send_task_.Schedule();
}

void CallScheduler::RequestFlush(FrameSender& sender, ShardChannel& channel,
                                 RequestClass request_class) {
  pending_flushes_.push_back({&sender, &channel, request_class});
  send_task_.Schedule();
}

void CallScheduler::CancelFlushes(const FrameSender& sender) {
  std::erase_if(pending_flushes_,
                [&](const PendingFlush& flush) { return flush.sender == &sender; });
}

// No callback of a call runs here, so no client is destroyed meanwhile.
void CallScheduler::SendCalls() {
  RouteStartedCalls();
  for (const auto& [sender, channel, request_class] : pending_flushes_)
    sender->FlushQueue(*channel, request_class);
  pending_flushes_.clear();
}

// Each loop reads the memory that the previous one started to load.
void CallScheduler::RouteStartedCalls() {
  started_call_count_ = 0;
  absl::InlinedVector<Call*, kGroupSize> calls;
  for (; !started_calls_.empty(); started_calls_.pop_front()) {
    calls.push_back(&started_calls_.front());
  }
  for (Call* call : calls) call->owner->router().StartSearch(*call, searches_);
  for (RouteSearch& search : searches_) search.PrefetchDirectory();
  for (RouteSearch& search : searches_) search.PrefetchFragments();
  for (size_t index = 0; Call * call : calls) {
    call->progress.route = searches_[index++].FindRoute();
    call->owner->router().PrefetchChannelPointer(*call);
    call->owner->hot_shards().PrefetchPlans();
  }
  searches_.clear();
  for (Call* call : calls) call->owner->PrefetchSendState(*call);
  for (Call* call : calls) call->owner->OnRouteChosen(*call);
}

}  // namespace ridgeway
