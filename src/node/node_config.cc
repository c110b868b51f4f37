#include "node/node_config.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <array>
#include <charconv>
#include <filesystem>

#include "base/check.h"
#include "base/config_file.h"
#include "base/path.h"

namespace ridgeway {
namespace {

constexpr std::array<std::string_view, 4> kLogLevels = {"debug", "info", "warning", "error"};

Status CreateKeyError(std::string_view key, std::string_view problem) {
  return Status(ErrorCode::kInvalidArgument, fmt::format("key {} {}", QuoteText(key), problem));
}

Status ReadText(std::string_view key, const toml::node& value, std::string& output) {
  if (!value.is_string()) return CreateKeyError(key, "must be a string");
  output = value.as_string()->get();
  if (output.empty()) return CreateKeyError(key, "must not be empty");
  const bool has_control_character =
      absl::c_any_of(output, [](unsigned char byte) { return byte < ' '; });
  return has_control_character ? CreateKeyError(key, "must not hold control characters") : Status();
}

Status ReadAddress(std::string_view key, const toml::node& value, std::string& output) {
  RIDGEWAY_RETURN_IF_ERROR(ReadText(key, value, output));
  const size_t colon = output.rfind(':');
  if (colon != std::string::npos && colon > 0) {
    uint16_t port = 0;
    const auto [end, error] = std::from_chars(&output[colon + 1], &output[output.size()], port);
    if (error == std::errc() && *end == '\0') return {};
  }
  return CreateKeyError(key, fmt::format("must be HOST:PORT, not {}", QuoteText(output)));
}

Status ReadAddresses(std::string_view key, const toml::node& value,
                     std::vector<std::string>& output) {
  if (!value.is_array()) return CreateKeyError(key, "must be an array of HOST:PORT strings");
  for (const toml::node& element : *value.as_array()) {
    RIDGEWAY_RETURN_IF_ERROR(ReadAddress(key, element, output.emplace_back()));
  }
  return {};
}

Status ReadBoolean(std::string_view key, const toml::node& value, bool& output) {
  if (!value.is_boolean()) return CreateKeyError(key, "must be true or false");
  output = value.as_boolean()->get();
  return {};
}

template <typename Integer>
Status ReadInteger(std::string_view key, const toml::node& value, int64_t min_value,
                   int64_t max_value, Integer& output) {
  const toml::value<int64_t>* integer = value.as_integer();
  if (integer == nullptr || integer->get() < min_value || integer->get() > max_value) {
    return CreateKeyError(key,
                          fmt::format("must be an integer from {} to {}", min_value, max_value));
  }
  output = static_cast<Integer>(integer->get());
  return {};
}

Status ReadKey(std::string_view key, const toml::node& value, NodeConfig& config) {
  if (key == "data_directory") return ReadText(key, value, config.data_directory);
  if (key == "credentials_file") return ReadText(key, value, config.credentials_file);
  if (key == "listen_address") return ReadAddress(key, value, config.listen_address);
  if (key == "advertise_address") return ReadAddress(key, value, config.advertise_address);
  if (key == "metrics_address") return ReadAddress(key, value, config.metrics_address);
  if (key == "seeds") return ReadAddresses(key, value, config.seeds);
  if (key == "failure_domain") return ReadText(key, value, config.failure_domain);
  if (key == "log_level") return ReadText(key, value, config.log_level);
  if (key == "nodes_per_host") return ReadInteger(key, value, 1, 4096, config.nodes_per_host);
  if (key == "memory_limit_mib") {
    return ReadInteger(key, value, 16, 1 << 30, config.memory_limit_mib);
  }
  if (key == "replace_after_seconds") {
    return ReadInteger(key, value, 2, 30 * 86'400, config.replace_after_seconds);
  }
  if (key == "scrub_interval_seconds") {
    return ReadInteger(key, value, 1, 43'200, config.scrub_interval_seconds);
  }
  if (key == "balancer_cost_factor") return {};  // Of earlier releases. The balancer measures it.
  if (key == "balancer_write_capacity") {
    return ReadInteger(key, value, 100, 10'000'000, config.balancer_write_capacity);
  }
  if (key == "hot_read_rate") return ReadInteger(key, value, 100, 10'000'000, config.hot_read_rate);
  if (key == "thread_count") return ReadInteger(key, value, 1, 2, config.thread_count);
  if (key == "core_index") return ReadInteger(key, value, 0, 4095, config.core_index.emplace());
  if (key == "batching_interval_us") {
    return ReadInteger(key, value, 0, 2000, config.batching_interval_us);
  }
  if (key == "leader_leases") {  // Of earlier releases. No read depends on a clock.
    bool ignored_value = false;
    return ReadBoolean(key, value, ignored_value);
  }
  return CreateKeyError(key, "is unknown");
}

}  // namespace

Result<NodeConfig> ParseNodeConfig(std::string_view toml_text, const std::string& base_directory) {
  toml::table table;
  try {
    table = toml::parse(toml_text);
  } catch (const toml::parse_error& error) {
    return Status(ErrorCode::kInvalidArgument, fmt::format("line {}: {}", error.source().begin.line,
                                                           QuoteText(error.description())));
  }
  NodeConfig config;
  for (const auto& [key, value] : table) {
    if (const Status status = ReadKey(key.str(), value, config); !status.ok()) {
      return Status(status.code(),
                    fmt::format("line {}: {}", key.source().begin.line, status.message()));
    }
  }
  if (config.data_directory.empty()) return CreateKeyError("data_directory", "is required");
  if (config.credentials_file.empty()) return CreateKeyError("credentials_file", "is required");
  if (!absl::c_linear_search(kLogLevels, config.log_level)) {
    return CreateKeyError("log_level",
                          fmt::format("must be one of {}", fmt::join(kLogLevels, ", ")));
  }
  for (std::string* path : {&config.data_directory, &config.credentials_file}) {
    *path = (std::filesystem::path(base_directory) / *path).lexically_normal();
  }
  return config;
}

Result<NodeConfig> LoadNodeConfig(const std::string& file_path) {
  const auto create_error = [&](std::string_view problem) {
    return Status(ErrorCode::kInvalidArgument,
                  fmt::format("configuration file {}: {}", QuoteText(file_path), problem));
  };
  const Result<std::string> text = ReadConfigFile(file_path);
  if (!text.ok()) return create_error(text.status().message());
  Result<NodeConfig> config =
      ParseNodeConfig(*text, std::filesystem::absolute(file_path).parent_path());
  return config.ok() ? config : create_error(config.status().message());
}

}  // namespace ridgeway
