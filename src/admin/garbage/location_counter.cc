#include "admin/garbage/location_counter.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <bit>

#include "admin/temporary_file.h"
#include "base/check.h"
#include "base/errors.h"

namespace ridgeway {
namespace {

// With 600M locations, the two bitmaps of a partition take 2 MiB.
constexpr size_t kPartitionCount = 1024;
constexpr size_t kMinBitsPerKey = 8;
constexpr size_t kPrefetchBytes = 32;

size_t HashLocation(uint32_t server, uint64_t object) { return absl::HashOf(object, server); }

}  // namespace

LocationCounter::LocationCounter(size_t max_buffered_count)
    : chunk_length_(std::max<size_t>(max_buffered_count / kPartitionCount, 1)),
      partitions_(kPartitionCount) {}

Status LocationCounter::AddLocation(const Location& location, Holder holder) {
  Partition& partition =
      partitions_[HashLocation(location.server, location.object) % kPartitionCount];
  if (partition.buffered_keys.size() == chunk_length_) {
    RIDGEWAY_RETURN_IF_ERROR(AddContext("comparing the locations needs 13 bytes for each in TMPDIR",
                                        WriteChunk(partition)));
  }
  partition.buffered_keys.push_back({location.object, location.server, holder});
  // No hardware prefetcher follows this many streams.
  __builtin_prefetch(
      reinterpret_cast<const char*>(&partition.buffered_keys.back()) + kPrefetchBytes, /*rw=*/1);
  return {};
}

Status LocationCounter::WriteChunk(Partition& partition) {
  if (!file_.IsOpen()) {
    RIDGEWAY_ASSIGN_OR_RETURN(file, CreateTemporaryFile("locations"));
    file_ = std::move(file.descriptor);
    file_path_ = std::move(file.path);
  }
  const std::string_view bytes(reinterpret_cast<const char*>(partition.buffered_keys.data()),
                               chunk_length_ * sizeof(Key));
  RIDGEWAY_RETURN_IF_ERROR(WriteFully(file_.get(), file_bytes_, bytes, file_path_));
  partition.chunk_offsets.push_back(file_bytes_);
  file_bytes_ += bytes.size();
  partition.buffered_keys.clear();
  return {};
}

Status LocationCounter::VisitChunks(const Partition& partition,
                                    absl::FunctionRef<void(std::span<const Key>)> visit) const {
  const size_t byte_count = chunk_length_ * sizeof(Key);
  for (const uint64_t offset : partition.chunk_offsets) {
    RIDGEWAY_ASSIGN_OR_RETURN(bytes, ReadFully(file_.get(), offset, byte_count, file_path_));
    if (bytes.size() < byte_count) return Status(ErrorCode::kIoError, file_path_ + " is truncated");
    visit({reinterpret_cast<const Key*>(bytes.data()), chunk_length_});
  }
  visit(partition.buffered_keys);
  return {};
}

// The first pass finds the bits that several keys have, so the map omits most unique locations.
Status LocationCounter::CountPartition(const Partition& partition, CountVisitor visit) const {
  const size_t key_count =
      partition.chunk_offsets.size() * chunk_length_ + partition.buffered_keys.size();
  if (key_count < 2) return {};
  const size_t bit_count = std::bit_ceil(key_count * kMinBitsPerKey);
  const auto get_bit_index = [bit_count](const Key& key) {
    return HashLocation(key.server, key.object) / kPartitionCount & (bit_count - 1);
  };
  std::vector<bool> is_seen(bit_count);
  std::vector<bool> is_repeated(bit_count);
  RIDGEWAY_RETURN_IF_ERROR(VisitChunks(partition, [&](std::span<const Key> keys) {
    for (const Key& key : keys) {
      const size_t index = get_bit_index(key);
      if (is_seen[index]) is_repeated[index] = true;
      is_seen[index] = true;
    }
  }));
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, Counts> counts_by_location;
  RIDGEWAY_RETURN_IF_ERROR(VisitChunks(partition, [&](std::span<const Key> keys) {
    for (const Key& key : keys) {
      if (!is_repeated[get_bit_index(key)]) continue;
      Counts& counts = counts_by_location[{uint32_t{key.server}, uint64_t{key.object}}];
      ++(key.holder == Holder::kQueueEntry ? counts.entry_count : counts.file_count);
      counts.marked_count += key.holder == Holder::kMarkedFile;
    }
  }));
  for (const auto& [location, counts] : counts_by_location) {
    if (counts.file_count + counts.entry_count > 1)
      visit({location.first, location.second}, counts);
  }
  return {};
}

Status LocationCounter::VisitRepeatedLocations(CountVisitor visit) const {
  for (const Partition& partition : partitions_)
    RIDGEWAY_RETURN_IF_ERROR(CountPartition(partition, visit));
  return {};
}

}  // namespace ridgeway
