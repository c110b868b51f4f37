#include "namespace/location_runs.h"

#include <algorithm>
#include <bit>
#include <cstdint>

namespace ridgeway {
namespace {

// The size of a record without its locations.
constexpr size_t kRecordOverheadBytes = 16;
constexpr size_t kInfiniteBytes = SIZE_MAX / 2;

struct Widths {
  size_t object_bytes = 0;
  size_t server_bytes = 0;
};

// The smallest encoding of the locations so far whose last run has `widths`.
struct Encoding {
  Widths widths;
  size_t total_bytes = kInfiniteBytes;
  size_t run_start = 0;
};

Widths MeasureWidths(const Location& location) {
  const auto count_bytes = [](uint64_t value) -> size_t {
    return (std::bit_width(value | 1) + 7) / 8;
  };
  return {count_bytes(location.object), count_bytes(location.server)};
}

// Returns an encoding for each combination of the widths that occur.
std::vector<Encoding> ListEncodings(std::span<const Location> locations) {
  uint32_t object_width_mask = 0;
  uint32_t server_width_mask = 0;
  for (const Location& location : locations) {
    const Widths widths = MeasureWidths(location);
    object_width_mask |= 1U << widths.object_bytes;
    server_width_mask |= 1U << widths.server_bytes;
  }
  std::vector<Encoding> encodings;
  for (size_t object_bytes = 1; object_width_mask >> object_bytes != 0; ++object_bytes) {
    for (size_t server_bytes = 1; server_width_mask >> server_bytes != 0; ++server_bytes) {
      if ((object_width_mask >> object_bytes & server_width_mask >> server_bytes & 1) != 0) {
        encodings.push_back({.widths = {object_bytes, server_bytes}});
      }
    }
  }
  return encodings;
}

}  // namespace

std::vector<size_t> DivideLocationsByWidth(std::span<const Location> locations) {
  std::vector<Encoding> encodings = ListEncodings(locations);
  if (encodings.size() == 1) return {locations.size()};
  // For each location: the start of the last run of the smallest encoding that ends with it.
  std::vector<size_t> run_starts(locations.size());
  size_t min_bytes = 0;
  for (size_t index = 0; index < locations.size(); ++index) {
    const Widths widths = MeasureWidths(locations[index]);
    const size_t new_run_bytes = min_bytes + kRecordOverheadBytes;
    min_bytes = kInfiniteBytes;
    for (Encoding& encoding : encodings) {
      if (widths.object_bytes > encoding.widths.object_bytes ||
          widths.server_bytes > encoding.widths.server_bytes) {
        encoding.total_bytes = kInfiniteBytes;
        continue;
      }
      if (new_run_bytes < encoding.total_bytes) encoding = {encoding.widths, new_run_bytes, index};
      encoding.total_bytes += encoding.widths.object_bytes + encoding.widths.server_bytes;
      if (encoding.total_bytes < min_bytes) {
        min_bytes = encoding.total_bytes;
        run_starts[index] = encoding.run_start;
      }
    }
  }
  std::vector<size_t> run_ends;
  for (size_t end = locations.size(); end > 0; end = run_starts[end - 1]) run_ends.push_back(end);
  std::ranges::reverse(run_ends);
  return run_ends;
}

}  // namespace ridgeway
