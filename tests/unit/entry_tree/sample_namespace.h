#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <string>
#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/ids.h"
#include "storage/entry_tree.h"

namespace ridgeway {

// A namespace whose entries are a function of their index. Directory sizes have a heavy tail, and
// each directory holds numbered shards, digests or words, of 24 bytes on average.
class SampleNamespace {
 public:
  explicit SampleNamespace(uint64_t entry_count) {
    for (uint64_t begin = 0; begin < entry_count;) {
      directory_begins_.push_back(begin);
      const double quantile = static_cast<double>(Mix(begin, 0) >> 11) * 0x1p-53;
      begin += static_cast<uint64_t>(std::min(3 * std::pow(quantile, -1.2), entry_count / 20.0));
    }
  }

  // The name of the result points into `name`.
  EntryKey MakeKey(uint64_t index, std::string& name) const {
    const uint64_t begin = GetDirectoryBegin(index);
    const uint64_t bits = Mix(index, 1);
    switch (Mix(begin, 2) % 3) {
      case 0:
        name = fmt::format("shard-{:07}.tar", index - begin);
        break;
      case 1:
        name = fmt::format("{:016x}{:016x}", bits, Mix(index, 3));
        break;
      default:
        name =
            fmt::format("{}_{}_{}.json", kWords[bits & 15], kWords[bits >> 4 & 15], index - begin);
    }
    return {MakeEntryId(kFirstShard, begin), HashName(0, name), name};
  }

  // Files are created 20 microseconds apart, and have 3 locations.
  static void MakeEntry(uint64_t index, StoredEntry& entry) {
    Entry& attributes = entry.attributes;
    attributes.id = MakeEntryId(kFirstShard, index + 1);
    attributes.size = Mix(index, 4) >> 34;
    attributes.mtime_ns = 1'800'000'000'000'000'000 + index * 20'000 + Mix(index, 5) % 20'000;
    attributes.locations.resize(3);
    uint64_t seed = 6;
    for (Location& location : attributes.locations) {
      const uint64_t bits = Mix(index, seed++);
      location = {static_cast<uint32_t>(bits % 900), bits >> 16};
    }
  }

  void PutEntry(uint64_t index, EntryTree& tree) {
    MakeEntry(index, entry_);
    tree.Put(MakeKey(index, name_), entry_);
  }

  bool EraseEntry(uint64_t index, EntryTree& tree) {
    return tree.Erase(MakeKey(index, name_)).has_value();
  }

 private:
  static constexpr std::string_view kWords[] = {
      "amber",  "basalt", "canyon",  "delta",  "estuary", "fjord",  "glacier", "harbor",
      "island", "jungle", "kestrel", "lagoon", "meadow",  "nebula", "orchard", "prairie"};

  static uint64_t Mix(uint64_t value, uint64_t seed) {
    return XXH3_64bits_withSeed(&value, sizeof(value), seed);
  }

  uint64_t GetDirectoryBegin(uint64_t index) const {
    return *(std::ranges::upper_bound(directory_begins_, index) - 1);
  }

  std::vector<uint64_t> directory_begins_;
  std::string name_;
  StoredEntry entry_;
};

}  // namespace ridgeway
