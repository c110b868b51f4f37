#include "admin/garbage/shared_locations.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "admin/garbage/location_sorter.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "base/trash_path.h"

namespace ridgeway {
namespace {

std::pair<uint32_t, uint64_t> GetSortKey(const Location& location) {
  return {location.server, location.object};
}

// Visits each distinct location of each file, with the file's mark, directory and name.
Status VisitLocations(
    OwnerWalker walk_owners,
    absl::FunctionRef<Status(const Location&, bool, std::string_view, std::string_view)> visit) {
  std::vector<Location> distinct;
  return walk_owners([&](std::string_view directory, std::string_view name,
                         std::span<const Location> locations, bool is_marked) {
    distinct.assign(locations.begin(), locations.end());
    std::ranges::sort(distinct, {}, GetSortKey);
    distinct.erase(std::unique(distinct.begin(), distinct.end()), distinct.end());
    for (const Location& location : distinct) {
      RIDGEWAY_RETURN_IF_ERROR(visit(location, is_marked, directory, name));
    }
    return Status();
  });
}

// Leaves the paths empty.
Result<SharedLocations> CountOwners(OwnerWalker walk_owners, const SharingLimits& limits) {
  LocationSorter sorter(limits.run_length);
  RIDGEWAY_RETURN_IF_ERROR(
      VisitLocations(walk_owners, [&](const Location& location, bool is_marked, auto...) {
        return sorter.AddLocation(location, is_marked);
      }));
  SharedLocations shared;
  Location current;
  uint64_t owner_count = 0;
  uint64_t marked_count = 0;
  const auto finish_location = [&] {
    if (owner_count > 1 && marked_count < owner_count) {
      if (++shared.count <= limits.listed_location_count)
        shared.listed.push_back({current, owner_count});
      if (marked_count > 0) shared.partly_marked.push_back(current);
    }
    owner_count = marked_count = 0;
  };
  RIDGEWAY_RETURN_IF_ERROR(sorter.VisitInOrder([&](const Location& location, bool is_marked) {
    if (location != current) finish_location();
    current = location;
    ++owner_count;
    marked_count += is_marked;
  }));
  finish_location();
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
  const auto add_path = [&](const Location& location, bool /*is_marked*/,
                            std::string_view directory, std::string_view name) {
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
