#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "shard/state/tree_image.h"

namespace ridgeway {

// The serialized field NamespaceState.partitions. Its paths are front-coded, so it takes little
// memory even if thousands of partitions are below one long path. Immutable.
class PartitionImage {
 public:
  // `tree_image` was made from the same `partitions`, and outlives this object.
  PartitionImage(const TreeImage& tree_image, std::span<const Partition* const> partitions);

  size_t partition_count() const { return first_pieces_.size() - 1; }
  pb::Partition GetPartitionWithoutBoundaries(size_t index) const;
  void VisitBoundaries(size_t index, absl::FunctionRef<void(pb::Boundary)> visit) const;

  // Returns the page of PartitionTable::ListQuotas.
  std::vector<pb::Quota> ListQuotas(std::string_view last_prefix) const;

  uint64_t encoded_bytes() const { return encoded_bytes_; }
  // Appends up to `max_bytes` of the serialized field, from `offset` on.
  void AppendEncoded(uint64_t offset, size_t max_bytes, std::string& output) const;

  uint64_t GetMemoryBytes() const;

 private:
  // A run of serialized bytes, of which a path may be left out. A partition has one piece for the
  // fields before its boundaries, one for each boundary, and one for the remaining fields.
  struct Piece {
    enum class Kind : uint8_t { kHead, kBoundary, kTail };

    uint64_t encoded_offset = 0;
    uint64_t literal_offset = 0;
    uint32_t literal_bytes = 0;
    uint32_t path_position = 0;
    uint32_t path_index = 0;  // In `boundary_paths_`, or that of the partition.
    Kind kind = Kind::kTail;
  };

  void AddPartition(const Partition& partition);
  Piece StorePiece(Piece piece, std::string_view bytes, std::string_view path);
  std::string DecodePiece(const Piece& piece) const;

  const TreeImage& tree_image_;
  std::vector<Piece> pieces_;
  std::vector<uint32_t> first_pieces_{0};  // Of each partition, and the end of the last one.
  std::vector<uint32_t> quota_indexes_;    // Of the partitions with a limit, by prefix.
  std::string literals_;
  PathList boundary_paths_;
  uint64_t encoded_bytes_ = 0;
};

// A serialized message with a NamespaceState, whose partitions are decoded only as they are read.
class MessageWithPartitions {
 public:
  // Both without partitions.
  MessageWithPartitions() = default;
  explicit MessageWithPartitions(std::string message) : trailer_(std::move(message)) {}

  // Inserts `partitions`, which must outlive this object, at the start of the NamespaceState in the
  // field `field_number` of the serialized `message`. If that is the first field of `message`, the
  // result equals the serialization of the complete message.
  MessageWithPartitions(std::string message, int field_number, const PartitionImage& partitions);

  uint64_t GetSizeBytes() const;
  uint64_t GetMemoryBytes() const { return trailer_.capacity(); }

  // Appends up to `max_bytes`, from `offset` on.
  void AppendRange(uint64_t offset, size_t max_bytes, std::string& output) const;

 private:
  std::string header_;
  const PartitionImage* partitions_ = nullptr;
  std::string trailer_;
};

}  // namespace ridgeway
