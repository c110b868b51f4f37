#pragma once

#include <span>

#include "ridgeway/entry.h"
#include "ridgeway/status.h"

// Detects the object ids that jq, JavaScript, awk or a spreadsheet has rounded. An update with such
// an id would queue the file's real object as garbage.
namespace ridgeway {

// Returns false if CheckNoRoundedId accepts `new_locations` for every file.
bool MayHaveRoundedId(std::span<const Location> new_locations);

// Fails with invalid_argument if `new_locations` gains the rounded form of an object id of
// `present_locations`.
Status CheckNoRoundedId(std::span<const Location> new_locations,
                        std::span<const Location> present_locations);

}  // namespace ridgeway
