#include "transfer/location_states.h"

#include "base/errors.h"

namespace ridgeway {
namespace {

constexpr uint8_t kWrittenFlag = 0x80;
constexpr uint8_t kMovedFlag = 0x40;

constexpr std::pair<LocationHazard, std::string_view> kHazardDescriptions[] = {
    {LocationHazard::kDelivered,
     "which the garbage queue has delivered, so its data may have been freed; use a current input, "
     "or pass --accept-freed-data"},
    {LocationHazard::kQueued,
     "which the garbage queue will free; use a current input, or import it with the admin role"},
    {LocationHazard::kTrashed, "which a file in the trash has; restore its tree first"}};

}  // namespace

uint8_t LocationStates::GetFlags(const Location& location) const {
  const std::optional<size_t> index = input_.FindLocationIndex(location);
  return index ? flags_[*index].load() : 0;
}

void LocationStates::MarkWritten(std::span<const Location> locations) {
  for (const Location& location : locations) {
    if (const auto index = input_.FindLocationIndex(location)) flags_[*index] |= kWrittenFlag;
  }
}

bool LocationStates::IsWritten(const Location& location) const {
  return (GetFlags(location) & kWrittenFlag) != 0;
}

void LocationStates::MarkMoved(std::span<const Location> locations) {
  for (const Location& location : locations) {
    if (const auto index = input_.FindLocationIndex(location)) flags_[*index] |= kMovedFlag;
  }
}

bool LocationStates::IsMoved(const Location& location) const {
  return (GetFlags(location) & kMovedFlag) != 0;
}

bool LocationStates::CanRelease(const Location& location) const {
  return input_.HasLocation(location) ? IsWritten(location) : input_.status().ok();
}

bool LocationStates::AddHazard(const Location& location, LocationHazard hazard) {
  const std::optional<size_t> index = input_.FindLocationIndex(location);
  if (!index) return false;
  flags_[*index] |= static_cast<uint8_t>(hazard);
  return input_.HasLocationWithoutVersion(location);
}

Status LocationStates::CheckAddedLocations(std::span<const Location> locations) const {
  for (const Location& location : locations) {
    const uint8_t flags = GetFlags(location);
    for (const auto& [hazard, description] : kHazardDescriptions) {
      if ((flags & static_cast<uint8_t>(hazard)) == 0) continue;
      return MakeArgumentError("it adds the location {}:{}, {}", location.server, location.object,
                               description);
    }
  }
  return {};
}

}  // namespace ridgeway
