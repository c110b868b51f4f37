#pragma once

#include <absl/functional/any_invocable.h>

#include <optional>

#include "protocol/control.pb.h"
#include "raft/group_caller.h"
#include "routing/cluster_view.h"
#include "runtime/event_loop.h"
#include "runtime/principal.h"

namespace ridgeway {

// For a sender without the admin role. With a write grant it may read the status of the queues and
// the digests of their locations, with which an import checks its input.
std::optional<pb::ControlRequest> AuthorizeGarbageRequest(const Principal& principal,
                                                          const pb::GarbageRequest& request);

// Passes a client's garbage requests to the leaders of the shards, and combines their replies.
struct GarbageGateway {
  using Callback = absl::AnyInvocable<void(const Result<pb::ControlReply>&)>;

  // A shard that does not answer gets a reply with the error unavailable.
  void ForwardRequest(const pb::GarbageRequest& request, Callback done) const;

  // Asks the shards in a circle, from a random one, until the batch is full.
  // Fails with unavailable if the batch is empty and a shard did not answer.
  //
  // Asks for a verification if a shard needs one, and waits for it while the batch is empty. Then
  // it fails with unavailable if the client's retry within `timeout` can get the locations.
  void ReadBatch(uint32_t limit, Duration timeout, Callback done) const;

  void AcknowledgeBatch(const pb::GarbageReceipt& receipt, Callback done) const;

  // Fails with unavailable unless every shard answers, and none knows of one above `shard_count`.
  void ConfirmShardCount(Callback done) const;

  EventLoop& loop;
  raft::GroupCaller& caller;
  const ClusterView& cluster;
  ShardId shard_count = 0;
  uint64_t cluster_id = 0;
};

}  // namespace ridgeway
