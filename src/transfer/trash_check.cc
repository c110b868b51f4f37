#include "transfer/trash_check.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "admin/cut/cut_walker.h"
#include "admin/garbage/location_digests.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "transfer/owner_check.h"

namespace ridgeway {
namespace {

// `trees` omits a trashed ancestor of `prefix`, since the credential cannot read that.
bool MayHaveTrashedFile(std::string_view prefix, std::span<const TrashedTree> trees) {
  const auto overlaps_prefix = [&](std::string_view path) {
    return HasPathPrefix(path, prefix) || HasPathPrefix(prefix, path);
  };
  return std::ranges::any_of(trees, overlaps_prefix, &TrashedTree::path) ||
         !IsRootPath(GetParentPath(prefix));
}

// Gets the path of a trashed file, and its locations that the input has. An error ends the search.
using MatchVisitor = absl::FunctionRef<Status(std::string_view, std::span<const Location>)>;

Status SearchSubtree(Session& session, const std::string& prefix, const pb::ScanFilter& filter,
                     const InputIndex& input, MatchVisitor visit) {
  const auto check_file = [&](std::string_view directory, std::string_view name,
                              const Entry& file) {
    const std::vector<Location> locations = input.FindLocations(file.locations);
    if (locations.empty() || file.is_shared()) return Status();
    const std::string path = JoinPath(directory, name);
    return input.UpdatesTrashedFile(path) ? Status() : visit(path, locations);
  };
  RIDGEWAY_ASSIGN_OR_RETURN(cut,
                            ClusterCut::BeginSubtree(session, prefix, /*includes_trash=*/true));
  CutWalker walker(*cut, filter);
  walker.StartTrash();
  return walker.VisitRemainingPages({check_file, check_file});
}

// A tree that leaves the trash meanwhile is live again, or has its locations in the queue.
Status SearchTrash(Session& session, const InputIndex& input, bool is_restricted,
                   MatchVisitor visit) {
  RIDGEWAY_ASSIGN_OR_RETURN(queues, PollGarbageQueues(session, is_restricted));
  if (!GetNewestSettings(queues).enabled()) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  const Result<std::vector<TrashedTree>> trees = client->ListTrash();
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("the import needs every shard to search the trash", trees.status()));
  std::vector<std::string> prefixes = {"/"};
  if (is_restricted) {
    RIDGEWAY_ASSIGN_OR_RETURN(grants, LoadGrants(session));
    prefixes.clear();
    std::ranges::transform(grants, std::back_inserter(prefixes), &Grant::prefix);
  }
  std::erase_if(prefixes,
                [&](const std::string& prefix) { return !MayHaveTrashedFile(prefix, *trees); });
  if (prefixes.empty()) return {};
  pb::ScanFilter filter;
  filter.set_omits_directories(true);
  if (!is_restricted || input.locations().size() <= kMaxRestrictedFilterLocationCount)
    filter.set_location_filter(input.MakeLocationFilter());
  for (const std::string& prefix : prefixes)
    RIDGEWAY_RETURN_IF_ERROR(SearchSubtree(session, prefix, filter, input, visit));
  return {};
}

}  // namespace

Status CheckTrashHasNoLocation(Session& session, LocationStates& states, bool is_restricted) {
  const auto refuse = [&](std::string_view path, std::span<const Location> locations) {
    const auto location = std::ranges::find_if(locations, [&](const Location& item) {
      return states.AddHazard(item, LocationHazard::kTrashed);
    });
    if (location == locations.end()) return Status();
    return Status(
        ErrorCode::kExists,
        fmt::format("the input has the location {}:{} of {} in the trash, whose purge frees its "
                    "data; nothing was imported; run 'ridgeway trash restore {}' first",
                    location->server, location->object, QuoteText(GetOriginalPath(path)),
                    FormatTrashId(ParseTrashPath(path).value_or(TrashPath()).id)));
  };
  return SearchTrash(session, states.input(), is_restricted, refuse);
}

// A file that was trashed after its import matches too, but its path is free.
Status CheckNoImportedFileHasTrashedLocation(Session& session, const InputIndex& input,
                                             const ImportSource& source, bool is_restricted) {
  absl::flat_hash_set<std::pair<uint32_t, uint64_t>> trashed;
  const auto add_locations = [&](std::string_view, std::span<const Location> locations) {
    for (const Location& location : locations) trashed.emplace(location.server, location.object);
    return Status();
  };
  RIDGEWAY_RETURN_IF_ERROR(SearchTrash(session, input, is_restricted, add_locations));
  if (trashed.empty()) return {};
  const auto find_location = [&](std::span<const Location> locations) -> std::optional<Location> {
    for (const Location& location : locations) {
      if (trashed.contains({location.server, location.object})) return location;
    }
    return std::nullopt;
  };
  return CheckNoImportedFileHasLocation(
      session, source, find_location,
      "whose former file was moved to the trash during the import, so the purge of that tree frees "
      "its data; remove the imported files that the tree has too, or mark both copies with "
      "'ridgeway update --shared'");
}

}  // namespace ridgeway
