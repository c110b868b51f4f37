#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "ridgeway/entry.h"
#include "transfer/entry_record.h"

namespace ridgeway {

enum class EntryDetail : uint8_t {
  kImportable,  // What an import restores, so that the export of a copy is identical.
  kFull,        // Also `name`, `id` and `version`, and the constant attributes of a directory.
};

// Each appends one JSON object, with no line terminator.
void AppendEntryJson(std::string_view path, const Entry& entry, EntryDetail detail,
                     std::string& output);
void AppendRecordJson(const EntryRecord& record, std::string& output);

}  // namespace ridgeway
