#pragma once

#include <memory>
#include <string_view>

#include "protocol/frame.h"
#include "ridgeway/async_client.h"

// The implementations of AsyncClient::List, Walk and GetDiskUsage.
namespace ridgeway {

std::unique_ptr<AsyncScan> CreateListScan(ClientCore& core, std::string_view path,
                                          const ListOptions& options);
std::unique_ptr<AsyncScan> CreateWalkScan(ClientCore& core, std::string_view path,
                                          const WalkOptions& options);
void CountDiskUsage(ClientCore& core, std::string_view path, ResultCallback<DiskUsage> done);

// Learns which directories a scan meets.
class ScanObserver {
 public:
  virtual ~ScanObserver() = default;
  virtual void OnDirectoryFound(std::string_view path, EntryId id) = 0;
  // The scan has missed entries of the directory, because it has left `path`.
  virtual void OnDirectoryMissing(std::string_view path) = 0;
};

struct ScanRequest {
  Operation operation = Operation::kWalk;
  // With kDirectories or kDirectoriesAndFilesOnServer, only `observer` gets the directories.
  WalkFilter filter = WalkFilter::kAllEntries;
  uint32_t server = 0;
  uint64_t limit = 0;
  // If set, the root must have this id, and its path must be canonical but may be long. Otherwise a
  // walk reports its root to `observer` too.
  EntryId root_id = 0;
  ScanObserver* observer = nullptr;  // Not called after the scan has ended or is destroyed.
  ListPart part;                     // Of the root's children.
  std::string name_prefix;           // Requires kList.
};

std::unique_ptr<AsyncScan> CreateScan(ClientCore& core, std::string_view path,
                                      const ScanRequest& request);

// Requires the filter kTotalsOnly or kDirectories.
void CountDiskUsage(ClientCore& core, std::string_view path, const ScanRequest& request,
                    ResultCallback<DiskUsage> done);

}  // namespace ridgeway
