#pragma once

#include <string>

#include "base/coding.h"
#include "namespace/operations/write_executor.h"

// A shard's log entry starts with a LogEntryKind. A pb::ShardCommand follows kCommand. A
// WriteBatchHeader and the clients' encoded requests follow kWriteBatch. The size (a varint) and
// the LZ4 block of an entry of another kind follow kCompressed.
namespace ridgeway {

// A new encoding takes a new value.
enum class LogEntryKind : uint8_t { kWriteBatch = 1, kCommand = 2, kCompressed = 3 };

struct WriteBatchHeader {
  enum Flag : uint16_t {
    kRefuseOnConflict = 1,
    kHasDestinations = 2,
    kIsNotLegacy = 4,
    kHasRetryLimit = 8,
    kIsVersion5 = 16,
    kHasRemoteEntries = 32,
    kRefusesLongerNames = 64,
    kHasProbedError = 128,
    kRefusesWiderLocations = 256,
    kRefusesRewrites = 512,
    kHasCredentials = 1024,
    kRefusesAttributeLoss = 2048,
    kFirstUnknownFlag = 4096
  };

  WriteEnvironment environment;
  bool refuse_on_conflict = false;          // The writes have waited too long.
  uint32_t queue_delay_ms = 0;              // Of the leader's socket. It does not affect the state.
  bool has_destinations = false;            // A PreparedDestination follows each request.
  uint64_t max_retry_bytes = UINT64_MAX;    // See RetryTable.
  ErrorCode probed_error = ErrorCode::kOk;  // If set, the result of each write; see RenameProbe.
  // For the change feed, the name of its credential is the last part of each write, as a string.
  bool has_credentials = false;

  void AppendTo(std::string& entry) const {
    const bool has_retry_limit = max_retry_bytes != UINT64_MAX;
    const bool has_probed_error = probed_error != ErrorCode::kOk;
    AppendFixed(environment.wall_time_ns, entry);
    AppendVarint(environment.space_exhausted ? 1 : 0, entry);
    AppendVarint(
        (refuse_on_conflict ? kRefuseOnConflict : 0) | (has_destinations ? kHasDestinations : 0) |
            (environment.is_legacy ? 0 : kIsNotLegacy) | (has_retry_limit ? kHasRetryLimit : 0) |
            (environment.is_before_version_5 ? 0 : kIsVersion5) |
            (environment.has_remote_entries ? kHasRemoteEntries : 0) |
            (environment.refuses_longer_names ? kRefusesLongerNames : 0) |
            (environment.refuses_wider_locations ? kRefusesWiderLocations : 0) |
            (environment.refuses_rewrites ? kRefusesRewrites : 0) |
            (environment.refuses_attribute_loss ? kRefusesAttributeLoss : 0) |
            (has_probed_error ? kHasProbedError : 0) | (has_credentials ? kHasCredentials : 0),
        entry);
    AppendVarint(queue_delay_ms, entry);
    if (has_retry_limit) AppendVarint(max_retry_bytes, entry);
    if (has_probed_error) AppendFixed(probed_error, entry);
  }

  // Fails `reader` if the header has a flag of a later release.
  static WriteBatchHeader Decode(ByteReader& reader) {
    WriteEnvironment environment{reader.ReadFixed<int64_t>(), reader.ReadVarint() != 0};
    const uint64_t flags = reader.ReadBoundedVarint(kFirstUnknownFlag - 1);
    environment.is_legacy = (flags & kIsNotLegacy) == 0;
    environment.is_before_version_5 = (flags & kIsVersion5) == 0;
    environment.has_remote_entries = (flags & kHasRemoteEntries) != 0;
    environment.refuses_longer_names = (flags & kRefusesLongerNames) != 0;
    environment.refuses_wider_locations = (flags & kRefusesWiderLocations) != 0;
    environment.refuses_rewrites = (flags & kRefusesRewrites) != 0;
    environment.refuses_attribute_loss = (flags & kRefusesAttributeLoss) != 0;
    return {environment,
            (flags & kRefuseOnConflict) != 0,
            static_cast<uint32_t>(reader.ReadVarint()),
            (flags & kHasDestinations) != 0,
            (flags & kHasRetryLimit) != 0 ? reader.ReadVarint() : UINT64_MAX,
            (flags & kHasProbedError) != 0 ? reader.ReadFixed<ErrorCode>() : ErrorCode::kOk,
            (flags & kHasCredentials) != 0};
  }
};

}  // namespace ridgeway
