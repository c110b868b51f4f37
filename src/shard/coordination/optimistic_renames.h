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
// without a log entry, but its prepare stays in flight, and the rename commits when that succeeds.
// So a slow destination causes neither aborts nor repeated prepares.
class OptimisticRenames {
 public:
  // Must propose the write with `destination`, which has no transaction if the write must take the
  // general path, or refuse it as overloaded if that is null. It is valid during the call.
  using Callback = absl::AnyInvocable<void(const PreparedDestination* destination)>;
  // Returns true if it has proposed the write `encoded`, which was refused before.
  using ReplayCallback = absl::AnyInvocable<bool(const ClientOrigin&, std::string_view encoded,
                                                 const PreparedDestination&)>;

  // `before_prepare` may send other calls to its shard, which then share a packet and a commit with
  // the prepare.
  OptimisticRenames(const ShardContext& context, absl::AnyInvocable<void(ShardId)> before_prepare,
                    ReplayCallback replay);

  size_t open_count() const { return open_numbers_.size(); }

  // Returns true if the transaction `number` is undecided and has no record.
  bool IsOpen(uint64_t number) const { return open_numbers_.contains(number); }

  // Returns true if the rename `request` moves an unlocked local file to another shard.
  bool IsEligible(const Request& request);

  // Runs `done` by `deadline`, and possibly inside this call. `encoded` is `request`. Requires that
  // every earlier attempt of the same write was refused or applied.
  void Start(const ClientOrigin& origin, const Request& request, std::string_view encoded,
             TimePoint deadline, Callback done);

  // Called directly after the write with `prepared` was applied.
  void Close(const PreparedDestination& prepared, bool committed);

 private:
  using WriteKey = std::pair<ClientId, uint64_t>;  // The client and the sequence.

  struct Rename {
    WriteKey key;
    ClientOrigin origin;
    std::string encoded;
    std::string destination_path;
    size_t memory_bytes = 0;
    Callback done;  // Null after a refusal, until the client retries.
    TimePoint refusal_time;
    pb::Route route;
    int hop_count = 0;
    std::optional<std::list<Rename*>::iterator> queue_position;
  };

  struct Destination {
    PrepareWindow window;
    std::list<Rename*> queue;
    size_t queued_bytes = 0;
  };

  RouteKey GetDestinationKey(const Rename& rename) const;

  Callback TakeCallback(Rename& rename);
  void RefuseOverdueRenames();
  void Refuse(Rename& rename);
  void Propose(Rename& rename, const PreparedDestination& prepared);

  void Dispatch(Rename& rename);
  void Dequeue(Rename& rename);
  void DrainQueue(Destination& destination);
  void SendPrepare(Rename& rename);
  void OnPrepareReply(Rename& rename, PreparedDestination prepared, const pb::ShardReply& reply);

  const ShardContext& context_;
  absl::AnyInvocable<void(ShardId)> before_prepare_;
  ReplayCallback replay_;
  ShardCaller caller_;
  OwnerLocator locator_;
  Request request_;
  EntrySlot source_;  // Of the last call of IsEligible.
  uint64_t last_number_;
  std::map<WriteKey, Rename> renames_;
  std::set<uint64_t> open_numbers_;
  std::map<ShardId, Destination> destinations_;
  size_t queued_bytes_ = 0;
  std::set<std::pair<TimePoint, WriteKey>> refusal_times_;  // Of the renames with a callback.
  Timer refusal_timer_;
};

}  // namespace ridgeway
