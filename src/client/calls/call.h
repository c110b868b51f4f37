#pragma once

#include <absl/functional/any_invocable.h>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set_hook.hpp>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "client/calls/abandonment.h"
#include "protocol/frame.h"
#include "protocol/request_id.h"
#include "ridgeway/async_client.h"
#include "routing/route_search.h"

namespace ridgeway {

class Dispatcher;
struct ShardChannel;

// Reads, writes and pages take different times, so each has its own window and timeout.
enum class RequestClass : uint8_t { kLookup, kWrite, kScan };
inline constexpr size_t kRequestClassCount = 3;

// One request to a shard, from its start to its final answer, over all redirects and retries.
struct Call {
  using ListHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // `reply` is the shard's answer, or a local failure in the same form. Both arguments are valid
  // during the call only.
  using Completion = absl::AnyInvocable<void(Call& call, const Reply& reply)>;

  // An older call that cannot be sent at once yields to newer ones.
  static constexpr Duration kOverdueAge = 500ms;

  enum class State : uint8_t { kIdle, kStarted, kAwaitingRoute, kQueued, kInFlight, kBackingOff };

  enum class Target : uint8_t {
    kPreferred,  // See RetryPolicy::ChooseTarget.
    kLeader,     // Even if it is suspected.
    kOther,      // Not the node of the last attempt.
    kRelay,      // Any node without a replica. It refuses the read unless the shard is hot.
  };

  // Restarts whenever the call goes to another shard or takes a new sequence.
  struct Binding {
    ShardChannel* channel = nullptr;
    uint64_t serial = 0;  // Identifies the binding in request ids. 0 until the first attempt.
    uint32_t attempt_count = 0;
    uint32_t failure_count = 0;   // Attempts that ended without a final reply.
    uint32_t timeout_count = 0;   // Since the last reply.
    uint32_t refusal_count = 0;   // Attempts that found no serving replica, without a timeout.
    uint32_t tried_replicas = 0;  // A ReplicaSet::Mask.
    float cost = 0;  // In tokens: of the last attempt that needed some, or else of the first.
    bool needs_token = false;            // The next attempt is charged to the retry budget.
    bool earns_refund = false;           // That attempt was a retry. An answer shows its need.
    bool holds_window_slot = false;      // A timeout keeps it, as does the redirect of a write.
    Target target = Target::kPreferred;  // Of the attempt in flight, or else of the next one.
    bool is_overdue = false;             // At the last attempt. See kRequestIdOverdueFlag.
    bool checks_space = false;           // The attempts are kCheckSpace, and not the create itself.
    bool waits_for_space = false;        // The last reply was kOverloaded with no_space.
    bool is_dependent = false;           // A reply has shown that it waits for another shard.
    bool has_history_refusal = false;    // A replica has lacked the entry that the frame requires.
    bool uses_stream = false;            // The last attempt has Delivery::kStream.
    Address node;                        // Of the last attempt.
    TimePoint first_sent_at;
    TimePoint sent_at;
  };

  struct Progress {
    State state = State::kIdle;
    bool has_queried_route = false;
    bool has_confirmed_route = false;
    bool has_checked_space = false;
    bool is_redirect_deeper = false;  // The last one raised `max_redirect_prefix_bytes`.
    uint8_t session_index = 0;        // In ShardChannel::sessions, for the last binding of a write.
    uint32_t redirect_count = 0;
    ShardId destination_shard = 0;  // Of a rename, by the cached routes.
    uint32_t max_redirect_prefix_bytes = 0;
    TimePoint started_at;
    TimePoint wake_at;
    RouteChoice route;
  };

  RequestClass GetRequestClass() const {
    if (request.operation == Operation::kLookup) return RequestClass::kLookup;
    return IsWrite(request.operation) ? RequestClass::kWrite : RequestClass::kScan;
  }

  bool IsOverdue(TimePoint now) const {
    return is_deferred || now - progress.started_at > kOverdueAge;
  }

  bool IsNextPage() const { return request.cursor.directory_id != 0; }

  // A write that has a sequence may have been applied, and may go to no other shard.
  bool IsInDoubt() const { return sequence_hook.is_linked(); }

  // Set by the operation. The views in `request` point to `path` and `argument`.
  Request request;
  std::string path;
  std::string argument;  // The destination of a rename, or the name in a cursor.
  bool prefers_stream = false;
  bool is_deferred = false;  // The call is overdue whatever its age, and its attempts say so.
  Completion done;
  ResultCallback<Entry> entry_callback;  // For `done`: capturing it would cost an allocation.

  // Owned by the dispatcher.
  Dispatcher* owner = nullptr;  // Null while the call is free.
  uint32_t slot = 0;
  AbandonmentFlag abandonment;
  Progress progress;
  Binding binding;
  ListHook owner_hook;
  ListHook queue_hook;  // For the one list that `progress.state` implies, if any.
  ListHook sequence_hook;
  ListHook unsorted_timer_hook;
  boost::intrusive::set_member_hook<> sorted_timer_hook;
};

template <Call::ListHook Call::*kHook>
using CallList =
    boost::intrusive::list<Call, boost::intrusive::member_hook<Call, Call::ListHook, kHook>,
                           boost::intrusive::constant_time_size<false>>;
using CallQueue = CallList<&Call::queue_hook>;

// Reuses calls together with their buffers, and maps request ids to them without a hash table.
//
// From its lowest bit, a request id has: a flag that is set for control requests, the attempt, the
// slot and the serial. A reply to an earlier binding therefore matches no call.
class CallPool {
 public:
  // Never returns 0. A serial repeats only long after the session key has been replaced.
  static uint64_t GetNextSerial(uint64_t serial) { return serial == kMaxSerial ? 1 : serial + 1; }

  static bool IsControlId(uint64_t request_id) { return (request_id & 1) != 0; }

  // Returns the id of the call's last attempt.
  static uint64_t GetRequestId(const Call& call) {
    return (call.binding.serial << kSlotBitCount | call.slot) << kSlotShift |
           GetAttemptNumber(call) << 1 | (call.binding.is_overdue ? kRequestIdOverdueFlag : 0);
  }

  bool IsFull() const { return free_calls_.empty() && calls_.size() == kMaxCallCount; }

  // Requires !IsFull().
  Call& AcquireCall(Dispatcher& owner);
  void ReleaseCall(Call& call);

  // Returns nullptr unless `request_id` is of an attempt of a current binding of `owner`.
  Call* FindCall(const Dispatcher& owner, uint64_t request_id) const;

 private:
  static constexpr int kSlotShift = 5;
  static constexpr int kSlotBitCount = 22;
  static constexpr uint32_t kMaxAttemptNumber =
      (kRequestIdAttemptMask & ~kRequestIdOverdueFlag) >> 1;
  static constexpr size_t kMaxCallCount = size_t{1} << kSlotBitCount;
  static constexpr uint64_t kMaxSerial = UINT64_MAX >> (kSlotShift + kSlotBitCount);

  // Only the first attempt has the number 0.
  static uint32_t GetAttemptNumber(const Call& call) {
    const uint32_t attempt_count = call.binding.attempt_count;
    return attempt_count <= 1 ? 0 : 1 + (attempt_count - 2) % kMaxAttemptNumber;
  }

  std::vector<std::unique_ptr<Call>> calls_;  // By slot.
  std::vector<Call*> free_calls_;
};

}  // namespace ridgeway
