#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/frame.h"
#include "ridgeway/async_client.h"

// The implementations of AsyncClient::List, Walk and GetDiskUsage.
namespace ridgeway {

std::unique_ptr<AsyncScan> CreateListScan(ClientCore& core, std::string_view path,
                                          const ListOptions& options);
std::unique_ptr<AsyncScan> CreateWalkScan(ClientCore& core, std::string_view path,
                                          const WalkOptions& options);
void CountDiskUsage(ClientCore& core, std::string_view path, ResultCallback<DiskUsage> done);

struct TreeLinks {
  std::vector<std::string> paths;  // Absolute.
  DiskUsage usage;                 // Of all entries.
};

// Acts as CountDiskUsage, and also finds the symbolic links below `path`. Below
// kLinkFilterFeatureVersion, it reads all entries for that.
void ListLinks(ClientCore& core, std::string_view path, ResultCallback<TreeLinks> done);

// A tree that one page holds. So it has the state of one moment.
struct SmallTree {
  EntryPage entries;  // With absolute paths.
  DiskUsage usage;    // Of all entries, whatever the filter.
  EntryId root_id = 0;
};

// Reads the first page of a walk. Delivers nothing if further pages would follow.
void ReadSmallTree(ClientCore& core, std::string_view path, WalkFilter filter, uint32_t server,
                   ResultCallback<std::optional<SmallTree>> done);

}  // namespace ridgeway
