#include <fmt/format.h>

#include "base/attribute_block.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/client_core.h"

namespace ridgeway {
namespace {

using SealCallback = ResultCallback<std::optional<uint64_t>>;

Result<std::optional<uint64_t>> DecodeSealReply(const Call& call, const Reply& reply) {
  if (reply.error != ErrorCode::kOk) return MakeCallError(call, reply);
  Entry entry;
  if (!DecodeReplyEntry(reply.entry, entry)) return MakeMalformedReplyError(call);
  if (call.request.operation != Operation::kLookup) return entry.GetSealId();
  if (call.request.requires_directory && !entry.is_directory())
    return MakeCallError(call, {.error = ErrorCode::kNotDirectory});
  ByteReader reader(reply.payload);
  const uint64_t seal_id = reader.ReadVarint();
  if (!reader.ok()) return MakeMalformedReplyError(call);
  return seal_id != 0 ? std::optional(seal_id) : std::nullopt;
}

// Delivers the seal that `path` has after `operation`.
void StartSealCall(ClientCore& core, Operation operation, std::string_view path,
                   SealCallback done) {
  auto start = [&core, operation, path = std::string(path),
                done = std::move(done)](const Status& status) mutable {
    if (!status.ok()) return done(AddOperationName(operation, AddContext(QuoteText(path), status)));
    const Result<Call*> call = core.CreateCall(operation, path);
    if (!call.ok()) return core.DeliverLater(std::move(done), call.status());
    if (operation == Operation::kLookup) (*call)->request.extensions.flags = kSealQueryExtension;
    (*call)->done = [&core, done = std::move(done)](Call& call, const Reply& reply) {
      if (ChangesSeal(call.request.operation)) core.lookup_cache().InvalidateTree(call.path);
      done(DecodeSealReply(call, reply));
    };
    core.dispatcher().StartCall(**call);
  };
  core.cluster_properties().RequireFeatureVersion(kAttributeFeatureVersion, "a seal",
                                                  std::move(start));
}

}  // namespace

void AsyncClient::SealTree(std::string_view path, ResultCallback<uint64_t> done) {
  StartSealCall(*core_, Operation::kSeal, path,
                [done = std::move(done)](const Result<std::optional<uint64_t>>& seal_id) {
                  done(seal_id.ok() ? Result(seal_id->value_or(0)) : seal_id.status());
                });
}

void AsyncClient::UnsealTree(std::string_view path, StatusCallback done) {
  StartSealCall(*core_, Operation::kUnseal, path,
                [done = std::move(done)](const Result<std::optional<uint64_t>>& seal_id) {
                  done(seal_id.status());
                });
}

void AsyncClient::GetSeal(std::string_view path, SealCallback done) {
  StartSealCall(*core_, Operation::kLookup, path, std::move(done));
}

}  // namespace ridgeway
