#include "ridgeway/client_config.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <filesystem>

#include "base/config_file.h"
#include "base/path.h"
#include "base/time.h"

namespace ridgeway {
namespace {

constexpr double kMaxTimeoutSeconds = 86400;

// Each parser returns what the value must be, or nothing if it is valid.
using Expectation = std::optional<std::string_view>;

Expectation ParseSeeds(const toml::node& value, std::vector<std::string>& seeds) {
  if (!value.is_array() || !value.is_homogeneous<std::string>()) {
    return "must be a non-empty array of \"host:port\" strings";
  }
  for (const toml::node& seed : *value.as_array()) seeds.push_back(seed.as_string()->get());
  return std::nullopt;
}

Expectation ParseCount(const toml::node& value, size_t& count) {
  const int64_t number = value.value_exact<int64_t>().value_or(0);
  if (number <= 0) return "must be a positive integer";
  count = number;
  return std::nullopt;
}

Expectation ParseKey(std::string_view key, const toml::node& value, ClientConfig& config) {
  if (key == "seeds") return ParseSeeds(value, config.seeds);
  if (key == "max_cached_routes") return ParseCount(value, config.max_cached_routes);
  if (key == "max_cached_entries") return ParseCount(value, config.max_cached_entries);
  if (key == "tickets_per_handshake") return ParseCount(value, config.tickets_per_handshake);
  if (key == "credentials") {
    config.credential_path = value.value_or(std::string());
    return config.credential_path.empty() ? Expectation("must be a file name") : std::nullopt;
  }
  if (key == "force_tcp") {
    config.force_tcp = value.value_or(false);
    return value.is_boolean() ? std::nullopt : Expectation("must be true or false");
  }
  if (key != "timeout_s") return "is unknown";
  const double timeout_s = value.value_or(0.0);
  if (!(timeout_s > 0 && timeout_s <= kMaxTimeoutSeconds)) {
    return "must be a number above 0 and at most 86400";
  }
  config.timeout = std::max(FromSeconds(timeout_s), 1ns);
  return std::nullopt;
}

Status MakeConfigError(const std::string& path, std::string_view cause,
                       ErrorCode code = ErrorCode::kInvalidArgument) {
  return Status(code, fmt::format("client configuration {}: {}", QuoteText(path), cause));
}

}  // namespace

Result<ClientConfig> LoadClientConfig(const std::string& path) {
  const Result<std::string> text = ReadConfigFile(path);
  if (!text.ok()) return MakeConfigError(path, text.status().message(), text.code());
  toml::table table;
  try {
    table = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return MakeConfigError(
        path, fmt::format("line {}: {}", error.source().begin.line, error.description()));
  }
  ClientConfig config;
  for (const auto& [key, value] : table) {
    if (const Expectation expectation = ParseKey(key.str(), value, config)) {
      return MakeConfigError(path, fmt::format("line {}: key {} {}", value.source().begin.line,
                                               QuoteText(key.str()), *expectation));
    }
  }
  for (const std::string_view key : {"seeds", "credentials"}) {
    if (!table.contains(key))
      return MakeConfigError(path, fmt::format("key \"{}\" is missing", key));
  }
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  if (error) return MakeConfigError(path, error.message(), ErrorCode::kIoError);
  config.credential_path = absolute_path.parent_path() / config.credential_path;
  return config;
}

}  // namespace ridgeway
