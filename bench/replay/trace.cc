#include "bench/replay/trace.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <simdjson.h>

#include <algorithm>
#include <array>

#include "admin/json_string.h"
#include "admin/parsing.h"
#include "base/check.h"
#include "base/errors.h"
#include "transfer/line_reader.h"
#include "transfer/record_parser.h"

namespace ridgeway::bench {
namespace {

// In the order of TraceOperation.
constexpr std::array<std::string_view, 7> kOperationNames = {"lookup", "create", "delete", "rename",
                                                             "mkdir",  "rmdir",  "list"};

// A line's members by lowercase key: the bytes of a string, or the JSON text of another value.
using Fields = absl::flat_hash_map<std::string, std::string>;

std::string ToLowerCase(std::string_view text) {
  return absl::AsciiStrToLower(std::string(TrimSpace(text)));
}

Result<Fields> ParseFields(simdjson::ondemand::parser& parser, std::string_view line) {
  try {
    const simdjson::padded_string padded_line(line);
    simdjson::ondemand::document document = parser.iterate(padded_line);
    Fields fields;
    for (simdjson::ondemand::field member : document.get_object()) {
      const std::string key = ToLowerCase(member.unescaped_key());
      const std::string_view text = TrimSpace(simdjson::to_json_string(member.value()));
      if (text == "null") continue;
      Result<std::string> value = std::string(text);
      if (text.starts_with('"')) value = UnescapeJsonString(text.substr(1, text.size() - 2));
      RIDGEWAY_RETURN_IF_ERROR(value.status());
      if (!fields.emplace(key, *std::move(value)).second) {
        return MakeArgumentError("the key {} occurs twice", QuoteExcerpt(key));
      }
    }
    if (document.current_location().error() != simdjson::OUT_OF_BOUNDS) {
      return MakeArgumentError("text follows the JSON object; a line holds one request");
    }
    return fields;
  } catch (const simdjson::simdjson_error& error) {
    return MakeArgumentError("not a JSON object in UTF-8: {}", error.what());
  }
}

Result<std::optional<ErrorCode>> ParseExpectation(std::string_view text) {
  const std::string name = ToLowerCase(text);
  if (name == "any") return std::optional<ErrorCode>();
  for (int value = 0; value <= static_cast<int>(ErrorCode::kNameTooLong); ++value) {
    const auto code = static_cast<ErrorCode>(value);
    if (name == GetErrorName(code)) return std::optional(code);
  }
  return MakeArgumentError("expect {} is not ok, any, or an error such as not_found or exists",
                           QuoteExcerpt(text));
}

Status ParseOptionalFields(const Fields& fields, TraceRequest& request) {
  if (const auto found = fields.find("expect"); found != fields.end()) {
    RIDGEWAY_ASSIGN_OR_RETURN(code, ParseExpectation(found->second));
    request.expected_code = code;
  }
  if (const auto found = fields.find("replace"); found != fields.end()) {
    const std::string text = ToLowerCase(found->second);
    request.replace = text == "true";
    if (!request.replace && text != "false") {
      return MakeArgumentError("replace {} is not true or false", QuoteExcerpt(text));
    }
  }
  if (const auto found = fields.find("size"); found != fields.end()) {
    RIDGEWAY_ASSIGN_OR_RETURN(size, ParseInteger<uint64_t>("size", found->second));
    request.create_options.size = size;
  }
  const auto locations = fields.find("locations");
  if (locations == fields.end()) return Status();
  return AppendJsonLocations(locations->second, request.create_options.locations);
}

// The cluster is what refuses a malformed absolute path, since a trace may expect that error.
Result<std::string> GetPath(const Fields& fields, const char* key) {
  const auto found = fields.find(key);
  if (found == fields.end()) return MakeArgumentError("the key \"{}\" is missing", key);
  if (found->second.starts_with('/')) return found->second;
  return MakeArgumentError("{} {} is not an absolute path", key, QuoteExcerpt(found->second));
}

Result<TraceRequest> ParseRequest(const Fields& fields) {
  for (const char* key : {"at_us", "client", "op"}) {
    if (!fields.contains(key)) return MakeArgumentError("the key \"{}\" is missing", key);
  }
  const auto* const name = std::ranges::find(kOperationNames, ToLowerCase(fields.at("op")));
  if (name == kOperationNames.end()) {
    return MakeArgumentError("op {} is not one of {}", QuoteExcerpt(fields.at("op")),
                             fmt::join(kOperationNames, ", "));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(at_us, ParseInteger<uint64_t>("at_us", fields.at("at_us")));
  RIDGEWAY_ASSIGN_OR_RETURN(path, GetPath(fields, "path"));
  TraceRequest request{.at_us = at_us,
                       .operation = static_cast<TraceOperation>(name - kOperationNames.begin()),
                       .path = std::move(path)};
  if (request.operation == TraceOperation::kRename) {
    RIDGEWAY_ASSIGN_OR_RETURN(destination, GetPath(fields, "to"));
    request.destination = std::move(destination);
  }
  RIDGEWAY_RETURN_IF_ERROR(ParseOptionalFields(fields, request));
  return request;
}

class TraceReader {
 public:
  explicit TraceReader(int descriptor) : lines_(descriptor) {}

  Result<Trace> Read() && {
    while (true) {
      const Result<std::string_view> line = lines_.ReadLine();
      if (line.ok() && line->empty()) break;
      const Status status = line.ok() ? AddLine(TrimSpace(*line)) : line.status();
      if (!status.ok()) return AddContext(fmt::format("line {}", lines_.line_number()), status);
    }
    if (trace_.request_count == 0) return MakeArgumentError("the trace has no request");
    return std::move(trace_);
  }

 private:
  Status AddLine(std::string_view line) {
    if (line.empty()) return Status();
    RIDGEWAY_ASSIGN_OR_RETURN(fields, ParseFields(parser_, line));
    RIDGEWAY_ASSIGN_OR_RETURN(request, ParseRequest(fields));
    RIDGEWAY_ASSIGN_OR_RETURN(client, ParseInteger<uint64_t>("client", fields.at("client")));
    request.line_number = lines_.line_number();
    ++trace_.request_count;
    trace_.last_at_us = std::max(trace_.last_at_us, request.at_us);
    const auto [slot, is_new] = indexes_by_client_.emplace(client, indexes_by_client_.size());
    if (is_new) trace_.requests_by_client.emplace_back();
    trace_.requests_by_client[slot->second].push_back(std::move(request));
    return Status();
  }

  LineReader lines_;
  simdjson::ondemand::parser parser_;
  absl::flat_hash_map<uint64_t, size_t> indexes_by_client_;
  Trace trace_;
};

}  // namespace

Result<Trace> ReadTrace(int descriptor) { return TraceReader(descriptor).Read(); }

}  // namespace ridgeway::bench
