#pragma once

#include <memory>

#include "ridgeway/async_client.h"

namespace ridgeway {

// Reads all of `source`, and then delivers its entries in the bytewise order of their names. If
// `limit` is not 0, it keeps only that many of the lowest.
std::unique_ptr<AsyncScan> CreateSortedScan(ClientCore& core, std::unique_ptr<AsyncScan> source,
                                            uint64_t limit);

}  // namespace ridgeway
