#pragma once

#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/ids.h"

namespace ridgeway {

// Logged with a file's rename whose destination another shard prepared beforehand. It stays unused
// unless the rename, when it is applied, needs a transaction and its source is unchanged.
struct PreparedDestination {
  uint64_t transaction = 0;  // 0 if the write has none.
  ShardId shard = 0;
  uint64_t intent_id = 0;  // 0 if the prepare met a conflict or timed out: the write is refused.
  EntryId source_id = 0;
  uint64_t source_version = 0;
  std::string_view replaced_entry;

  void AppendTo(std::string& entry) const {
    AppendFixed(transaction, entry);
    for (const uint64_t value : {uint64_t{shard}, intent_id, source_id, source_version}) {
      AppendVarint(value, entry);
    }
    AppendBytes(replaced_entry, entry);
  }

  static PreparedDestination Decode(ByteReader& reader) {
    return {reader.ReadFixed<uint64_t>(), static_cast<ShardId>(reader.ReadVarint()),
            reader.ReadVarint(),          reader.ReadVarint(),
            reader.ReadVarint(),          reader.ReadBytes()};
  }
};

}  // namespace ridgeway
