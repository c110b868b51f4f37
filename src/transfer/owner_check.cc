#include "transfer/owner_check.h"

#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway {
namespace {

constexpr size_t kLookupBatchSize = 4096;

Status CheckFiles(Client& client, const std::vector<std::string>& paths,
                  LocationFinder find_location, std::string_view danger) {
  const std::vector<Result<Entry>> files = client.LookupMany(paths);
  for (size_t index = 0; index < paths.size(); ++index) {
    if (files[index].code() == ErrorCode::kNotFound ||
        files[index].code() == ErrorCode::kNotDirectory) {
      continue;
    }
    RIDGEWAY_RETURN_IF_ERROR(files[index].status());
    const std::optional<Location> location = find_location(files[index]->locations);
    if (!location) continue;
    return Status(ErrorCode::kExists,
                  fmt::format("{} has the location {}:{}, {}", QuoteText(paths[index]),
                              location->server, location->object, danger));
  }
  return {};
}

}  // namespace

Status CheckNoImportedFileHasLocation(Session& session, const ImportSource& source,
                                      LocationFinder find_location, std::string_view danger) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.OpenLongPathClient());
  RIDGEWAY_ASSIGN_OR_RETURN(records, source.Reopen());
  std::vector<std::string> paths;
  while (true) {
    const Result<std::optional<EntryRecord>> record = records->ReadRecord();
    if (!record.ok()) continue;  // The import has reported it.
    if (!*record) return CheckFiles(*client, paths, find_location, danger);
    if (find_location((*record)->locations)) paths.push_back((*record)->path);
    if (paths.size() < kLookupBatchSize) continue;
    RIDGEWAY_RETURN_IF_ERROR(CheckFiles(*client, std::exchange(paths, {}), find_location, danger));
  }
}

}  // namespace ridgeway
