#include "cli/backup/restored_locations.h"

#include <algorithm>

#include "base/errors.h"
#include "base/trash_path.h"
#include "cli/cut/cut_walker.h"

namespace ridgeway {
namespace {

Status MakeOwnerError(const Location& location, std::string_view path) {
  const std::optional<TrashPath> trashed = ParseTrashPath(path);
  const std::string owner =
      trashed ? fmt::format("{} in the trash (see 'ridgeway trash restore {}')",
                            QuoteText(trashed->original_path), FormatTrashId(trashed->id))
              : QuoteText(path);
  return Status(ErrorCode::kExists,
                fmt::format("the backup's location {}:{} belongs to {}; with a second owner, the "
                            "garbage queue would free it while a file still has it",
                            location.server, location.object, owner));
}

}  // namespace

RestoredLocations::Owner RestoredLocations::MakeOwner(const Location& location,
                                                      std::string_view path) {
  return {location.object, location.server,
          static_cast<uint32_t>(std::hash<std::string_view>()(path))};
}

void RestoredLocations::AddFile(const EntryRecord& record) {
  for (const Location& location : record.locations) {
    owners_.push_back(MakeOwner(location, record.path));
  }
}

void RestoredLocations::Sort() { std::ranges::sort(owners_); }

bool RestoredLocations::Contains(const Location& location) const {
  const auto found = std::ranges::lower_bound(owners_, Owner{location.object, location.server});
  return found != owners_.end() && found->object == location.object &&
         found->server == location.server;
}

Status RestoredLocations::CheckNoOtherOwner(Session& session) const {
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
  return WalkCut(*cut, [&](std::string_view directory, std::string_view name, const Entry& entry) {
    for (const Location& location : entry.locations) {
      if (!Contains(location)) continue;
      const std::string path = JoinPath(directory, name);
      if (!std::ranges::binary_search(owners_, MakeOwner(location, path))) {
        return MakeOwnerError(location, path);
      }
    }
    return Status();
  });
}

}  // namespace ridgeway
