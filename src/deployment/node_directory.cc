#include "deployment/node_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "admin/errors.h"
#include "admin/parsing.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "base/path.h"
#include "deployment/port_probe.h"
#include "deployment/process.h"
#include "deployment/text_file.h"
#include "protocol/disk_damage.h"
#include "storage/node_file_names.h"

namespace ridgeway {

namespace fs = std::filesystem;

NodeDirectory::NodeDirectory(const fs::path& parent_path, uint32_t number)
    : path_(parent_path / fmt::format("node-{}", number)), number_(number) {}

fs::path NodeDirectory::GetDataPath() const {
  const Result<std::string> configured_path = ReadConfigString(GetConfigPath(), "data_directory");
  const bool is_set = configured_path.ok() && !configured_path->empty();
  return (path_ / (is_set ? *configured_path : "data")).lexically_normal();
}

bool NodeDirectory::IsConfigured() const { return fs::exists(GetConfigPath()); }

bool NodeDirectory::HasData() const {
  return fs::exists(GetDataPath()) &&
         std::ranges::any_of(fs::directory_iterator(GetDataPath()), [](const fs::path& path) {
           return IsNodeFileName(path.filename().native());
         });
}

bool NodeDirectory::HasJoined() const { return fs::exists(GetDataPath() / kIdentityFileName); }

bool NodeDirectory::HasExitedAsRevoked() const { return HasLastLogLineWith("has revoked node"); }

bool NodeDirectory::HasAbandonedRepair() const {
  return HasLastLogLineWith(kAbandonedRepairMessage);
}

bool NodeDirectory::HasLastLogLineWith(std::string_view text) const {
  const std::string log_tail = ReadFileTail(GetLogPath(), /*max_bytes=*/4096);
  const std::string_view lines = TrimSpace(log_tail);
  return lines.find(text, lines.rfind('\n') + 1) != std::string_view::npos;
}

Status NodeDirectory::Configure(const NodeSettings& settings) const {
  if (IsConfigured()) return Status();
  fs::create_directories(path_);
  return WriteTextFile(GetConfigPath(), FormatNodeConfig(settings));
}

Status NodeDirectory::Bootstrap(uint32_t initial_node_count, uint32_t replica_count) const {
  RIDGEWAY_ASSIGN_OR_RETURN(
      pid, SpawnServer({"--bootstrap", "--initial-nodes", fmt::to_string(initial_node_count),
                        "--replicas", fmt::to_string(replica_count)}));
  const Status status = WaitForChild(pid);
  return status.ok() ? status : DescribeFailure(status.message() + " while bootstrapping");
}

Status NodeDirectory::AcceptCopy() const {
  WaitForKilledProcess();
  RIDGEWAY_ASSIGN_OR_RETURN(pid, SpawnServer({"--accept-copy"}));
  const Status status = WaitForChild(pid);
  return status.ok() ? status : DescribeFailure(status.message() + " while accepting its copy");
}

std::optional<pid_t> NodeDirectory::FindProcess() const {
  const std::optional<pid_t> pid = ReadRecordedPid();
  if (!pid) return std::nullopt;
  const std::vector<std::string> arguments = ReadProcessArguments(*pid);
  if (arguments.size() != 3 || fs::path(arguments[0]).filename() != "ridgewayd" ||
      arguments[2] != GetConfigPath().native()) {
    return std::nullopt;
  }
  return pid;
}

Status NodeDirectory::CheckPorts() const {
  WaitForKilledProcess();
  for (const std::string_view key : {"listen_address", "metrics_address"}) {
    RIDGEWAY_ASSIGN_OR_RETURN(address, ReadConfigString(GetConfigPath(), key));
    if (address.empty() || address.ends_with(":0")) continue;
    RIDGEWAY_RETURN_IF_ERROR(
        AddContext(fmt::format("node-{}, {}", number_, key), CheckAddressIsFree(address)));
  }
  return Status();
}

Status NodeDirectory::CheckStopped() const {
  WaitForKilledProcess();
  const fs::path data_path = GetDataPath();
  const Descriptor directory(open(data_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsOpen()) {
    return errno == ENOENT ? Status() : MakeFileError("open", data_path.native(), errno);
  }
  if (flock(directory.get(), LOCK_SH | LOCK_NB) == 0) return Status();
  if (errno != EWOULDBLOCK) return MakeFileError("lock", data_path.native(), errno);
  return Status(ErrorCode::kUnavailable,
                fmt::format("node-{} is still running, and {} does not identify its process; stop "
                            "it with its service manager, such as systemctl, or with SIGTERM",
                            number_, QuoteText(GetPidPath().native())));
}

Result<pid_t> NodeDirectory::Spawn() const {
  RIDGEWAY_ASSIGN_OR_RETURN(pid, SpawnServer({}));
  const Status status = WriteTextFile(GetPidPath(), fmt::format("{}\n", pid));
  if (status.ok()) return pid;
  kill(pid, SIGKILL);  // Nothing could find it later.
  return status;
}

Status NodeDirectory::DescribeFailure(std::string_view cause) const {
  constexpr size_t kLogTailBytes = 800;
  std::string log_tail = ReadFileTail(GetLogPath(), kLogTailBytes);
  if (log_tail.size() == kLogTailBytes) log_tail.erase(0, log_tail.find('\n'));
  return Status(ErrorCode::kUnavailable,
                fmt::format("node-{} {}; {} ends with:\n{}", number_, cause,
                            QuoteText(GetLogPath().native()), TrimSpace(log_tail)));
}

std::optional<pid_t> NodeDirectory::ReadRecordedPid() const {
  const Result<uint32_t> pid = ParseInteger<uint32_t>("pid", ReadFileTail(GetPidPath()));
  return pid.ok() ? std::optional<pid_t>(*pid) : std::nullopt;
}

void NodeDirectory::WaitForKilledProcess() const {
  if (const std::optional<pid_t> pid = ReadRecordedPid()) {
    WaitUntil([&] { return HasProcessExited(*pid) || !ReadProcessArguments(*pid).empty(); }, 30s);
  }
}

Result<pid_t> NodeDirectory::SpawnServer(const std::vector<std::string>& extra_arguments) const {
  std::vector<std::string> arguments = {
      fs::read_symlink("/proc/self/exe").replace_filename("ridgewayd"), "--config",
      GetConfigPath()};
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  return SpawnDetachedProcess(arguments, GetLogPath());
}

}  // namespace ridgeway
