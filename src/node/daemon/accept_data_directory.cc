#include "base/check.h"
#include "base/errors.h"
#include "node/daemon/daemon.h"
#include "node/node_files.h"
#include "raft/copy_acceptor.h"
#include "runtime/linux/files/linux_file_system.h"
#include "runtime/linux/loop/linux_event_loop.h"

namespace ridgeway {

Status AcceptDataDirectory(const NodeConfig& config) {
  constexpr Duration kSyncTimeout = 60s;    // On a full disk, the log retries without end.
  std::unique_ptr<FileSystem> file_system;  // Outlives the loop's background work.
  RIDGEWAY_ASSIGN_OR_RETURN(loop, LinuxEventLoop::Create());
  RIDGEWAY_ASSIGN_OR_RETURN(opened, OpenLinuxFileSystem(config.data_directory, loop.get()));
  file_system = std::move(opened);
  RIDGEWAY_ASSIGN_OR_RETURN(has_node_files, HasNodeFiles(*file_system));
  if (!has_node_files) {
    return MakeArgumentError("the data directory {} has no node's files", config.data_directory);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(identity, LoadOrRestoreIdentity(*file_system));
  Status result(ErrorCode::kUnavailable,
                "the log was not synced in time; the disk is full or stalled");
  raft::CopyAcceptor acceptor;
  RIDGEWAY_RETURN_IF_ERROR(
      acceptor.Start(*loop, *file_system, {.node = identity.node()}, [&](const Status& status) {
        result = status;
        loop->Stop();
      }));
  loop->StartTimer(kSyncTimeout, [&] { loop->Stop(); });
  loop->Run();
  return result;
}

}  // namespace ridgeway
