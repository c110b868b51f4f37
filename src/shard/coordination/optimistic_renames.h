#pragma once

#include <deque>
#include <map>
#include <memory>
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
// Each destination has a window for prepares, and a queue behind it. A prepare stays in flight
// while WriteService tells the client to retry later, and the rename commits when it succeeds. So a
// slow destination causes neither aborts nor repeated prepares.
class OptimisticRenames {
 public:
  // Must propose the write with `destination`, which has no transaction if the write must take the
  // general path, or refuse it as overloaded if that is null. It is valid during the call.
  using Callback = absl::AnyInvocable<void(const PreparedDestination* destination)>;

  // `before_prepare` may send other calls to its shard, which then share a packet and a commit with
  // the prepare.
  OptimisticRenames(const ShardContext& context, absl::AnyInvocable<void(ShardId)> before_prepare);

  size_t open_count() const { return open_numbers_.size(); }

  // Returns true if the transaction `number` is undecided and has no record.
  bool IsOpen(uint64_t number) const { return open_numbers_.contains(number); }

  // Returns true if the rename `request` moves an unlocked local file to another shard.
  bool IsEligible(const Request& request);

  // `encoded` is `request`, and stays valid until `done` runs, which may be inside this call. No
  // prepare is sent after `deadline`.
  void Start(const Request& request, std::string_view encoded, TimePoint deadline, Callback done);

  // Called directly after the write with `prepared` was applied.
  void Close(const PreparedDestination& prepared, bool committed);

 private:
  struct Rename {
    size_t GetMemoryBytes() const {
      return sizeof(Rename) + encoded.size() + destination_path.size();
    }

    std::string_view encoded;
    std::string destination_path;
    TimePoint deadline;
    Callback done;
    pb::Route route;
    int hop_count = 0;
  };

  struct Destination {
    PrepareWindow window;
    std::deque<std::unique_ptr<Rename>> queue;
    size_t queued_bytes = 0;
  };

  RouteKey GetDestinationKey(const Rename& rename) const;

  void Dispatch(std::unique_ptr<Rename> rename);
  void DrainQueue(Destination& destination);
  void SendPrepare(std::unique_ptr<Rename> rename);
  void OnPrepareReply(std::unique_ptr<Rename> rename, PreparedDestination prepared,
                      const pb::ShardReply& reply);

  const ShardContext& context_;
  absl::AnyInvocable<void(ShardId)> before_prepare_;
  ShardCaller caller_;
  OwnerLocator locator_;
  Request request_;
  EntrySlot source_;  // Of the last call of IsEligible.
  uint64_t last_number_;
  std::set<uint64_t> open_numbers_;
  std::map<ShardId, Destination> destinations_;
  size_t queued_bytes_ = 0;
};

}  // namespace ridgeway
