#include "transfer/entry_json.h"

#include <fmt/format.h>

#include "admin/json_string.h"
#include "base/attribute_block.h"
#include "base/path.h"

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

void AppendAttributesJson(std::string_view block, std::string& output) {
  if (block.empty()) return;
  const Attributes attributes = DecodeAttributes(block);
  if (attributes.mode) AppendInteger(R"(, "mode": )", *attributes.mode, output);
  if (attributes.uid) AppendInteger(R"(, "uid": )", *attributes.uid, output);
  if (attributes.gid) AppendInteger(R"(, "gid": )", *attributes.gid, output);
  if (attributes.link_target)
    AppendJsonString(*attributes.link_target, output += R"(, "link_target": )");
  if (const std::optional<Layout>& layout = attributes.layout) {
    AppendJsonString(GetLayoutName(layout->kind), output += R"(, "layout": )");
    if (layout->stripe_bytes != 0)
      AppendInteger(R"(, "stripe_bytes": )", layout->stripe_bytes, output);
  }
  if (attributes.is_shared) output += R"(, "is_shared": true)";
  if (!attributes.user_attributes) return;
  output += R"(, "user_attributes": {)";
  std::string_view separator;
  for (const auto& [name, value] : *attributes.user_attributes) {
    AppendJsonString(name, output += std::exchange(separator, ", "));
    AppendJsonString(value, output += ": ");
  }
  output += '}';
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
  AppendAttributesJson(entry.attribute_block, output);
  if (detail == EntryDetail::kFull) {
    if (const auto seal_id = entry.GetSealId()) AppendInteger(R"(, "seal_id": )", *seal_id, output);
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
  AppendAttributesJson(record.attribute_block, output);
  output += '}';
}

}  // namespace ridgeway
