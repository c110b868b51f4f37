#include "transfer/rounded_ids.h"

#include <algorithm>
#include <cstdint>

#include "base/errors.h"

namespace ridgeway {
namespace {

// A spreadsheet keeps 15 digits, and a double keeps more.
constexpr uint64_t kMinRoundedId = 1'000'000'000'000'000;

// Returns the value of the last of the first `digit_count` digits of `id`, or 1 if it has no more.
uint64_t GetDigitUnit(uint64_t id, int digit_count) {
  uint64_t unit = 1;
  for (; id > 0; id /= 10) {
    if (--digit_count < 0) unit *= 10;
  }
  return unit;
}

bool IsRoundedForm(uint64_t id, uint64_t exact_id) {
  constexpr uint64_t kMaxDistance = 100'000;  // The unit of the 15th of 20 digits.
  const uint64_t distance = std::max(id, exact_id) - std::min(id, exact_id);
  if (distance == 0 || distance > kMaxDistance) return false;
  if (const uint64_t unit = GetDigitUnit(exact_id, 15); id % unit == 0 && distance < unit) {
    return true;
  }
  const auto nearest_double = static_cast<double>(exact_id);
  if (static_cast<double>(id) != nearest_double) return false;
  // A double is printed with at most 17 digits and zeros, or is converted to an integer type.
  return id % GetDigitUnit(id, 17) == 0 || id == INT64_MAX || id == UINT64_MAX ||
         (nearest_double < 0x1p64 && id == static_cast<uint64_t>(nearest_double));
}

}  // namespace

bool MayHaveRoundedId(std::span<const Location> new_locations) {
  return std::ranges::any_of(
      new_locations, [](const Location& location) { return location.object >= kMinRoundedId; });
}

Status CheckNoRoundedId(std::span<const Location> new_locations,
                        std::span<const Location> present_locations) {
  const auto count_copies = [](std::span<const Location> locations, uint64_t id) {
    return std::ranges::count(locations, id, &Location::object);
  };
  for (const Location& location : new_locations) {
    const auto present_count = count_copies(present_locations, location.object);
    if (count_copies(new_locations, location.object) <= present_count) continue;
    for (const Location& present : present_locations) {
      if (!IsRoundedForm(location.object, present.object)) continue;
      // A further copy of an object is valid unless it displaces the object with the similar id.
      if (present_count > 0 && count_copies(new_locations, present.object) > 0) continue;
      return MakeArgumentError(
          "object {} is the rounded form of the file's object {}; jq, awk, JavaScript and "
          "spreadsheets round such numbers, so write the input with Python, or use 'ridgeway "
          "update' if the id is correct",
          location.object, present.object);
    }
  }
  return Status();
}

}  // namespace ridgeway
