#pragma once

#include <cstdint>

namespace ridgeway::bench {

// Makes the allocator keep freed memory, and faults in enough of it for a generator process with
// `client_count` clients that sends `request_count` requests. In a virtual machine the first touch
// of a huge page stalls all clients of the process for up to 6 ms. Does nothing without jemalloc.
// It also returns the heap to huge pages, which a fork has split. The clients' routes grow with the
// `entry_count` of the namespace.
void PrefaultHeap(uint64_t client_count, double request_count, uint64_t entry_count);

}  // namespace ridgeway::bench
