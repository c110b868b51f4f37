#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>

#include "shard/coordination/prepare_window.h"
#include "shard/coordination/shard_caller.h"
#include "shard/state/prepared_destination.h"

namespace ridgeway {

// Logged transactions count from 1. Each leadership draws its own start above this, because a
// number must never be reused and no counter of optimistic transactions is replicated.
inline constexpr uint64_t kMinOptimisticNumber = uint64_t{1} << 63;

// The first phase of a file's rename across shards, before the source's shard has logged anything.
// The destination is prepared first, and the source is not locked. One log entry then validates the
// source and commits, so the client waits for two commits instead of three.
//
// An open transaction exists only in this object, which lives as long as the leadership. That is
// enough: a later leader finds the commit in its log, or else the transaction can never commit.
//
// Each destination has a window for prepares, and a queue behind it. A slow rename is refused
// without a log entry, but its prepare stays in flight, and the client's retry takes it over. So a
// slow destination causes neither aborts nor repeated prepares.
class OptimisticRenames {
 public:
  // One transmission of a client's rename. One of the callbacks runs, possibly inside Start, unless
  // a retransmission replaces the attempt.
  struct Attempt {
    // Must propose the write with `destination`, which has no transaction if the write must take
    // the general path. The arguments are valid during the call.
    absl::AnyInvocable<void(std::string_view encoded, const PreparedDestination& destination)>
        propose;
    absl::AnyInvocable<void(Disposition)> refuse;
  };

  // `before_prepare` may send other calls to its shard, which then share a packet and a commit with
  // the prepare.
  OptimisticRenames(const ShardContext& context, absl::AnyInvocable<void(ShardId)> before_prepare);

  size_t open_count() const { return open_transactions_.size(); }

  // Returns true if the transaction `number` is undecided and has no record.
  bool IsOpen(uint64_t number) const { return open_transactions_.contains(number); }

  // Returns false, and the write must take the general path, unless the rename `request` moves an
  // unlocked local file to another shard. `encoded` is `request`.
  bool Start(const Request& request, std::string_view encoded, Attempt attempt);

  // Called directly after the write with `prepared` was applied.
  void Close(const PreparedDestination& prepared, bool committed);

  // Tells the clients of all renames that are not proposed yet to find the new leader.
  void RejectAll();

 private:
  using WriteKey = std::pair<ClientId, uint64_t>;  // The client and the sequence.

  struct Rename {
    WriteKey key;
    std::string encoded;
    std::string destination_path;
    size_t memory_bytes = 0;
    std::optional<Attempt> attempt;  // Absent after a refusal, until the client retries.
    TimePoint refusal_time;
    pb::Route route;
    int hop_count = 0;
    bool is_proposed = false;
    std::optional<std::list<Rename*>::iterator> queue_position;
  };

  struct Destination {
    PrepareWindow window;
    std::list<Rename*> queue;
    size_t queued_bytes = 0;
  };

  RouteKey GetDestinationKey(const Rename& rename) const;
  bool IsEligible(const Request& request);

  void SetAttempt(Rename& rename, std::string_view encoded, Attempt attempt);
  std::optional<Attempt> TakeAttempt(Rename& rename);
  void RefuseOverdueAttempts();
  void Refuse(Rename& rename);
  void Propose(Rename& rename, const PreparedDestination& prepared);

  void Dispatch(Rename& rename);
  void Dequeue(Rename& rename);
  void DrainQueue(Destination& destination);
  void SendPrepare(Rename& rename);
  void OnPrepareReply(Rename& rename, PreparedDestination prepared, const pb::ShardReply& reply);

  const ShardContext& context_;
  absl::AnyInvocable<void(ShardId)> before_prepare_;
  ShardCaller caller_;
  OwnerLocator locator_;
  Request request_;
  EntrySlot source_;  // Of the last call of IsEligible.
  uint64_t last_number_;
  std::map<WriteKey, Rename> renames_;
  std::map<uint64_t, WriteKey> open_transactions_;
  std::map<ShardId, Destination> destinations_;
  size_t queued_bytes_ = 0;
  std::set<std::pair<TimePoint, WriteKey>> refusal_times_;  // Of the renames with an attempt.
  Timer refusal_timer_;
};

}  // namespace ridgeway
