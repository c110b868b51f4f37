#pragma once

#include <cstdint>

#include "base/ids.h"

// The version that a client sees is the sum of a base, which is a keyed hash of the entry's id, and
// the stored `version`, which counts the entry's writes from 1. So two files at one path have
// different versions, and no entry stores more than its counter. See
// journal/design/versions-and-ids.md.
namespace ridgeway {

// Exceeds every counter, so a version from release 0.1.0, which had no base, matches no entry.
inline constexpr uint64_t kMinVersionBase = uint64_t{1} << 51;

// Keeps a version below 2^53, so that it is exact in a JSON reader that uses doubles.
inline constexpr int kVersionHashBitCount = 52;

// Each step after the first is a bijection on kVersionHashBitCount bits, so ids that differ only in
// those bits never share a base. Clients store versions, so this function must not change.
constexpr uint64_t ComputeVersionBase(uint64_t key, EntryId id) {
  constexpr uint64_t kMask = (uint64_t{1} << kVersionHashBitCount) - 1;
  constexpr int kShift = kVersionHashBitCount / 2;
  uint64_t hash = id ^ key;
  hash = (hash + (hash >> kVersionHashBitCount) * 0x9e3779b97f4a7c15) & kMask;
  hash = (hash ^ hash >> kShift) * 0xbf58476d1ce4e5b9 & kMask;
  hash = (hash ^ hash >> kShift) * 0x94d049bb133111eb & kMask;
  return kMinVersionBase + (hash ^ hash >> kShift);
}

}  // namespace ridgeway
