#pragma once

#include <memory>
#include <string_view>

#include "ridgeway/async_client.h"

// The implementations of AsyncClient::List, Walk and GetDiskUsage.
namespace ridgeway {

std::unique_ptr<AsyncScan> CreateListScan(ClientCore& core, std::string_view path,
                                          const ListOptions& options);
std::unique_ptr<AsyncScan> CreateWalkScan(ClientCore& core, std::string_view path,
                                          const WalkOptions& options);
void CountDiskUsage(ClientCore& core, std::string_view path, ResultCallback<DiskUsage> done);

}  // namespace ridgeway
