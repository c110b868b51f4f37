#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "ridgeway/entry.h"

namespace ridgeway {

// Finds the locations that occur more than once. It divides them into partitions by their hashes,
// and counts one partition at a time. Beyond `max_buffered_count` locations, it uses an unlinked
// file in $TMPDIR or /var/tmp. A location takes 13 bytes in memory or in that file.
class LocationCounter {
 public:
  enum class Holder : uint8_t { kUnmarkedFile, kMarkedFile, kQueueEntry };

  struct Counts {
    uint64_t file_count = 0;
    uint64_t marked_count = 0;  // Of those files.
    uint64_t entry_count = 0;
  };
  using CountVisitor = absl::FunctionRef<void(const Location&, const Counts&)>;

  explicit LocationCounter(size_t max_buffered_count);

  Status AddLocation(const Location& location, Holder holder);

  // Visits each location that was added more than once, in no particular order.
  Status VisitRepeatedLocations(CountVisitor visit) const;

 private:
  struct [[gnu::packed]] Key {
    uint64_t object = 0;
    uint32_t server = 0;
    Holder holder = Holder::kUnmarkedFile;
  };

  struct Partition {
    std::vector<Key> buffered_keys;
    std::vector<uint64_t> chunk_offsets;  // Each chunk has `chunk_length_` keys.
  };

  Status WriteChunk(Partition& partition);
  Status VisitChunks(const Partition& partition,
                     absl::FunctionRef<void(std::span<const Key>)> visit) const;
  Status CountPartition(const Partition& partition, CountVisitor visit) const;

  const size_t chunk_length_;
  std::vector<Partition> partitions_;
  std::string file_path_;
  Descriptor file_;
  uint64_t file_bytes_ = 0;
};

}  // namespace ridgeway
