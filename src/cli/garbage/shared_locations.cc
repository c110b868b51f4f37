#include "cli/garbage/shared_locations.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "cli/garbage/location_sorter.h"

namespace ridgeway {
namespace {

std::pair<uint32_t, uint64_t> GetSortKey(const Location& location) {
  return {location.server, location.object};
}

// Visits each distinct location of each file, with the file's directory and name.
Status VisitLocations(
    OwnerWalker walk_owners,
    absl::FunctionRef<Status(const Location&, std::string_view, std::string_view)> visit) {
  std::vector<Location> distinct;
  return walk_owners(
      [&](std::string_view directory, std::string_view name, std::span<const Location> locations) {
        distinct.assign(locations.begin(), locations.end());
        std::ranges::sort(distinct, {}, GetSortKey);
        distinct.erase(std::unique(distinct.begin(), distinct.end()), distinct.end());
        for (const Location& location : distinct) {
          RIDGEWAY_RETURN_IF_ERROR(visit(location, directory, name));
        }
        return Status();
      });
}

// Leaves the paths empty.
Result<SharedLocations> CountOwners(OwnerWalker walk_owners, const SharingLimits& limits) {
  LocationSorter sorter(limits.run_length);
  RIDGEWAY_RETURN_IF_ERROR(VisitLocations(walk_owners, [&](const Location& location, auto...) {
    return sorter.AddLocation(location);
  }));
  SharedLocations shared;
  Location previous;
  uint64_t owner_count = 0;
  RIDGEWAY_RETURN_IF_ERROR(sorter.VisitInOrder([&](const Location& location) {
    owner_count = std::exchange(previous, location) == location ? owner_count + 1 : 1;
    if (owner_count == 2) ++shared.count;
    if (owner_count < 2 || shared.count > limits.listed_location_count) return;
    shared.listed.resize(shared.count, {location});
    shared.listed.back().owner_count = owner_count;
  }));
  return shared;
}

}  // namespace

std::string DescribeOwner(std::string_view path) {
  const std::optional<TrashPath> trashed = ParseTrashPath(path);
  if (!trashed) return QuoteText(path);
  return fmt::format("{} in the trash (id {})", QuoteText(trashed->original_path),
                     FormatTrashId(trashed->id));
}

bool SharedLocations::IsComplete() const {
  return listed.size() == count && std::ranges::all_of(listed, [](const SharedLocation& item) {
           return item.paths.size() >= item.owner_count;
         });
}

Result<SharedLocations> FindSharedLocations(OwnerWalker walk_owners, const SharingLimits& limits) {
  RIDGEWAY_ASSIGN_OR_RETURN(shared, CountOwners(walk_owners, limits));
  if (shared.empty()) return std::move(shared);
  size_t additional_path_count = 0;
  const auto add_path = [&](const Location& location, std::string_view directory,
                            std::string_view name) {
    const auto found = std::ranges::lower_bound(
        shared.listed, GetSortKey(location), {},
        [](const SharedLocation& item) { return GetSortKey(item.location); });
    if (found != shared.listed.end() && found->location == location &&
        (found->paths.size() < 2 || ++additional_path_count <= limits.additional_path_count)) {
      found->paths.push_back(JoinPath(directory, name));
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(VisitLocations(walk_owners, add_path));
  for (SharedLocation& item : shared.listed) std::ranges::sort(item.paths);
  return std::move(shared);
}

std::vector<std::string> DescribeSharedLocations(const SharedLocations& shared) {
  std::vector<std::string> lines;
  for (const auto& [location, owner_count, paths] : shared.listed) {
    std::vector<std::string> owners;
    std::ranges::transform(paths, std::back_inserter(owners), DescribeOwner);
    if (paths.size() < owner_count) {
      owners.push_back(fmt::format("and {} more", owner_count - paths.size()));
    }
    lines.push_back(fmt::format("{} files have the location {}:{}: {}", owner_count,
                                location.server, location.object, fmt::join(owners, ", ")));
  }
  if (shared.listed.size() < shared.count) {
    lines.push_back(
        fmt::format("{} further locations are shared", shared.count - shared.listed.size()));
  }
  return lines;
}

Status CheckNoLocationIsShared(const SharedLocations& shared, std::string_view advice) {
  if (shared.empty()) return {};
  return Status(ErrorCode::kExists,
                fmt::format("files share locations, which the garbage queue would free while a "
                            "file still has them; {}\n  {}",
                            advice, fmt::join(DescribeSharedLocations(shared), "\n  ")));
}

}  // namespace ridgeway
