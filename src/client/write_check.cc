#include "client/write_check.h"

#include "base/errors.h"
#include "base/path.h"
#include "client/client_core.h"

namespace ridgeway {
namespace {

constexpr uint64_t kImpossibleVersion = uint64_t{1} << 53;

// A shard checks the grant and the seal before the version.
void SendImpossibleUpdate(AsyncClient& client, std::string_view path, StatusCallback done) {
  client.Update(path, {.if_version = kImpossibleVersion},
                [done = std::move(done)](const Result<Entry>& refusal) {
                  using enum ErrorCode;
                  const ErrorCode code = refusal.code();
                  if (code == kOutcomeUnknown)
                    return done(Status(kUnavailable, std::string(refusal.status().message())));
                  done(code == kVersionMismatch || code == kNotFound ? Status() : refusal.status());
                });
}

void SendWriteCheck(ClientCore& core, std::string_view path, StatusCallback done) {
  const Result<Call*> call = core.CreateCall(Operation::kLookup, path);
  if (!call.ok()) return core.DeliverLater(std::move(done), call.status());
  (*call)->request.extensions.flags = kWriteCheckExtension;
  (*call)->done = [&core, done = std::move(done)](Call& call, const Reply& reply) mutable {
    call.request.operation = Operation::kCreate;  // For the message of an error.
    const Status status = reply.error == ErrorCode::kOk ? Status() : MakeCallError(call, reply);
    call.request.operation = Operation::kLookup;
    if (!status.ok()) return done(status);
    ByteReader reader(reply.payload);
    const uint64_t missing_count = reader.ReadBoundedVarint(call.path.size());
    if (!reader.ok()) return done(MakeMalformedReplyError(call));
    if (missing_count <= 1) return done(Status());
    // The grant may start below the first missing directory.
    std::string_view directory = call.path;
    for (uint64_t count = 1; count < missing_count; ++count) directory = GetParentPath(directory);
    SendWriteCheck(core, directory, std::move(done));
  };
  core.dispatcher().StartCall(**call);
}

}  // namespace

void CheckWrite(AsyncClient& client, std::string_view path, StatusCallback done) {
  client.core().cluster_properties().GetProperties(
      kWriteCheckFeatureVersion, [&client, path = std::string(path), done = std::move(done)](
                                     const Result<ClusterProperties>& properties) mutable {
        if (!properties.ok())
          return done(AddOperationName(Operation::kCreate, properties.status()));
        if (properties->feature_version < kWriteCheckFeatureVersion)
          return SendImpossibleUpdate(client, path, std::move(done));
        SendWriteCheck(client.core(), path, std::move(done));
      });
}

}  // namespace ridgeway
