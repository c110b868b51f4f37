#include "shard/state/partition_image.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/quota_messages.h"

namespace ridgeway {
namespace {

constexpr uint64_t MakeMessageTag(int field_number) {
  constexpr uint64_t kLengthDelimitedType = 2;
  return static_cast<uint64_t>(field_number) << 3 | kLengthDelimitedType;
}

std::string EncodeFieldHeader(int field_number, uint64_t size_bytes) {
  std::string header;
  AppendVarint(MakeMessageTag(field_number), header);
  AppendVarint(size_bytes, header);
  return header;
}

template <typename Message>
Message ParseAfterFieldHeader(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.ReadVarint();
  reader.ReadVarint();
  Message message;
  RIDGEWAY_CHECK(message.ParseFromArray(reader.remaining().data(),
                                        static_cast<int>(reader.remaining().size())));
  return message;
}

std::string EncodeBoundary(const std::string& relative_path, const Boundary& boundary) {
  pb::Boundary message;
  message.set_relative_path(relative_path);
  message.set_directory_id(boundary.directory_id);
  boundary.hints.AppendTo(*message.mutable_hints());
  std::string bytes =
      EncodeFieldHeader(pb::Partition::kBoundariesFieldNumber, message.ByteSizeLong());
  message.AppendToString(&bytes);
  return bytes;
}

}  // namespace

PartitionImage::PartitionImage(const TreeImage& tree_image,
                               std::span<const Partition* const> partitions)
    : tree_image_(tree_image) {
  for (const Partition* partition : partitions) AddPartition(*partition);
  pieces_.shrink_to_fit();
  for (const uint32_t index : tree_image.sorted_indexes()) {
    const std::optional<pb::QuotaState>& quota = partitions[index]->quota;
    if (quota && HasLimit(quota->limits())) quota_indexes_.push_back(index);
  }
}

void PartitionImage::AddPartition(const Partition& partition) {
  const size_t head_index = pieces_.size();
  pieces_.emplace_back();
  uint64_t boundary_bytes = 0;
  std::string_view previous_path;
  for (const auto& [path, boundary] : partition.boundaries) {
    const std::string bytes = EncodeBoundary(path, boundary);
    const uint32_t path_index = boundary_paths_.AddPath(path, std::exchange(previous_path, path));
    pieces_.push_back(
        StorePiece({.encoded_offset = std::exchange(boundary_bytes, boundary_bytes + bytes.size()),
                    .path_index = path_index,
                    .kind = Piece::Kind::kBoundary},
                   bytes, path));
  }
  pb::Partition message = partition.ToProtoWithoutBoundaries(tree_image_.shard);
  std::string head = EncodeFieldHeader(pb::NamespaceState::kPartitionsFieldNumber,
                                       message.ByteSizeLong() + boundary_bytes);
  message.AppendToString(&head);
  static_assert(pb::Partition::kBoundariesFieldNumber == 4, "it follows the three cleared fields");
  message.clear_route();
  message.clear_directory_key();
  message.clear_mtime_ns();
  const std::string tail = message.SerializeAsString();
  head.resize(head.size() - tail.size());
  pieces_.push_back(StorePiece({.encoded_offset = boundary_bytes}, tail, ""));
  for (Piece& piece : std::span(pieces_).subspan(head_index + 1)) {
    piece.encoded_offset += encoded_bytes_ + head.size();
  }
  pieces_[head_index] = StorePiece({.encoded_offset = encoded_bytes_,
                                    .path_index = static_cast<uint32_t>(partition_count()),
                                    .kind = Piece::Kind::kHead},
                                   head, partition.prefix);
  encoded_bytes_ += head.size() + boundary_bytes + tail.size();
  first_pieces_.push_back(pieces_.size());
}

PartitionImage::Piece PartitionImage::StorePiece(Piece piece, std::string_view bytes,
                                                 std::string_view path) {
  const size_t path_position = bytes.find(path);
  RIDGEWAY_CHECK(path_position != std::string_view::npos);
  piece.path_position = path_position;
  piece.literal_offset = literals_.size();
  piece.literal_bytes = bytes.size() - path.size();
  literals_.append(bytes.substr(0, path_position))
      .append(bytes.substr(path_position + path.size()));
  return piece;
}

std::string PartitionImage::DecodePiece(const Piece& piece) const {
  std::string bytes = literals_.substr(piece.literal_offset, piece.literal_bytes);
  if (piece.kind == Piece::Kind::kTail) return bytes;
  bytes.insert(piece.path_position,
               piece.kind == Piece::Kind::kHead
                   ? tree_image_.GetPrefix(tree_image_.roots()[piece.path_index])
                   : boundary_paths_.GetPath(piece.path_index));
  return bytes;
}

pb::Partition PartitionImage::GetPartitionWithoutBoundaries(size_t index) const {
  return ParseAfterFieldHeader<pb::Partition>(DecodePiece(pieces_[first_pieces_[index]]) +
                                              DecodePiece(pieces_[first_pieces_[index + 1] - 1]));
}

void PartitionImage::VisitBoundaries(size_t index,
                                     absl::FunctionRef<void(pb::Boundary)> visit) const {
  for (size_t piece = first_pieces_[index] + 1; piece + 1 < first_pieces_[index + 1]; ++piece) {
    visit(ParseAfterFieldHeader<pb::Boundary>(DecodePiece(pieces_[piece])));
  }
}

std::vector<pb::Quota> PartitionImage::ListQuotas(std::string_view last_prefix) const {
  constexpr size_t kPageBytes = 16 << 10;
  const auto get_prefix = [this](uint32_t index) {
    return tree_image_.GetPrefix(tree_image_.roots()[index]);
  };
  std::vector<pb::Quota> quotas;
  size_t page_bytes = 0;
  for (auto item = std::ranges::upper_bound(quota_indexes_, last_prefix, std::less<>(), get_prefix);
       item != quota_indexes_.end() && page_bytes < kPageBytes; ++item) {
    quotas.push_back(Partition::FromProto(GetPartitionWithoutBoundaries(*item)).DescribeQuota());
    page_bytes += quotas.back().path().size() + sizeof(Quota);
  }
  return quotas;
}

void PartitionImage::AppendEncoded(uint64_t offset, size_t max_bytes, std::string& output) const {
  if (offset >= encoded_bytes_) return;
  const size_t end_size = output.size() + max_bytes;
  for (auto piece = std::ranges::upper_bound(pieces_, offset, {}, &Piece::encoded_offset) - 1;
       piece != pieces_.end() && output.size() < end_size; ++piece) {
    output.append(DecodePiece(*piece), offset - std::min(offset, piece->encoded_offset),
                  end_size - output.size());
  }
}

uint64_t PartitionImage::GetMemoryBytes() const {
  return pieces_.capacity() * sizeof(Piece) +
         (first_pieces_.capacity() + quota_indexes_.capacity()) * sizeof(uint32_t) +
         literals_.capacity() + boundary_paths_.GetMemoryBytes();
}

MessageWithPartitions::MessageWithPartitions(std::string message, int field_number,
                                             const PartitionImage& partitions)
    : partitions_(&partitions), trailer_(std::move(message)) {
  // Otherwise the field occurs twice, and the parser merges the two.
  uint64_t following_bytes = 0;
  if (ByteReader reader(trailer_); reader.ReadVarint() == MakeMessageTag(field_number)) {
    following_bytes = reader.ReadVarint();
    trailer_.erase(0, trailer_.size() - reader.remaining().size());
  }
  header_ = EncodeFieldHeader(field_number, partitions.encoded_bytes() + following_bytes);
}

uint64_t MessageWithPartitions::GetSizeBytes() const {
  return header_.size() + (partitions_ == nullptr ? 0 : partitions_->encoded_bytes()) +
         trailer_.size();
}

void MessageWithPartitions::AppendRange(uint64_t offset, size_t max_bytes,
                                        std::string& output) const {
  const size_t end_size = output.size() + max_bytes;
  if (offset < header_.size()) output.append(header_, offset, max_bytes);
  offset -= std::min(offset, header_.size());
  if (partitions_ != nullptr) {
    partitions_->AppendEncoded(offset, end_size - output.size(), output);
    offset -= std::min(offset, partitions_->encoded_bytes());
  }
  if (offset < trailer_.size()) output.append(trailer_, offset, end_size - output.size());
}

}  // namespace ridgeway
