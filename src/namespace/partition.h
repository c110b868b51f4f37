#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "namespace/fragment_map.h"
#include "protocol/namespace.pb.h"
#include "storage/entry_tree.h"

namespace ridgeway {

// A delegated directory, as the partition that stores its entry knows it.
struct Boundary {
  EntryId directory_id = 0;
  FragmentMap hints;  // A hinted shard owns the fragment or has a forwarding record for it.
};

// By path relative to the partition's prefix, so that a rename above changes only the prefix.
using BoundaryMap = std::map<std::string, Boundary, std::less<>>;

using BoundaryList = google::protobuf::RepeatedPtrField<pb::Boundary>;

// Returns the changes that take `known` to `current`. A change without a directory id is a removal.
BoundaryList DiffBoundaries(const BoundaryMap& known, const BoundaryMap& current);
void ApplyBoundaryChanges(const BoundaryList& changes, BoundaryMap& boundaries);

// An outgoing migration. Clearing it cancels the migration, whose commit then fails.
struct Export {
  uint64_t transaction = 0;  // 0 if there is none.
  uint64_t effect_count = 0;
  bool held = false;  // Bars mutations and new intents.
};

// The children of one directory whose name hashes are in `range`, and everything below them down to
// the next boundaries.
struct Partition {
  std::string prefix;
  EntryId directory_id = 0;
  DirectoryKey directory_key = 0;
  int64_t mtime_ns = 0;
  HashRange range;
  uint64_t version = 0;
  BoundaryMap boundaries;
  bool created_by_rename = false;  // Nobody chose this boundary, so the shard removes it again.
  Export outgoing;
  uint16_t nesting_bytes = 0;           // See nesting.h.
  std::optional<pb::QuotaState> quota;  // See quota.h.
  // The changes of the usage in `quota` that this replica has applied. Not persistent.
  uint64_t usage_increase_count = 0;
  uint64_t usage_decrease_count = 0;
  // With `mtime_ns`, these repeat the directory's entry. See directory_change.h.
  uint64_t directory_update_count = 0;
  std::string directory_attribute_block;
  uint64_t seal_id = 0;  // Of the directory or an ancestor, or 0.

  static Partition FromProto(const pb::Partition& message);
  pb::Partition ToProto(ShardId shard) const;
  pb::Partition ToProtoWithoutBoundaries(ShardId shard) const;
  pb::Route GetRoute(ShardId shard) const;

  bool HasQuotaLimits() const { return quota && quota->has_limits(); }
  // Returns the path and the limits. Requires HasQuotaLimits.
  pb::Quota DescribeQuota() const;

  Entry GetDirectoryAttributes() const {
    return {.id = directory_id,
            .type = EntryType::kDirectory,
            .mtime_ns = mtime_ns,
            .version = directory_update_count + 1,
            .attribute_block = directory_attribute_block};
  }

  bool IsSealRoot() const { return seal_id != 0 && GetDirectoryAttributes().GetSealId(); }

  // Each takes an absolute path inside the partition.
  Boundary& GetBoundary(std::string_view path);
  void AddBoundary(std::string_view path, Boundary boundary);
  void RemoveBoundary(std::string_view path);
  bool HasBoundaryBelow(std::string_view path) const;
};

}  // namespace ridgeway
