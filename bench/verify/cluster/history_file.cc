#include "bench/verify/cluster/history_file.h"

#include <algorithm>
#include <istream>
#include <nlohmann/json.hpp>
#include <ostream>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway::verify {
namespace {

using Json = nlohmann::json;

constexpr int kFormatVersion = 1;

Json EncodeEntry(const Entry& entry) {
  Json locations = Json::array();
  for (const auto& [server, object] : entry.locations) locations.push_back({server, object});
  return {{"id", entry.id},           {"is_directory", entry.is_directory()},
          {"size", entry.size},       {"mtime_ns", entry.mtime_ns},
          {"version", entry.version}, {"locations", std::move(locations)}};
}

Json EncodeOperation(const OperationRecord& operation) {
  Json line = {{"op", kOperationNames[static_cast<size_t>(operation.kind)]},
               {"path", operation.path},
               {"client", operation.client},
               {"invoked_ns", operation.invoked_at.count()},
               {"result", GetErrorName(operation.error)}};
  if (operation.has_returned()) line["returned_ns"] = operation.returned_at.count();
  if (!operation.destination.empty()) line["to"] = operation.destination;
  if (operation.replace) line["replace"] = true;
  if (operation.value != 0) line["value"] = operation.value;
  if (operation.if_version) line["if_version"] = *operation.if_version;
  if (operation.entry) line["entry"] = EncodeEntry(*operation.entry);
  for (const auto& [name, entry] : operation.listing) {
    line["listing"].push_back({{"name", name}, {"entry", EncodeEntry(entry)}});
  }
  return line;
}

// The decoders throw Json::exception for a missing key or a wrong type.
Entry DecodeEntry(const Json& json) {
  Entry entry{.id = json.at("id"),
              .type = json.at("is_directory") ? EntryType::kDirectory : EntryType::kFile,
              .size = json.at("size"),
              .mtime_ns = json.at("mtime_ns"),
              .version = json.at("version")};
  for (const Json& pair : json.at("locations")) entry.locations.push_back({pair.at(0), pair.at(1)});
  return entry;
}

Result<ErrorCode> DecodeError(const std::string& name) {
  for (int number = 0; number <= static_cast<int>(ErrorCode::kQuotaExceeded); ++number) {
    if (const auto code = static_cast<ErrorCode>(number); GetErrorName(code) == name) return code;
  }
  return MakeArgumentError("unknown result {}", QuoteExcerpt(name));
}

Status CheckPath(const PathSet& roots, std::string_view path, bool may_be_root) {
  if (IsCanonicalPath(path) && path.size() <= kMaxPathBytes) {
    for (std::string_view ancestor = may_be_root ? path : GetParentPath(path);
         !IsRootPath(ancestor); ancestor = GetParentPath(ancestor)) {
      if (roots.contains(ancestor)) return Status();
    }
  }
  return MakeArgumentError("{} is not a canonical path below a root", QuoteExcerpt(path));
}

Status DecodeOperation(const Json& line, History& history) {
  const std::string kind_name = line.at("op");
  const auto kind = std::ranges::find(kOperationNames, kind_name);
  if (kind == kOperationNames.end()) {
    return MakeArgumentError("unknown op {}", QuoteExcerpt(kind_name));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(error, DecodeError(line.at("result")));
  OperationRecord operation{
      .kind = static_cast<OperationKind>(kind - kOperationNames.begin()),
      .path = line.at("path"),
      .replace = line.value("replace", false),
      .value = line.value("value", uint64_t{0}),
      .client = line.at("client"),
      .invoked_at = Duration(line.at("invoked_ns").get<int64_t>()),
      .returned_at = Duration(line.value("returned_ns", Duration::max().count())),
      .error = error};
  if (operation.returned_at < operation.invoked_at) {
    return MakeArgumentError("returned_ns is less than invoked_ns");
  }
  RIDGEWAY_RETURN_IF_ERROR(
      CheckPath(history.roots, operation.path, operation.kind == OperationKind::kList));
  if (operation.kind == OperationKind::kRename || operation.kind == OperationKind::kRestoreTree) {
    operation.destination = line.at("to");
    RIDGEWAY_RETURN_IF_ERROR(CheckPath(history.roots, operation.destination, false));
  }
  if (line.contains("if_version")) operation.if_version = line["if_version"].get<uint64_t>();
  if (line.contains("entry")) operation.entry = DecodeEntry(line["entry"]);
  if (line.contains("listing")) {
    for (const Json& child : line["listing"]) {
      operation.listing.push_back({child.at("name"), DecodeEntry(child.at("entry"))});
    }
  }
  history.operations.push_back(std::move(operation));
  return Status();
}

// Appends to the last of `histories`, or starts a new one.
Status DecodeLine(const std::string& text, std::vector<History>& histories) try {
  const Json line = Json::parse(text);
  if (line.contains("format_version")) {
    const int version = line["format_version"];
    if (version != kFormatVersion) {
      return MakeArgumentError("format_version {} is not {}", version, kFormatVersion);
    }
    histories.push_back({.roots = line.at("roots").get<PathSet>()});
    return Status();
  }
  if (histories.empty()) return MakeArgumentError("the first line has no format_version");
  return DecodeOperation(line, histories.back());
} catch (const Json::exception& exception) {
  return MakeArgumentError("{}", QuoteExcerpt(exception.what()));
}

}  // namespace

Status WriteHistory(const History& history, std::ostream& output) {
  const auto write_line = [&](const Json& line) {
    output << line.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n';
  };
  write_line({{"format_version", kFormatVersion}, {"roots", history.roots}});
  for (const OperationRecord& operation : history.operations) {
    write_line(EncodeOperation(operation));
  }
  return output.flush() ? Status() : Status(ErrorCode::kIoError, "cannot write the history");
}

Status ReadHistories(std::istream& input, const std::function<Status(const History&)>& visit) {
  std::vector<History> histories;
  std::string text;
  for (size_t line_number = 1; std::getline(input, text); ++line_number) {
    if (text.find_first_not_of(" \t\r") == std::string::npos) continue;
    RIDGEWAY_RETURN_IF_ERROR(
        AddContext(fmt::format("line {}", line_number), DecodeLine(text, histories)));
    if (histories.size() < 2) continue;
    RIDGEWAY_RETURN_IF_ERROR(visit(histories.front()));
    histories.erase(histories.begin());
  }
  if (input.bad()) return Status(ErrorCode::kIoError, "cannot read the history");
  return histories.empty() ? MakeArgumentError("the file has no history") : visit(histories.back());
}

}  // namespace ridgeway::verify
