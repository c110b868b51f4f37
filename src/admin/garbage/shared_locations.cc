#include "admin/garbage/shared_locations.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "base/trash_path.h"

namespace ridgeway {
namespace {

std::pair<uint32_t, uint64_t> GetSortKey(const Location& location) {
  return {location.server, location.object};
}

std::pair<uint32_t, uint64_t> GetListedSortKey(const SharedLocation& item) {
  return GetSortKey(item.location);
}

// Visits each distinct location of each file, with the file's mark, directory and name.
Status VisitLocations(OwnerWalker walk_owners, const auto& visit) {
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

// Keeps the first `max_count` locations, by server and object, as a heap.
void AddListedLocation(const Location& location, uint64_t owner_count, size_t max_count,
                       SharedLocations& shared) {
  ++shared.count;
  shared.listed.push_back({location, owner_count});
  std::ranges::push_heap(shared.listed, {}, GetListedSortKey);
  if (shared.listed.size() <= max_count) return;
  std::ranges::pop_heap(shared.listed, {}, GetListedSortKey);
  shared.listed.pop_back();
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

Result<OwnerCounts> CountOwners(OwnerWalker walk_owners, const SharingLimits& limits,
                                LocationCounter& counter) {
  using enum LocationCounter::Holder;
  RIDGEWAY_RETURN_IF_ERROR(
      VisitLocations(walk_owners, [&](const Location& location, bool is_marked, auto...) {
        return counter.AddLocation(location, is_marked ? kMarkedFile : kUnmarkedFile);
      }));
  OwnerCounts result;
  const auto add_location = [&](const Location& location, const LocationCounter::Counts& counts) {
    if (counts.file_count > 0 && counts.entry_count > 0)
      AddListedLocation(location, counts.file_count, limits.listed_location_count, result.queued);
    if (counts.file_count < 2 || counts.marked_count == counts.file_count) return;
    AddListedLocation(location, counts.file_count, limits.listed_location_count, result.shared);
    if (counts.marked_count > 0) result.shared.partly_marked.push_back(location);
  };
  RIDGEWAY_RETURN_IF_ERROR(counter.VisitRepeatedLocations(add_location));
  std::ranges::sort(result.shared.listed, {}, GetListedSortKey);
  std::ranges::sort(result.queued.listed, {}, GetListedSortKey);
  std::ranges::sort(result.shared.partly_marked, {}, GetSortKey);
  return result;
}

Status AddOwnerPaths(OwnerWalker walk_owners, const SharingLimits& limits,
                     SharedLocations& shared) {
  if (shared.empty()) return {};
  size_t additional_path_count = 0;
  const auto add_path = [&](const Location& location, bool /*is_marked*/,
                            std::string_view directory, std::string_view name) {
    const auto found =
        std::ranges::lower_bound(shared.listed, GetSortKey(location), {}, GetListedSortKey);
    if (found != shared.listed.end() && found->location == location &&
        (found->paths.size() < 2 || ++additional_path_count <= limits.additional_path_count)) {
      found->paths.push_back(JoinPath(directory, name));
    }
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(VisitLocations(walk_owners, add_path));
  for (SharedLocation& item : shared.listed) std::ranges::sort(item.paths);
  return {};
}

Result<SharedLocations> FindSharedLocations(OwnerWalker walk_owners, const SharingLimits& limits) {
  LocationCounter counter(limits.run_length);
  RIDGEWAY_ASSIGN_OR_RETURN(counts, CountOwners(walk_owners, limits, counter));
  RIDGEWAY_RETURN_IF_ERROR(AddOwnerPaths(walk_owners, limits, counts.shared));
  return std::move(counts.shared);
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
