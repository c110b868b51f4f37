#include <algorithm>

#include "base/errors.h"
#include "client/client_core.h"
#include "client/control.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

// A restored cluster may be a copy whose deleted files are still live in the original, so only an
// operator can decide that a collector serves it.
void SendGarbageRequest(AsyncClient& client, const pb::ControlRequest& request,
                        ResultCallback<pb::ControlReply> done) {
  const Dispatcher& dispatcher = client.core().dispatcher();
  if (dispatcher.cluster_change_count() == 0) {
    return SendControlRequest(client, request, dispatcher.timeout(), std::move(done));
  }
  client.core().DeliverLater(
      std::move(done),
      Status(ErrorCode::kUnavailable, fmt::format("{}; only a new client can collect its garbage",
                                                  kClusterReplacedMessage)));
}

}  // namespace

void AsyncClient::ReadGarbage(size_t limit, ResultCallback<GarbageBatch> done) {
  pb::ControlRequest request;
  request.set_read_garbage(std::min<size_t>(limit, UINT32_MAX));
  SendGarbageRequest(
      *this, request, [done = std::move(done)](const Result<pb::ControlReply>& reply) {
        if (!reply.ok()) return done(AddContext("read_garbage", reply.status()));
        const pb::GarbageBatch& batch = reply->garbage_batch();
        done(GarbageBatch{ToLocations(batch.locations()), batch.receipt().SerializeAsString()});
      });
}

void AsyncClient::AcknowledgeGarbage(const GarbageBatch& batch, StatusCallback done) {
  pb::ControlRequest request;
  if (!request.mutable_acknowledge_garbage()->ParseFromString(batch.receipt)) {
    return core_->DeliverLater(std::move(done),
                               MakeArgumentError("acknowledge_garbage: the receipt is malformed"));
  }
  if (request.acknowledge_garbage().ranges().empty())
    return core_->DeliverLater(std::move(done), Status());
  SendGarbageRequest(*this, request,
                     [done = std::move(done)](const Result<pb::ControlReply>& reply) {
                       const Status status = AddContext("acknowledge_garbage", reply.status());
                       // Some shards may have applied it.
                       done(status.code() == ErrorCode::kUnavailable
                                ? Status(ErrorCode::kOutcomeUnknown, status.message())
                                : status);
                     });
}

}  // namespace ridgeway
