#include "bench/model/attributes.h"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "bench/model/random.h"

namespace ridgeway::bench {
namespace {

struct FileAttributes {
  uint64_t size = 0;
  std::array<Location, kLocationsPerFile> locations;
};

FileAttributes DeriveFileAttributes(uint64_t attribute_key) {
  Random random(attribute_key);
  FileAttributes attributes;
  const uint64_t size_floor = uint64_t{1} << (10 + random.GenerateBelow(20));
  attributes.size = size_floor + random.GenerateBelow(size_floor);
  // The two steps add up to less than kStorageServerCount, so the servers differ.
  uint64_t server = random.GenerateBelow(kStorageServerCount);
  for (Location& location : attributes.locations) {
    location = {static_cast<uint32_t>(server % kStorageServerCount), random() >> 16};
    server += 1 + random.GenerateBelow(kStorageServerCount / 2 - 1);
  }
  return attributes;
}

int64_t DeriveDirectoryTime(uint64_t attribute_key) {
  constexpr int64_t kEarliestTimeNs = 1'700'000'000'000'000'000;
  return kEarliestTimeNs + static_cast<int64_t>(MixBits(attribute_key) >> 10);
}

}  // namespace

uint64_t HashPath(uint64_t seed, std::string_view path) {
  return XXH3_64bits_withSeed(path.data(), path.size(), seed);
}

CreateOptions MakeCreateOptions(uint64_t attribute_key) {
  const FileAttributes attributes = DeriveFileAttributes(attribute_key);
  return {.size = attributes.size,
          .locations = {attributes.locations.begin(), attributes.locations.end()}};
}

MkdirOptions MakeMkdirOptions(uint64_t attribute_key) {
  return {.mtime_ns = DeriveDirectoryTime(attribute_key)};
}

bool HasAttributes(const Entry& entry, EntryType type, uint64_t attribute_key) {
  if (entry.type != type) return false;
  if (entry.is_directory()) return entry.mtime_ns == DeriveDirectoryTime(attribute_key);
  const FileAttributes expected = DeriveFileAttributes(attribute_key);
  return entry.size == expected.size && std::ranges::equal(entry.locations, expected.locations);
}

}  // namespace ridgeway::bench
