#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "base/feature_version.h"
#include "base/ids.h"
#include "base/name_hash.h"
#include "ridgeway/entry.h"
#include "ridgeway/status.h"

// Frames between clients and nodes. The transport's envelope holds the format version and the
// destination. A request frame is a concatenation of requests: all reads, all writes, or one
// control request. A reply frame is a concatenation of replies. Requests are independent: their
// replies may come in any order and in any number of frames.
namespace ridgeway {

// The largest frame that fits one 1,232-byte datagram together with its envelope.
inline constexpr size_t kMaxDatagramFrameBytes = 1136;
inline constexpr size_t kMaxRequestFrameBytes = 64 << 10;
inline constexpr size_t kMaxReplyFrameBytes = 64 << 10;
inline constexpr size_t kMaxStreamFrameBytes = 64 << 20;

// A directory rename can make the paths below it longer than kMaxPathBytes, up to this length.
inline constexpr size_t kMaxRenamedPathBytes = 32 << 10;

// kList and kWalk reach such paths, and so do an administrator's kCreate, kMkdir and kLookup, which
// import or restore them. Renames of 0.1.0 had no limit, so this one is far higher. A request that
// exceeds kMaxRequestFrameBytes needs the admin role, and a frame of its own.
inline constexpr size_t kMaxScanPathBytes = 2 << 20;

// A result takes this many bytes in a shard's retry table, plus those of its entry.
inline constexpr size_t kRetryRecordBytes = 16;
// A client may keep this many bytes of results on a shard whose retry table is nearly full. A
// client that keeps more sends kReleaseResults when its writes are done.
inline constexpr size_t kMinRetryQuotaBytes = 512;

enum class Operation : uint8_t {
  kLookup = 1,
  kList = 2,  // One page of a directory's children.
  kWalk = 3,  // One page of the entries below a directory, as far as one partition holds them.
  // Frees the client's results below WriteId::lowest_sequence. It has no reply.
  kReleaseResults = 14,
  // Answers no_space if a create of the path would, and kRefused otherwise. No copy of it can take
  // effect, so unlike a create it is refused without a log entry.
  kCheckSpace = 15,
  kCreate = 16,
  kMkdir = 17,
  kUpdate = 18,
  kDelete = 19,
  kRmdir = 20,
  kRename = 21,
  kRemoveTree = 22,
  kSeal = 23,  // From feature version 6 on, as is kUnseal.
  kUnseal = 24,
  kControl = 32,  // To kNodeService. The payloads are pb::ControlRequest and pb::ControlReply.
};

constexpr bool IsWrite(Operation operation) {
  return operation >= Operation::kReleaseResults && operation <= Operation::kUnseal;
}

constexpr bool ChangesSeal(Operation operation) {
  return operation == Operation::kSeal || operation == Operation::kUnseal;
}

constexpr bool MayNeedTransaction(Operation operation) {
  return operation == Operation::kRmdir || operation == Operation::kRename ||
         operation == Operation::kRemoveTree || ChangesSeal(operation);
}

constexpr bool IsRead(Operation operation) {
  return operation >= Operation::kLookup && operation <= Operation::kWalk;
}

// Random. Each client instance, in a forked child too, draws a new one.
struct ClientId {
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const ClientId&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Identifies a write in one shard's retry table. Every attempt carries the same fields, except for
// `lowest_sequence`, and goes to the same shard until a reply is final.
struct WriteId {
  ClientId client;
  uint64_t sequence = 0;         // Counted for each shard.
  uint64_t lowest_sequence = 0;  // The lowest that the client still waits for on this shard.
  // On the nodes' issue clock. It is also the age in lock conflicts, so a write that was
  // refused keeps it for some seconds under its new sequence.
  int64_t issued_at_us = 0;
  // See FenceTable. False after a redirect, so that the write succeeds if its partition came back.
  bool obeys_fences = false;
};

// The cached route that chose the shard. It never affects an answer: it selects the forwarding
// record, and tells the shard whether to attach a correction.
struct RouteHint {
  EntryId directory_id = kRootId;
  NameHash hash = 0;  // The hash that selected the fragment.
  uint64_t version = 0;
};

// The remaining part of a directory: the children after (hash, name), up to `last_hash`.
struct ScanCursor {
  EntryId directory_id = 0;  // If not 0 and the path names another directory: not_found.
  NameHash hash = 0;
  std::string_view name;  // Empty at the start of `hash`.
  NameHash last_hash = kMaxNameHash;
};

enum class WalkFilter : uint8_t {
  kAllEntries = 0,
  kFilesOnServer = 1,  // Only files with a location on Request::server.
  kTotalsOnly = 2,
  kDirectories = 3,
  kDirectoriesAndFilesOnServer = 4,
  kLinks = 5,
};

inline constexpr uint32_t kLinkFilterFeatureVersion = 7;

// A hash for each bucket of a HotShardTable, or 0 for an empty bucket.
using HotShardDigest = std::array<uint16_t, 8>;

// The parts of a request or a reply that feature version 5 lacks. Without any, the encoding is that
// of version 5. A reply has only those for which its request asked.
struct Extensions {
  uint32_t flags = 0;  // One bit for each extension.
  std::string_view
      fields;  // A string for each of kExtensionsWithField, in the order of their bits.

  bool Has(uint32_t flag) const { return (flags & flag) != 0; }

  // Returns an empty field if the extension is absent, and nothing if `fields` is malformed.
  std::optional<std::string_view> GetField(uint32_t flag) const;
};

enum ExtensionFlag : uint32_t {
  // kCreate, kMkdir and kUpdate. Its field is an attribute block, which may be empty. Only with it
  // does a create obey `if_version`, and an update accept a directory.
  kAttributesExtension = 1,
  // With kAttributesExtension: an update removes the attributes that its block lacks.
  kAttributeRemovalExtension = 2,
  // An administrator's update of only the locations, which a seal permits.
  kRelocationExtension = 4,
  kNamePrefixExtension = 8,  // kList. Its field is the prefix of all names in the page.
  kSealQueryExtension = 16,  // kLookup. The reply's payload is the id of the entry's seal, or 0.
  // kUpdate and kDelete. Its field lists locations that the write does not queue as garbage.
  kKeptLocationsExtension = 32,
  // kCreate and kUpdate. Its field is a list of 64-bit ids. The write fails with version_mismatch
  // unless a suspension of the shard's garbage queue has one of them as its fence id.
  kGarbageFenceExtension = 64,
  // kLookup, which then needs a write grant. It fails if a seal or a quota would refuse an empty
  // file at the path. The reply has no entry, and its payload is the number of missing components.
  kWriteCheckExtension = 128,
};

inline constexpr uint32_t kWriteCheckFeatureVersion = 7;

inline constexpr uint32_t kExtensionsWithField =
    kAttributesExtension | kNamePrefixExtension | kKeptLocationsExtension | kGarbageFenceExtension;

// A node refuses a request with any other flag, and ends at a logged one.
inline constexpr uint32_t kKnownExtensionFlags = 2 * kWriteCheckExtension - 1;

// Views point into the frame, or into the caller's strings.
struct Request {
  Operation operation = Operation::kLookup;
  uint64_t request_id = 0;  // Echoed in the reply. Never reused for another read.
  uint32_t timeout_ms = 0;  // Counted from arrival. The node drops the request after it.
  RouteHint route;
  uint64_t feed_position = 0;  // The first change of the RouteFeed that the client lacks, or 0.
  std::string_view path;       // Canonical.

  // The caller's `path` or `destination` had a trailing slash, so the operation fails on a file.
  // Encoded only for writes: the client checks the entry that a lookup returns.
  bool requires_directory = false;

  bool moves_to_trash = false;  // kRemoveTree. `payload` is then a pb::TrashRecord.

  WriteId write_id;

  // Instead of answering kNotLeader, a node without a replica of the shard relays a read, and a
  // follower forwards a write to its leader.
  bool allows_relay = false;
  HotShardDigest hot_shard_digest{};  // Reads.

  // Reads. A client of release 0.2.0 never sets it, and a node of that release ignores it.
  bool accepts_attributes = true;

  // kCreate and kUpdate; kMkdir takes only `mtime_ns`. An update keeps an absent size or absent
  // locations. An absent `mtime_ns` is the leader's wall time, unless an update has `keeps_mtime`.
  std::optional<uint64_t> size;
  std::optional<int64_t> mtime_ns;
  std::optional<uint64_t> if_version;  // kCreate, kUpdate, kDelete, and the source of kRename.
  bool keeps_mtime = false;
  bool has_locations = false;
  std::vector<Location> locations;

  // kRename.
  std::string_view destination;
  bool replace = false;  // kCreate too.

  // kList and kWalk.
  ScanCursor cursor;
  uint32_t max_entry_count = 0;  // 0: as many as one page holds.
  WalkFilter filter = WalkFilter::kAllEntries;
  uint32_t server = 0;

  std::string_view payload;  // kControl.

  Extensions extensions;  // Reads and writes.
};

enum class Disposition : uint8_t {
  // Final. Reply::error is the result.
  kAnswered = 0,
  // Final and not applied. Reply::routes holds the corrections that the node knows, if any.
  kNotOwner = 1,
  // Final and not applied: a lock conflict or an aborted transaction. Retry after a backoff.
  kRefused = 2,
  // The shard no longer remembers whether the write was applied. Reply::routes holds the time.
  kExpired = 3,
  // Not final. The node is not the leader or has no replica. Reply::routes locates the shard.
  // Reply::retry_after_us is not 0 if the leader works but is that far behind.
  kNotLeader = 4,
  // Not final. Retry after Reply::retry_after_us. Reply::error is no_space if the shard lacks space
  // in its log or its retry table. It is unavailable if the replica keeps a read that is in doubt.
  kOverloaded = 5,
};

// An answer has an entry after: kLookup, kMkdir, kUpdate, kSeal and kUnseal; kMkdir that fails with
// exists (the existing entry); kCreate (without the locations and the attribute block, which the
// client knows); kDelete (the deleted entry); and kRename that replaced an entry (that entry).
struct Reply {
  uint64_t request_id = 0;
  Disposition disposition = Disposition::kAnswered;
  ErrorCode error = ErrorCode::kOk;
  uint32_t retry_after_us = 0;
  // If not 0, the replica is overloaded. For the next `send_interval_lifetime_ms` the client keeps
  // this mean interval between its frames of this kind of request, so that waiting calls share
  // them.
  uint32_t send_interval_us = 0;
  uint32_t send_interval_lifetime_ms = 0;
  // The replica is overloaded by other requests. This reply neither states nor ends an interval.
  bool keeps_send_interval = false;
  std::string_view entry;    // See AppendReplyEntry. Empty if absent.
  std::string_view routes;   // A pb::RouteUpdate. Any reply may have one.
  std::string_view payload;  // A page (protocol/page.h), a control reply, or an error message.

  // If not 0, the client's new position in the RouteFeed, and the packed routes that lead to it.
  uint64_t feed_position = 0;
  std::string_view feed_routes;

  std::string_view read_plans;  // For HotShardTable::MergePlans.

  Extensions extensions;
};

// A request and an entry are stored too: in log entries, the retry table and migration effects.
void AppendRequest(const Request& request, std::string& frame);
// Replaces an error code that a client of `client_version` cannot decode with one that it can.
void AppendReply(const Reply& reply, std::string& frame, uint8_t client_version = kFeatureVersion);
// Encodes `entry.version` plus `version_base`, which a reply needs (namespace/entry_version.h).
// Omits the attribute block, which feature version 5 lacks.
void AppendEntry(const Entry& entry, std::string& output, uint64_t version_base = 0);
// Adds the attribute block, up to the end of `output`. A client of version 5 ignores those bytes.
inline void AppendReplyEntry(const Entry& entry, std::string& output, uint64_t version_base) {
  AppendEntry(entry, output, version_base);
  if (!entry.attribute_block.empty()) output.append(entry.attribute_block);
}

// The field of kKeptLocationsExtension.
std::string EncodeLocationList(const std::vector<Location>& locations);
std::optional<std::vector<Location>> DecodeLocationList(std::string_view field);

// Each overwrites the fields that its input has, reuses the capacity of its output, and returns
// false on malformed input. DecodeRequest does not validate paths.
bool DecodeRequest(ByteReader& reader, Request& request);
bool DecodeReply(ByteReader& reader, Reply& reply);
bool DecodeEntry(ByteReader& reader, Entry& entry);
bool DecodeReplyEntry(std::string_view encoded, Entry& entry);

// Selects a partition: the one with the longest prefix of `directory` whose range holds the hash of
// the next component, or holds `hash` if the prefix is all of `directory`.
struct RouteKey {
  std::string_view directory;
  NameHash hash = 0;
};

// The hash that selects among the fragments of `prefix`, a prefix of `key.directory`.
NameHash GetFragmentHash(uint64_t hash_seed, const RouteKey& key, std::string_view prefix);

// The key of the partition that stores the entry `path` among its parent's children.
RouteKey GetEntryRouteKey(uint64_t hash_seed, std::string_view path);

// The key of the partition that serves `request`. A boundary directory's lookup and mkdir go to its
// own fragment with hash 0, so that they do not load the parent's shard.
RouteKey GetRouteKey(uint64_t hash_seed, const Request& request);

}  // namespace ridgeway
