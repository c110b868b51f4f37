#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ridgeway/status.h"

// Writes and reads the TOML files of a deployment. The node and the client validate them.
namespace ridgeway {

// The keys of node.toml that the commands set. An empty or zero member is left out.
struct NodeSettings {
  std::string credentials_file;
  std::string listen_address;
  std::string advertise_address;
  std::string metrics_address;
  std::vector<std::string> seeds;
  std::string failure_domain;
  uint32_t nodes_per_host = 0;
  uint32_t memory_limit_mib = 0;
  uint32_t thread_count = 1;  // Left out if 1.
  std::optional<uint32_t> core_index;
};

// Returns the `core_index` with which nodes of `thread_count` threads share no core.
inline uint32_t GetFirstCoreIndex(uint32_t node_number, uint32_t thread_count) {
  return (node_number - 1) * thread_count;
}

// Returns "HOST:PORT", with an IPv6 address in brackets.
std::string JoinHostAndPort(std::string_view host, uint32_t port);

std::string FormatNodeConfig(const NodeSettings& settings);
std::string FormatClientConfig(const std::vector<std::string>& seeds,
                               const std::string& credential_path);

// Omits `nodes_per_host`.
Result<NodeSettings> ReadNodeSettings(const std::filesystem::path& file_path);

// Return the top-level `key` of the TOML file. A string or a list is empty if the key is absent.
Result<std::string> ReadConfigString(const std::filesystem::path& file_path, std::string_view key);
Result<std::vector<std::string>> ReadConfigStrings(const std::filesystem::path& file_path,
                                                   std::string_view key);
Result<uint16_t> ReadConfigPort(const std::filesystem::path& file_path, std::string_view key);
Result<uint32_t> ReadConfigInteger(const std::filesystem::path& file_path, std::string_view key);

}  // namespace ridgeway
