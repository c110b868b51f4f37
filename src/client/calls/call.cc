#include "client/calls/call.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace ridgeway {

Call& CallPool::AcquireCall(Dispatcher& owner) {
  RIDGEWAY_CHECK(!IsFull());
  if (free_calls_.empty()) {
    free_calls_.push_back(calls_.emplace_back(std::make_unique<Call>()).get());
    free_calls_.back()->slot = calls_.size() - 1;
  }
  Call& call = *free_calls_.back();
  free_calls_.pop_back();
  if (!free_calls_.empty()) PrefetchBytes(free_calls_.back(), sizeof(Call));
  call.owner = &owner;
  return call;
}

void CallPool::ReleaseCall(Call& call) {
  call.owner = nullptr;
  call.owner_hook.unlink();
  call.request = {};
  call.prefers_stream = false;
  call.is_deferred = false;
  call.done = nullptr;
  call.entry_callback = nullptr;
  call.abandonment = nullptr;
  call.progress = {};
  free_calls_.push_back(&call);
}

Call* CallPool::FindCall(const Dispatcher& owner, uint64_t request_id) const {
  const uint64_t slot = request_id >> kSlotShift & (kMaxCallCount - 1);
  const uint64_t serial = request_id >> (kSlotShift + kSlotBitCount);
  if (slot >= calls_.size() || serial == 0) return nullptr;
  Call* const call = calls_[slot].get();
  PrefetchBytes(call, sizeof(Call));
  return call->owner == &owner && call->binding.serial == serial ? call : nullptr;
}

}  // namespace ridgeway
