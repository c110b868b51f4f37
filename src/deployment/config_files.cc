#include "deployment/config_files.h"

#include <toml++/toml.h>

#include <sstream>

#include "base/check.h"
#include "base/config_file.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway {
namespace {

toml::array ConvertStrings(const std::vector<std::string>& strings) {
  toml::array array;
  for (const std::string& text : strings) array.push_back(text);
  return array;
}

std::vector<std::string> GetStrings(const toml::table& table, std::string_view key) {
  std::vector<std::string> strings;
  if (const toml::array* array = table[key].as_array()) {
    for (const toml::node& element : *array) strings.push_back(element.value_or(std::string()));
  }
  return strings;
}

std::string FormatToml(const toml::table& table) {
  std::ostringstream stream;
  stream << toml::toml_formatter(table, toml::format_flags::indentation) << '\n';
  return stream.str();
}

Result<toml::table> ParseTomlFile(const std::filesystem::path& file_path) {
  const Result<std::string> text = ReadConfigFile(file_path);
  if (!text.ok())
    return MakeArgumentError("{}: {}", QuoteText(file_path.native()), text.status().message());
  try {
    return toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return MakeArgumentError("{}, line {}: {}", QuoteText(file_path.native()),
                             error.source().begin.line, error.description());
  }
}

}  // namespace

std::string JoinHostAndPort(std::string_view host, uint32_t port) {
  const bool needs_brackets = host.find(':') != std::string_view::npos && !host.starts_with('[');
  return needs_brackets ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

std::string FormatNodeConfig(const NodeSettings& settings) {
  toml::table table{{"data_directory", "data"}, {"seeds", ConvertStrings(settings.seeds)}};
  const auto insert_if_set = [&table]<typename Value>(std::string_view key, const Value& value) {
    if (value != Value()) table.insert(key, value);
  };
  insert_if_set("credentials_file", settings.credentials_file);
  insert_if_set("listen_address", settings.listen_address);
  insert_if_set("advertise_address", settings.advertise_address);
  insert_if_set("metrics_address", settings.metrics_address);
  insert_if_set("failure_domain", settings.failure_domain);
  insert_if_set("nodes_per_host", settings.nodes_per_host);
  insert_if_set("memory_limit_mib", settings.memory_limit_mib);
  if (settings.thread_count != 1) table.insert("thread_count", settings.thread_count);
  if (settings.core_index) table.insert("core_index", *settings.core_index);
  return FormatToml(table);
}

std::string FormatClientConfig(const std::vector<std::string>& seeds,
                               const std::string& credential_path) {
  return FormatToml(
      toml::table{{"seeds", ConvertStrings(seeds)}, {"credentials", credential_path}});
}

Result<std::string> ReadConfigString(const std::filesystem::path& file_path, std::string_view key) {
  RIDGEWAY_ASSIGN_OR_RETURN(table, ParseTomlFile(file_path));
  return table[key].value_or(std::string());
}

Result<std::vector<std::string>> ReadConfigStrings(const std::filesystem::path& file_path,
                                                   std::string_view key) {
  RIDGEWAY_ASSIGN_OR_RETURN(table, ParseTomlFile(file_path));
  return GetStrings(table, key);
}

Result<uint16_t> ReadConfigPort(const std::filesystem::path& file_path, std::string_view key) {
  RIDGEWAY_ASSIGN_OR_RETURN(table, ParseTomlFile(file_path));
  if (const std::optional<uint16_t> port = table[key].value<uint16_t>()) return *port;
  return MakeArgumentError("{}: {} is not a port number", QuoteText(file_path.native()), key);
}

Result<uint32_t> ReadConfigInteger(const std::filesystem::path& file_path, std::string_view key) {
  RIDGEWAY_ASSIGN_OR_RETURN(table, ParseTomlFile(file_path));
  if (const std::optional<uint32_t> value = table[key].value<uint32_t>()) return *value;
  return MakeArgumentError("{}: {} is not an integer", QuoteText(file_path.native()), key);
}

Result<NodeSettings> ReadNodeSettings(const std::filesystem::path& file_path) {
  RIDGEWAY_ASSIGN_OR_RETURN(table, ParseTomlFile(file_path));
  return NodeSettings{.credentials_file = table["credentials_file"].value_or(std::string()),
                      .listen_address = table["listen_address"].value_or(std::string()),
                      .advertise_address = table["advertise_address"].value_or(std::string()),
                      .metrics_address = table["metrics_address"].value_or(std::string()),
                      .seeds = GetStrings(table, "seeds"),
                      .failure_domain = table["failure_domain"].value_or(std::string()),
                      .memory_limit_mib = table["memory_limit_mib"].value_or(uint32_t{0}),
                      .thread_count = table["thread_count"].value_or(NodeSettings().thread_count),
                      .core_index = table["core_index"].value<uint32_t>()};
}

}  // namespace ridgeway
