#include "protocol/change_cursor.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "base/errors.h"
#include "base/ids.h"
#include "protocol/change_record.h"

namespace ridgeway {
namespace {

uint32_t ComputeChecksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

Status MakeDamageError(CursorFormat format) {
  return MakeArgumentError("the cursor is damaged, or is not from {}",
                           format == CursorFormat::kWatch ? "a watch" : "the change feed");
}

}  // namespace

std::string WrapCursor(CursorFormat format, std::string_view contents) {
  std::string bytes;
  AppendFixed(format, bytes);
  bytes.append(contents);
  AppendFixed(ComputeChecksum(bytes), bytes);
  return absl::WebSafeBase64Escape(bytes);
}

Result<std::string> UnwrapCursor(CursorFormat format, std::string_view cursor) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape({cursor.data(), cursor.size()}, &bytes) ||
      bytes.size() < sizeof(format) + sizeof(uint32_t)) {
    return MakeDamageError(format);
  }
  ByteReader reader(bytes);
  const std::string_view checked = reader.ReadRaw(bytes.size() - sizeof(uint32_t));
  if (reader.ReadFixed<uint32_t>() != ComputeChecksum(checked) ||
      checked[0] != static_cast<char>(format)) {
    return MakeDamageError(format);
  }
  return std::string(checked.substr(sizeof(format)));
}

std::string FormatChangeCursor(const pb::ChangeCursor& cursor) {
  return WrapCursor(CursorFormat::kChangeFeed, cursor.SerializeAsString());
}

Result<pb::ChangeCursor> ParseChangeCursor(std::string_view text) {
  RIDGEWAY_ASSIGN_OR_RETURN(contents, UnwrapCursor(CursorFormat::kChangeFeed, text));
  pb::ChangeCursor cursor;
  const auto has_valid_shard = [](const pb::ChangePosition& position) {
    return position.shard() >= kFirstShard && position.shard() <= kMaxShard;
  };
  if (!cursor.ParseFromString(contents) || cursor.positions().empty() ||
      !std::ranges::all_of(cursor.positions(), has_valid_shard)) {
    return MakeDamageError(CursorFormat::kChangeFeed);
  }
  return cursor;
}

Result<pb::ChangeCursor> CompleteChangeCursor(const std::string& cut_cursor, uint64_t cluster_id) {
  pb::ChangeCursor cursor;
  const auto is_enabled = [](const pb::ChangePosition& position) {
    return IsEnabledEpoch(position.epoch());
  };
  if (!cursor.ParseFromString(cut_cursor) || std::ranges::none_of(cursor.positions(), is_enabled))
    return MakeArgumentError("the change feed is off; start it with 'ridgeway changes enable'");
  for (const pb::ChangePosition& position : cursor.positions()) {
    if (position.epoch() == cursor.positions(0).epoch()) continue;
    return MakeArgumentError(
        "shards {} and {} differ in the state of the change feed; repeat 'ridgeway changes enable'",
        cursor.positions(0).shard(), position.shard());
  }
  cursor.set_cluster_id(cluster_id);
  return cursor;
}

}  // namespace ridgeway
