#include <gtest/gtest.h>

#include "protocol/frame.h"
#include "protocol/page.h"

namespace ridgeway {
namespace {

// Also checks that every proper prefix of the encoding is rejected. Views point into `frame`.
Request RoundTrip(const Request& request, std::string& frame) {
  AppendRequest(request, frame);
  Request decoded;
  for (size_t size_bytes = 0; size_bytes <= frame.size(); ++size_bytes) {
    ByteReader reader(std::string_view(frame).substr(0, size_bytes));
    EXPECT_EQ(DecodeRequest(reader, decoded), size_bytes == frame.size());
  }
  EXPECT_EQ(decoded.operation, request.operation);
  EXPECT_EQ(decoded.path, request.path);
  return decoded;
}

TEST(RoundTripTest, CreateRequest) {
  const Request request{.operation = Operation::kCreate,
                        .request_id = UINT64_MAX,
                        .timeout_ms = UINT32_MAX,
                        .route = {1, 2, 3},
                        .path = "/a",
                        .write_id = {{4, 5}, 7, 6, -8},
                        .size = 0,
                        .mtime_ns = -1,
                        .has_locations = true,
                        .locations = {{UINT32_MAX, UINT64_MAX}}};
  std::string frame;
  const Request decoded = RoundTrip(request, frame);
  EXPECT_EQ(decoded.request_id, UINT64_MAX);
  EXPECT_EQ(decoded.timeout_ms, UINT32_MAX);
  EXPECT_EQ(std::tuple(decoded.route.directory_id, decoded.route.hash, decoded.route.version),
            std::tuple(1, 2, 3));
  const WriteId& id = decoded.write_id;
  EXPECT_EQ(std::tuple(id.client, id.sequence, id.lowest_sequence, id.issued_at_us),
            std::tuple(ClientId{4, 5}, 7, 6, -8));
  EXPECT_EQ(decoded.size, request.size);
  EXPECT_EQ(decoded.mtime_ns, request.mtime_ns);
  EXPECT_EQ(decoded.if_version, std::nullopt);
  EXPECT_EQ(decoded.locations, request.locations);
}

TEST(RoundTripTest, RelayedLookupRequest) {
  std::string frame;
  const HotShardDigest digest = {0, 1, UINT16_MAX};
  const Request decoded =
      RoundTrip({.path = "/a", .allows_relay = true, .hot_shard_digest = digest}, frame);
  EXPECT_TRUE(decoded.allows_relay);
  EXPECT_EQ(decoded.hot_shard_digest, digest);
}

TEST(RoundTripTest, RenameRequest) {
  std::string frame;
  const Request decoded = RoundTrip(
      {.operation = Operation::kRename, .path = "/a", .destination = "/b", .replace = true}, frame);
  EXPECT_EQ(decoded.destination, "/b");
  EXPECT_TRUE(decoded.replace);
}

TEST(RoundTripTest, WalkRequest) {
  std::string frame;
  const Request decoded = RoundTrip({.operation = Operation::kWalk,
                                     .path = "/",
                                     .cursor = {1, 2, "name", 3},
                                     .max_entry_count = 4,
                                     .filter = WalkFilter::kFilesOnServer,
                                     .server = 5},
                                    frame);
  const ScanCursor& cursor = decoded.cursor;
  EXPECT_EQ(std::tuple(cursor.directory_id, cursor.hash, cursor.name, cursor.last_hash),
            std::tuple(1, 2, "name", 3));
  EXPECT_EQ(std::tuple(decoded.max_entry_count, decoded.filter, decoded.server),
            std::tuple(4, WalkFilter::kFilesOnServer, 5));
}

TEST(RoundTripTest, RepliesInOneFrameShareNoFields) {
  const auto get_fields = [](const Reply& reply) {
    return std::tuple(reply.request_id, reply.disposition, reply.error, reply.retry_after_us,
                      reply.entry, reply.routes, reply.payload, reply.read_plans);
  };
  const std::vector<Reply> replies = {{.request_id = 1,
                                       .disposition = Disposition::kOverloaded,
                                       .error = ErrorCode::kExists,
                                       .retry_after_us = 2,
                                       .entry = "entry",
                                       .routes = "routes",
                                       .payload = "payload",
                                       .read_plans = "plans"},
                                      {3}};
  std::string frame;
  for (const Reply& reply : replies) AppendReply(reply, frame);
  ByteReader reader(frame);
  Reply decoded;
  for (const Reply& reply : replies) {
    ASSERT_TRUE(DecodeReply(reader, decoded));
    EXPECT_EQ(get_fields(decoded), get_fields(reply));
  }
  EXPECT_TRUE(reader.empty());
}

TEST(RoundTripTest, RequestExtensions) {
  for (const Operation operation :
       {Operation::kLookup, Operation::kWalk, Operation::kCreate, Operation::kRename}) {
    std::string frame;
    Request decoded = RoundTrip(
        {.operation = operation, .path = "/a", .extensions = {1U << 31, "fields"}}, frame);
    EXPECT_EQ(decoded.extensions.flags, 1U << 31);
    EXPECT_EQ(decoded.extensions.fields, "fields");

    std::string plain_frame;
    AppendRequest({.operation = operation, .path = "/a"}, plain_frame);
    ByteReader reader(plain_frame);
    ASSERT_TRUE(DecodeRequest(reader, decoded));
    EXPECT_EQ(decoded.extensions.flags, 0U);
  }
}

// A leader would log it, and a follower of version 5 would end.
TEST(RoundTripTest, ExtensionsWithoutAFlagAreMalformed) {
  std::string frame;
  AppendRequest({.operation = Operation::kDelete, .path = "/a", .extensions = {1}}, frame);
  frame[frame.size() - 2] = 0;
  ByteReader reader(frame);
  Request decoded;
  EXPECT_FALSE(DecodeRequest(reader, decoded));
}

TEST(RoundTripTest, ReplyExtensions) {
  std::string frame;
  AppendReply({.disposition = Disposition::kRefused, .entry = "entry", .extensions = {3, "fields"}},
              frame);
  AppendReply({}, frame);
  ByteReader reader(frame);
  Reply decoded;
  ASSERT_TRUE(DecodeReply(reader, decoded));
  EXPECT_EQ(std::tuple(decoded.disposition, decoded.entry, decoded.extensions.flags,
                       decoded.extensions.fields),
            std::tuple(Disposition::kRefused, "entry", 3, "fields"));
  ASSERT_TRUE(DecodeReply(reader, decoded));
  EXPECT_EQ(decoded.extensions.flags, 0U);
}

TEST(RoundTripTest, ClientOfVersion5GetsNoLaterErrorCodeOrEntryType) {
  constexpr uint8_t kLaterErrorCode = 16;
  std::string entry_bytes;
  AppendEntry({.type = static_cast<EntryType>(2)}, entry_bytes);
  EXPECT_EQ(static_cast<EntryType>(entry_bytes[0]), EntryType::kFile);
  const auto encode_error = [](uint8_t client_version) {
    std::string frame;
    AppendReply({.error = static_cast<ErrorCode>(kLaterErrorCode)}, frame, client_version);
    return static_cast<ErrorCode>(frame.at(2));
  };
  EXPECT_EQ(encode_error(5), ErrorCode::kPermissionDenied);
  EXPECT_EQ(encode_error(6), static_cast<ErrorCode>(kLaterErrorCode));
}

TEST(RoundTripTest, PageItems) {
  const Entry entry{1, EntryType::kFile, UINT64_MAX, -2, 3, {{4, 5}}};
  std::string page;
  AppendPageDirectory("a", page);
  AppendPageEntry("name", entry, page);
  AppendPageContinuation("b", {6, 7, "last"}, page);
  const ByteTotal size_bytes = (ByteTotal{11} << 64) + 10;
  AppendPageTotals({8, 9, size_bytes}, page);
  ByteReader reader(page);
  std::vector<PageItem> items(4);
  for (PageItem& item : items) ASSERT_TRUE(DecodePageItem(reader, item));
  EXPECT_TRUE(reader.empty());
  EXPECT_EQ(items[0].text, "a");
  EXPECT_EQ(items[1].text, "name");
  EXPECT_EQ(items[1].entry, entry);
  EXPECT_EQ(items[2].kind, PageItem::Kind::kContinuation);
  EXPECT_EQ(items[2].cursor.name, "last");
  EXPECT_EQ(items[3].totals.size_bytes, size_bytes);
}

}  // namespace
}  // namespace ridgeway
