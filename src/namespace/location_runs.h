#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "storage/stored_entry.h"

namespace ridgeway {

// A record stores each location at the width of its widest one. Divides `locations` into
// consecutive runs whose records take the least space, and returns the index at which each run
// ends, in ascending order. The result is part of the replicated state, so it must never change.
std::vector<size_t> DivideLocationsByWidth(std::span<const Location> locations);

}  // namespace ridgeway
