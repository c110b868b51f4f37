#pragma once

#include <string>
#include <string_view>

#include "protocol/change_feed.pb.h"
#include "ridgeway/status.h"

// The cursors of the change feed and of watches, as programs store them: a format version (1 byte),
// the contents and a checksum (4), in URL-safe base 64. A later release must accept this format.
namespace ridgeway {

enum class CursorFormat : uint8_t { kChangeFeed = 1, kWatch = 2 };

std::string WrapCursor(CursorFormat format, std::string_view contents);
Result<std::string> UnwrapCursor(CursorFormat format, std::string_view cursor);

std::string FormatChangeCursor(const pb::ChangeCursor& cursor);
Result<pb::ChangeCursor> ParseChangeCursor(std::string_view text);

// Takes pb::ShardAdminReply::change_cursor. Fails unless the feed was on in every shard.
Result<pb::ChangeCursor> CompleteChangeCursor(const std::string& cut_cursor, uint64_t cluster_id);

}  // namespace ridgeway
