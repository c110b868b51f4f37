#pragma once

#include "protocol/frame.h"

namespace ridgeway {

inline void AppendCursor(const ScanCursor& cursor, std::string& output) {
  AppendVarint(cursor.directory_id, output);
  AppendFixed(cursor.hash, output);
  AppendBytes(cursor.name, output);
  AppendFixed(cursor.last_hash, output);
}

inline ScanCursor DecodeCursor(ByteReader& reader) {
  return {.directory_id = reader.ReadVarint(),
          .hash = reader.ReadFixed<NameHash>(),
          .name = reader.ReadRaw(reader.ReadBoundedVarint(kMaxNameBytes)),
          .last_hash = reader.ReadFixed<NameHash>()};
}

}  // namespace ridgeway
