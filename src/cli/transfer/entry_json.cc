#include "cli/transfer/entry_json.h"

#include <fmt/format.h>

#include "base/path.h"
#include "cli/json_string.h"

namespace ridgeway {
namespace {

template <typename Integer>
void AppendInteger(std::string_view prefix, Integer value, std::string& output) {
  const fmt::format_int digits(value);
  output.append(prefix).append(digits.data(), digits.size());
}

void AppendPathAndType(std::string_view path, EntryType type, std::string& output) {
  output += R"({"path": )";
  AppendJsonString(path, output);
  output += type == EntryType::kDirectory ? R"(, "type": "directory")" : R"(, "type": "file")";
}

void AppendLocationsJson(const std::vector<Location>& locations, std::string& output) {
  output += R"(, "locations": [)";
  for (const Location& location : locations) {
    if (&location != locations.data()) output += ", ";
    AppendInteger(R"({"server": )", location.server, output);
    AppendInteger(R"(, "object": )", location.object, output);
    output += '}';
  }
  output += ']';
}

}  // namespace

void AppendEntryJson(std::string_view path, const Entry& entry, EntryDetail detail,
                     std::string& output) {
  AppendPathAndType(path, entry.type, output);
  if (!entry.is_directory() || detail == EntryDetail::kFull) {
    AppendInteger(R"(, "size": )", entry.size, output);
    AppendLocationsJson(entry.locations, output);
  }
  AppendInteger(R"(, "mtime_ns": )", entry.mtime_ns, output);
  if (detail == EntryDetail::kFull) {
    AppendInteger(R"(, "id": )", entry.id, output);
    AppendInteger(R"(, "version": )", entry.version, output);
    output += R"(, "name": )";
    AppendJsonString(GetBaseName(path), output);
  }
  output += '}';
}

void AppendRecordJson(const EntryRecord& record, std::string& output) {
  AppendPathAndType(record.path, record.type, output);
  if (record.type == EntryType::kFile) {
    if (!record.keeps_size) AppendInteger(R"(, "size": )", record.size, output);
    if (!record.keeps_locations) AppendLocationsJson(record.locations, output);
    if (record.if_version) AppendInteger(R"(, "version": )", *record.if_version, output);
    if (record.has_empty_version) output += R"(, "version": null)";
  }
  if (record.mtime_ns) AppendInteger(R"(, "mtime_ns": )", *record.mtime_ns, output);
  output += '}';
}

}  // namespace ridgeway
