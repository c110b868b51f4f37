#include "protocol/frame.h"

#include "base/path.h"
#include "protocol/cursor_coding.h"

namespace ridgeway {
namespace {

// The two highest bits must stay unused: release 0.2.0 logs them, and ignores them.
enum AttributeFlag : uint8_t {
  kHasSize = 1,
  kHasMtime = 2,
  kHasIfVersion = 4,
  kHasLocations = 8,
  kKeepsMtime = 16,
  kReplaces = 32,
};
enum ReadFlag : uint8_t {
  kAllowsRelay = 1,
  kHasHotShardDigest = 2,
  kHasReadExtensions = 4,
  kAcceptsAttributes = 8
};
enum WriteFlag : uint8_t {
  kObeysFences = 1,
  kRequiresDirectory = 2,
  kHasSourceVersion = 4,
  kMovesToTrash = 8,
  kAllowsForwarding = 16,
  kHasWriteExtensions = 32,
};
enum ReplyFlag : uint8_t {
  kKeepsSendInterval = 1,
  kHasRetryAfter = 2,
  kHasEntry = 4,
  kHasRoutes = 8,
  kHasPayload = 16,
  kHasFeed = 32,
  kHasSendInterval = 64,
  kHasReadPlans = 128,
};

constexpr uint8_t kHasReplyExtensions = 128;  // In the byte of the disposition.

constexpr size_t kMaxLocationBytes = 5 + kMaxVarintBytes;

char* EncodeLocations(const std::vector<Location>& locations, char* output) {
  output = EncodeVarint(locations.size(), output);
  for (const Location& location : locations) {
    output = EncodeVarint(location.object, EncodeVarint(location.server, output));
  }
  return output;
}

// Lets `encode` write up to `max_bytes` at the end of `output`, with one capacity check.
template <typename Encoder>
void AppendEncoded(size_t max_bytes, std::string& output, Encoder encode) {
  const size_t offset = output.size();
  output.resize(offset + max_bytes);
  output.resize(encode(output.data() + offset) - output.data());
}

void DecodeLocations(ByteReader& reader, std::vector<Location>& locations) {
  locations.resize(reader.ReadBoundedVarint(kMaxLocationCount));
  for (Location& location : locations) {
    location.server = static_cast<uint32_t>(reader.ReadBoundedVarint(UINT32_MAX));
    location.object = reader.ReadVarint();
  }
}

uint32_t ReadVarint32(ByteReader& reader) {
  return static_cast<uint32_t>(reader.ReadBoundedVarint(UINT32_MAX));
}

void AppendExtensions(const Extensions& extensions, std::string& frame) {
  AppendVarint(extensions.flags, frame);
  AppendBytes(extensions.fields, frame);
}

// Without a flag, a request would pass as one of version 5, in an encoding that this version lacks.
Extensions DecodeExtensions(ByteReader& reader) {
  const Extensions extensions{ReadVarint32(reader), reader.ReadBytes()};
  if (extensions.flags == 0) reader.Fail();
  return extensions;
}

// A client of version 5 drops the rest of a frame at an unknown code. No client retries after
// permission_denied, so a later code that allows a retry needs a case of its own.
ErrorCode GetDecodableError(ErrorCode error, uint8_t client_version) {
  constexpr ErrorCode kLastErrorOfVersion5 = ErrorCode::kQuotaExceeded;
  return error > kLastErrorOfVersion5 && client_version <= 5 ? ErrorCode::kPermissionDenied : error;
}

void AppendAttributes(const Request& request, std::string& frame) {
  frame.push_back(static_cast<char>(
      (request.size ? kHasSize : 0) | (request.mtime_ns ? kHasMtime : 0) |
      (request.if_version ? kHasIfVersion : 0) | (request.has_locations ? kHasLocations : 0) |
      (request.keeps_mtime ? kKeepsMtime : 0) | (request.replace ? kReplaces : 0)));
  if (request.size) AppendVarint(*request.size, frame);
  if (request.mtime_ns) AppendFixed(*request.mtime_ns, frame);
  if (request.if_version) AppendVarint(*request.if_version, frame);
  if (request.has_locations) {
    AppendEncoded(kMaxVarintBytes + request.locations.size() * kMaxLocationBytes, frame,
                  [&](char* output) { return EncodeLocations(request.locations, output); });
  }
}

void DecodeAttributes(ByteReader& reader, Request& request) {
  const auto flags = reader.ReadFixed<uint8_t>();
  request.size = (flags & kHasSize) ? std::optional(reader.ReadVarint()) : std::nullopt;
  request.mtime_ns =
      (flags & kHasMtime) ? std::optional(reader.ReadFixed<int64_t>()) : std::nullopt;
  request.if_version = (flags & kHasIfVersion) ? std::optional(reader.ReadVarint()) : std::nullopt;
  request.keeps_mtime = (flags & kKeepsMtime) != 0;
  request.replace = (flags & kReplaces) != 0;
  request.has_locations = (flags & kHasLocations) != 0;
  request.has_locations ? DecodeLocations(reader, request.locations) : request.locations.clear();
}

void AppendReadHeader(const Request& request, std::string& frame) {
  const bool has_digest = request.hot_shard_digest != HotShardDigest();
  frame.push_back(static_cast<char>((request.allows_relay ? kAllowsRelay : 0) |
                                    (has_digest ? kHasHotShardDigest : 0) |
                                    (request.accepts_attributes ? kAcceptsAttributes : 0) |
                                    (request.extensions.flags != 0 ? kHasReadExtensions : 0)));
  if (has_digest) AppendFixed(request.hot_shard_digest, frame);
  if (request.extensions.flags != 0) AppendExtensions(request.extensions, frame);
}

void DecodeReadHeader(ByteReader& reader, Request& request) {
  const auto flags = reader.ReadFixed<uint8_t>();
  request.allows_relay = (flags & kAllowsRelay) != 0;
  request.accepts_attributes = (flags & kAcceptsAttributes) != 0;
  request.hot_shard_digest =
      (flags & kHasHotShardDigest) ? reader.ReadFixed<HotShardDigest>() : HotShardDigest();
  request.extensions = (flags & kHasReadExtensions) ? DecodeExtensions(reader) : Extensions();
}

void AppendWriteHeader(const Request& request, std::string& frame) {
  const WriteId& id = request.write_id;
  AppendFixed(id.client, frame);
  AppendVarint(id.sequence, frame);
  AppendVarint(id.sequence - id.lowest_sequence, frame);
  AppendFixed(id.issued_at_us, frame);
  // The `if_version` of an update is among its attributes.
  const bool has_source_version = request.if_version && request.operation != Operation::kUpdate;
  AppendVarint((id.obeys_fences ? kObeysFences : 0) |
                   (request.requires_directory ? kRequiresDirectory : 0) |
                   (has_source_version ? kHasSourceVersion : 0) |
                   (request.moves_to_trash ? kMovesToTrash : 0) |
                   (request.allows_relay ? kAllowsForwarding : 0) |
                   (request.extensions.flags != 0 ? kHasWriteExtensions : 0),
               frame);
  if (has_source_version) AppendVarint(*request.if_version, frame);
  if (request.extensions.flags != 0) AppendExtensions(request.extensions, frame);
}

void DecodeWriteHeader(ByteReader& reader, Request& request) {
  WriteId& id = request.write_id;
  id.client = {reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint64_t>()};
  id.sequence = reader.ReadVarint();
  id.lowest_sequence = id.sequence - reader.ReadBoundedVarint(id.sequence);
  id.issued_at_us = reader.ReadFixed<int64_t>();
  const uint64_t flags =
      reader.ReadBoundedVarint(kObeysFences | kRequiresDirectory | kHasSourceVersion |
                               kMovesToTrash | kAllowsForwarding | kHasWriteExtensions);
  request.allows_relay = (flags & kAllowsForwarding) != 0;
  id.obeys_fences = (flags & kObeysFences) != 0;
  request.requires_directory = (flags & kRequiresDirectory) != 0;
  request.moves_to_trash =
      (flags & kMovesToTrash) != 0 && request.operation == Operation::kRemoveTree;
  request.if_version =
      (flags & kHasSourceVersion) ? std::optional(reader.ReadVarint()) : std::nullopt;
  request.extensions = (flags & kHasWriteExtensions) ? DecodeExtensions(reader) : Extensions();
}

}  // namespace

std::optional<std::string_view> Extensions::GetField(uint32_t flag) const {
  ByteReader reader(fields);
  std::string_view field;
  for (uint32_t remaining = flags & kExtensionsWithField; remaining != 0;
       remaining &= remaining - 1) {
    const std::string_view bytes = reader.ReadBytes();
    if ((remaining & -remaining) == flag) field = bytes;
  }
  return reader.ok() && reader.empty() ? std::optional(field) : std::nullopt;
}

std::string EncodeLocationList(const std::vector<Location>& locations) {
  std::string field;
  AppendEncoded(kMaxVarintBytes + locations.size() * kMaxLocationBytes, field,
                [&](char* output) { return EncodeLocations(locations, output); });
  return field;
}

std::optional<std::vector<Location>> DecodeLocationList(std::string_view field) {
  ByteReader reader(field);
  std::vector<Location> locations;
  DecodeLocations(reader, locations);
  return reader.ok() && reader.empty() ? std::optional(std::move(locations)) : std::nullopt;
}

void AppendRequest(const Request& request, std::string& frame) {
  AppendEncoded(1 + 5 * kMaxVarintBytes + sizeof(NameHash), frame, [&](char* output) {
    *output++ = static_cast<char>(request.operation);
    output = EncodeVarint(request.timeout_ms, EncodeVarint(request.request_id, output));
    output = EncodeVarint(request.route.version, EncodeVarint(request.route.directory_id, output));
    std::memcpy(output, &request.route.hash, sizeof(NameHash));
    return EncodeVarint(request.feed_position, output + sizeof(NameHash));
  });
  AppendBytes(request.path, frame);
  if (IsRead(request.operation)) AppendReadHeader(request, frame);
  if (IsWrite(request.operation)) AppendWriteHeader(request, frame);
  switch (request.operation) {
    case Operation::kCreate:
    case Operation::kMkdir:
    case Operation::kUpdate:
      return AppendAttributes(request, frame);
    case Operation::kRemoveTree:
      if (request.moves_to_trash) AppendBytes(request.payload, frame);
      return;
    case Operation::kRename:
      AppendBytes(request.destination, frame);
      return AppendVarint(request.replace ? 1 : 0, frame);
    case Operation::kList:
    case Operation::kWalk:
      AppendCursor(request.cursor, frame);
      AppendVarint(request.max_entry_count, frame);
      AppendFixed(request.filter, frame);
      return AppendVarint(request.server, frame);
    case Operation::kControl:
      return AppendBytes(request.payload, frame);
    default:
      return;
  }
}

bool DecodeRequest(ByteReader& reader, Request& request) {
  request.operation = reader.ReadFixed<Operation>();
  request.request_id = reader.ReadVarint();
  request.timeout_ms = ReadVarint32(reader);
  request.route.directory_id = reader.ReadVarint();
  request.route.version = reader.ReadVarint();
  request.route.hash = reader.ReadFixed<NameHash>();
  request.feed_position = reader.ReadVarint();
  request.path = reader.ReadBytes();
  if (IsRead(request.operation)) DecodeReadHeader(reader, request);
  if (IsWrite(request.operation)) DecodeWriteHeader(reader, request);
  switch (request.operation) {
    case Operation::kReleaseResults:
    case Operation::kCheckSpace:
    case Operation::kLookup:
    case Operation::kDelete:
    case Operation::kRmdir:
    case Operation::kSeal:
    case Operation::kUnseal:
      return reader.ok();
    case Operation::kRemoveTree:
      if (request.moves_to_trash) request.payload = reader.ReadBytes();
      return reader.ok();
    case Operation::kCreate:
    case Operation::kMkdir:
    case Operation::kUpdate:
      DecodeAttributes(reader, request);
      return reader.ok();
    case Operation::kRename:
      request.destination = reader.ReadBytes();
      request.replace = reader.ReadBoundedVarint(1) != 0;
      return reader.ok();
    case Operation::kList:
    case Operation::kWalk:
      request.cursor = DecodeCursor(reader);
      request.max_entry_count = ReadVarint32(reader);
      request.filter = reader.ReadFixed<WalkFilter>();
      request.server = ReadVarint32(reader);
      return reader.ok() && request.filter <= WalkFilter::kLinks;
    case Operation::kControl:
      request.payload = reader.ReadBytes();
      return reader.ok();
  }
  return false;
}

void AppendReply(const Reply& reply, std::string& frame, uint8_t client_version) {
  char header[kMaxVarintBytes + 3];
  char* end = EncodeVarint(reply.request_id, header);
  *end++ = static_cast<char>(static_cast<uint8_t>(reply.disposition) |
                             (reply.extensions.flags != 0 ? kHasReplyExtensions : 0));
  *end++ = static_cast<char>(GetDecodableError(reply.error, client_version));
  *end++ = static_cast<char>(
      (reply.retry_after_us != 0 ? kHasRetryAfter : 0) | (reply.entry.empty() ? 0 : kHasEntry) |
      (reply.routes.empty() ? 0 : kHasRoutes) | (reply.payload.empty() ? 0 : kHasPayload) |
      (reply.feed_position != 0 ? kHasFeed : 0) |
      (reply.send_interval_us != 0 ? kHasSendInterval : 0) |
      (reply.keeps_send_interval ? kKeepsSendInterval : 0) |
      (reply.read_plans.empty() ? 0 : kHasReadPlans));
  frame.append(header, end - header);
  if (reply.extensions.flags != 0) AppendExtensions(reply.extensions, frame);
  if (reply.retry_after_us != 0) AppendVarint(reply.retry_after_us, frame);
  if (reply.send_interval_us != 0) {
    AppendVarint(reply.send_interval_us, frame);
    AppendVarint(reply.send_interval_lifetime_ms, frame);
  }
  for (const std::string_view field :
       {reply.entry, reply.routes, reply.payload, reply.read_plans}) {
    if (!field.empty()) AppendBytes(field, frame);
  }
  if (reply.feed_position == 0) return;
  AppendVarint(reply.feed_position, frame);
  AppendBytes(reply.feed_routes, frame);
}

bool DecodeReply(ByteReader& reader, Reply& reply) {
  reply.request_id = reader.ReadVarint();
  const auto disposition = reader.ReadFixed<uint8_t>();
  reply.disposition = static_cast<Disposition>(disposition & ~kHasReplyExtensions);
  reply.error = reader.ReadFixed<ErrorCode>();
  const auto flags = reader.ReadFixed<uint8_t>();
  reply.extensions = (disposition & kHasReplyExtensions) ? DecodeExtensions(reader) : Extensions();
  reply.retry_after_us = (flags & kHasRetryAfter) ? ReadVarint32(reader) : 0;
  reply.send_interval_us = (flags & kHasSendInterval) ? ReadVarint32(reader) : 0;
  reply.send_interval_lifetime_ms = (flags & kHasSendInterval) ? ReadVarint32(reader) : 0;
  reply.keeps_send_interval = (flags & kKeepsSendInterval) != 0;
  reply.entry = (flags & kHasEntry) ? reader.ReadBytes() : std::string_view();
  reply.routes = (flags & kHasRoutes) ? reader.ReadBytes() : std::string_view();
  reply.payload = (flags & kHasPayload) ? reader.ReadBytes() : std::string_view();
  reply.read_plans = (flags & kHasReadPlans) ? reader.ReadBytes() : std::string_view();
  reply.feed_position = (flags & kHasFeed) ? reader.ReadVarint() : 0;
  reply.feed_routes = (flags & kHasFeed) ? reader.ReadBytes() : std::string_view();
  return reader.ok() && reply.disposition <= Disposition::kOverloaded &&
         reply.error <= ErrorCode::kCursorExpired;
}

void AppendEntry(const Entry& entry, std::string& output, uint64_t version_base) {
  const size_t max_bytes = 5 * kMaxVarintBytes + entry.locations.size() * kMaxLocationBytes;
  AppendEncoded(max_bytes, output, [&](char* end) {
    *end++ = static_cast<char>(entry.type == EntryType::kDirectory ? entry.type : EntryType::kFile);
    std::memcpy(end, &entry.mtime_ns, sizeof(entry.mtime_ns));
    end = EncodeVarint(entry.id, end + sizeof(entry.mtime_ns));
    end = EncodeVarint(version_base + entry.version, EncodeVarint(entry.size, end));
    return EncodeLocations(entry.locations, end);
  });
}

bool DecodeEntry(ByteReader& reader, Entry& entry) {
  entry.type = reader.ReadFixed<EntryType>();
  entry.mtime_ns = reader.ReadFixed<int64_t>();
  entry.id = reader.ReadVarint();
  entry.size = reader.ReadVarint();
  entry.version = reader.ReadVarint();
  DecodeLocations(reader, entry.locations);
  entry.attribute_block.clear();
  return reader.ok() && entry.type <= EntryType::kDirectory;
}

bool DecodeReplyEntry(std::string_view encoded, Entry& entry) {
  ByteReader reader(encoded);
  if (!DecodeEntry(reader, entry)) return false;
  if (!reader.empty()) entry.attribute_block = reader.remaining();
  return true;
}

NameHash GetFragmentHash(uint64_t hash_seed, const RouteKey& key, std::string_view prefix) {
  if (prefix.size() == key.directory.size()) return key.hash;
  return HashName(hash_seed, GetFirstComponent(GetRelativePath(key.directory, prefix)));
}

RouteKey GetEntryRouteKey(uint64_t hash_seed, std::string_view path) {
  if (IsRootPath(path)) return {path, 0};
  return {GetParentPath(path), HashName(hash_seed, GetBaseName(path))};
}

RouteKey GetRouteKey(uint64_t hash_seed, const Request& request) {
  switch (request.operation) {
    case Operation::kLookup:
    case Operation::kMkdir:
      return {request.path, 0};
    case Operation::kList:
    case Operation::kWalk:
      return {request.path, request.cursor.hash};
    default:
      return GetEntryRouteKey(hash_seed, request.path);
  }
}

}  // namespace ridgeway
