#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "base/descriptor.h"
#include "ridgeway/entry.h"

namespace ridgeway {

// An external merge sort. It keeps one run in memory, and the others in an unlinked file in $TMPDIR
// or /var/tmp. A location takes 13 bytes in either.
class LocationSorter {
 public:
  explicit LocationSorter(size_t run_length) : run_length_(run_length) {}

  // `is_marked` stays with the location.
  Status AddLocation(const Location& location, bool is_marked);

  // Visits the locations by server and object. Call it once, after the last AddLocation.
  Status VisitInOrder(absl::FunctionRef<void(const Location&, bool is_marked)> visit);

 private:
  struct [[gnu::packed]] Key {
    uint32_t server = 0;
    uint64_t object = 0;
    bool is_marked = false;

    auto operator<=>(const Key&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  struct Run {
    uint64_t next_offset = 0;  // The part that is only in the file.
    uint64_t end_offset = 0;
    std::vector<Key> keys;
    size_t next_index = 0;
  };

  Status WriteRun();
  Status RefillRun(Run& run) const;

  const size_t run_length_;
  std::vector<Key> unsorted_keys_;
  std::vector<Run> runs_;
  std::string file_path_;
  Descriptor file_;
};

}  // namespace ridgeway
