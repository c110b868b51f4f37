#include "deployment/node_options_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "admin/output.h"
#include "base/errors.h"

namespace ridgeway {
namespace {

struct OptionState {
  std::string_view name;
  std::string_view key;  // In node.toml.
  bool is_given = false;
  bool is_in_effect = false;
};

bool HasHost(std::string_view address, std::string_view host) {
  return JoinHostAndPort(host, 0) == fmt::format("{}:0", address.substr(0, address.rfind(':')));
}

bool IsSameFile(const std::filesystem::path& left, const std::filesystem::path& right) {
  std::error_code error;
  return std::filesystem::weakly_canonical(left, error) ==
         std::filesystem::weakly_canonical(right, error);
}

std::vector<OptionState> CompareOptions(const RequestedNodeOptions& options,
                                        const NodeDirectory& node, const NodeSettings& stored) {
  const std::string& advertise_address =
      stored.advertise_address.empty() ? stored.listen_address : stored.advertise_address;
  const auto to_set = [](const auto& seeds) { return std::set(seeds.begin(), seeds.end()); };
  return {
      {"--credentials", "credentials_file", !options.credentials_file.empty(),
       IsSameFile(node.GetConfigPath().parent_path() / stored.credentials_file,
                  std::filesystem::current_path() / options.credentials_file)},
      {"--seed", "seeds", !options.seeds.empty(), to_set(stored.seeds) == to_set(options.seeds)},
      {"--listen-host", "listen_address", !options.listen_host.empty(),
       HasHost(stored.listen_address, options.listen_host)},
      {"--advertise-host", "advertise_address", !options.advertise_host.empty(),
       HasHost(advertise_address, options.advertise_host)},
      {"--metrics-host", "metrics_address", !options.metrics_host.empty(),
       HasHost(stored.metrics_address, options.metrics_host)},
      {"--base-port", "listen_address", options.base_port != 0,
       stored.listen_address.ends_with(
           fmt::format(":{}", GetListenPort(options.base_port, node.number())))},
      {"--failure-domain", "failure_domain", !options.failure_domain.empty(),
       stored.failure_domain == options.failure_domain},
      {"--memory-limit-mib", "memory_limit_mib", options.memory_limit_mib != 0,
       stored.memory_limit_mib == options.memory_limit_mib},
      {"--threads", "thread_count", options.thread_count != 0,
       stored.thread_count == options.thread_count},
      {"--pin", "core_index", options.pins_nodes, stored.core_index.has_value()}};
}

}  // namespace

Status CheckOptionsAreInEffect(const NodeSet& nodes, const RequestedNodeOptions& options) {
  std::vector<std::vector<OptionState>> states_by_node;
  for (const NodeDirectory& node : nodes.ListNodes()) {
    // A node reports its own unreadable configuration when it starts.
    const Result<NodeSettings> stored = ReadNodeSettings(node.GetConfigPath());
    if (stored.ok()) states_by_node.push_back(CompareOptions(options, node, *stored));
  }
  std::vector<std::string_view> ignored_names;
  for (size_t index = 0; !states_by_node.empty() && index < states_by_node[0].size(); ++index) {
    const OptionState& option = states_by_node[0][index];
    const size_t differing_count = std::ranges::count_if(
        states_by_node, [index](const auto& states) { return !states[index].is_in_effect; });
    if (!option.is_given || differing_count == 0) continue;
    PrintMessage(
        fmt::format("{} existing nodes keep their node.toml despite {}; to change one, edit its {} "
                    "and restart it",
                    differing_count, option.name, option.key));
    if (differing_count == states_by_node.size()) ignored_names.push_back(option.name);
  }
  const std::optional<uint32_t> replica_count = nodes.ReadReplicaCount();
  if (options.replica_count != 0 &&
      replica_count.value_or(options.replica_count) != options.replica_count) {
    PrintMessage(
        fmt::format("the cluster keeps its {} replicas despite --replicas", *replica_count));
    ignored_names.emplace_back("--replicas");
  }
  if (ignored_names.empty()) return Status();
  return MakeArgumentError(
      "{} had no effect on the existing nodes; the rest of the command was carried out",
      fmt::format("{}", fmt::join(ignored_names, ", ")));
}

}  // namespace ridgeway
