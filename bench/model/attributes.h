#pragma once

#include <cstdint>
#include <string_view>

#include "ridgeway/entry.h"
#include "ridgeway/operations.h"

// Every attribute that the benchmark writes derives from a 64-bit attribute key: the seeded hash of
// the path for an entry of the namespace, and the token in the name for a writer's entry.
namespace ridgeway::bench {

inline constexpr uint32_t kStorageServerCount = 900;
inline constexpr size_t kLocationsPerFile = 3;

uint64_t HashPath(uint64_t seed, std::string_view path);

// A log-uniform size from 1 KiB to 1 GiB, and 48-bit objects on three different servers.
CreateOptions MakeCreateOptions(uint64_t attribute_key);

// A directory has no attribute but its modification time.
MkdirOptions MakeMkdirOptions(uint64_t attribute_key);

// Returns true if `entry` is what the options above create.
bool HasAttributes(const Entry& entry, EntryType type, uint64_t attribute_key);

}  // namespace ridgeway::bench
