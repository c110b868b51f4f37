#include "client/call.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace ridgeway {

Call& CallPool::AcquireCall() {
  RIDGEWAY_CHECK(!IsFull());
  if (free_calls_.empty()) {
    Call& call = *calls_.emplace_back(std::make_unique<Call>());
    call.slot = calls_.size() - 1;
    return call;
  }
  Call& call = *free_calls_.back();
  free_calls_.pop_back();
  PrefetchBytes(&call, sizeof(call));
  return call;
}

void CallPool::ReleaseCall(Call& call) {
  call.request = {};
  call.prefers_stream = false;
  call.done = nullptr;
  call.entry_callback = nullptr;
  call.progress = {};
  free_calls_.push_back(&call);
}

Call* CallPool::FindCall(uint64_t request_id) const {
  const uint64_t slot = request_id >> kSlotShift & (kMaxCallCount - 1);
  const uint64_t serial = request_id >> (kSlotShift + kSlotBitCount);
  if (slot >= calls_.size() || serial == 0) return nullptr;
  PrefetchBytes(calls_[slot].get(), sizeof(Call));
  return calls_[slot]->binding.serial == serial ? calls_[slot].get() : nullptr;
}

}  // namespace ridgeway
