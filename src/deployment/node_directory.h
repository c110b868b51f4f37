#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "deployment/config_files.h"
#include "ridgeway/status.h"

namespace ridgeway {

// The files and the process of one node on this host:
//
//   node-N/node.toml, ridgewayd.log, ridgewayd.pid
//   node-N/data/    The only part that the node writes. It may be emptied or deleted.
//
// The controller assigns the node id, which need not be N, so messages say "node-N".
class NodeDirectory {
 public:
  // `parent_path` must be canonical.
  NodeDirectory(const std::filesystem::path& parent_path, uint32_t number);

  uint32_t number() const { return number_; }
  std::filesystem::path GetConfigPath() const { return path_ / "node.toml"; }
  std::filesystem::path GetLogPath() const { return path_ / "ridgewayd.log"; }

  // Returns `data_directory` of node.toml, or node-N/data if that file has none or is unreadable.
  std::filesystem::path GetDataPath() const;

  bool IsConfigured() const;
  bool HasData() const;

  // True once the node has stored its id.
  bool HasJoined() const;

  // True if the node has exited because a recovery revoked its id. Its next start joins again.
  bool HasExitedAsRevoked() const;

  // True if the node has exited although the check or the repair of its files was incomplete.
  bool HasAbandonedRepair() const;

  // Keeps an existing node.toml, which an operator may have edited.
  Status Configure(const NodeSettings& settings) const;

  // Writes the identity of a new cluster into the data directory.
  Status Bootstrap(uint32_t initial_node_count, uint32_t replica_count) const;

  // Runs `ridgewayd --accept-copy`. Requires that the node is down.
  Status AcceptCopy() const;

  // Returns the recorded process only if it is ridgewayd with this node's configuration.
  std::optional<pid_t> FindProcess() const;

  // Waits for a killed process to release its ports, and then fails if any of them is in use.
  Status CheckPorts() const;

  // Waits for a killed process to exit, and then fails if a process has the data directory locked.
  Status CheckStopped() const;

  Result<pid_t> Spawn() const;

  // Adds the end of the log to `cause`, which completes the sentence "node-N ...".
  Status DescribeFailure(std::string_view cause) const;

 private:
  std::filesystem::path GetPidPath() const { return path_ / "ridgewayd.pid"; }
  std::optional<pid_t> ReadRecordedPid() const;
  bool HasLastLogLineWith(std::string_view text) const;
  void WaitForKilledProcess() const;
  Result<pid_t> SpawnServer(const std::vector<std::string>& extra_arguments) const;

  std::filesystem::path path_;
  uint32_t number_;
};

}  // namespace ridgeway
