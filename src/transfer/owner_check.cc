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

Status VisitFiles(Client& client, const std::vector<std::string>& paths,
                  ImportedFileVisitor visit) {
  const std::vector<Result<Entry>> files = client.LookupMany(paths);
  for (size_t index = 0; index < paths.size(); ++index) {
    if (files[index].code() == ErrorCode::kNotFound ||
        files[index].code() == ErrorCode::kNotDirectory) {
      continue;
    }
    RIDGEWAY_RETURN_IF_ERROR(files[index].status());
    RIDGEWAY_RETURN_IF_ERROR(visit(paths[index], *files[index]));
  }
  return {};
}

}  // namespace

Status VisitImportedFiles(Client& client, const ImportSource& source, LocationFinder find_location,
                          ImportedFileVisitor visit) {
  RIDGEWAY_ASSIGN_OR_RETURN(records, source.Reopen());
  std::vector<std::string> paths;
  while (true) {
    const Result<std::optional<EntryRecord>> record = records->ReadRecord();
    if (!record.ok()) continue;  // The import has reported it.
    if (!*record) return VisitFiles(client, paths, visit);
    if (find_location((*record)->locations)) paths.push_back((*record)->path);
    if (paths.size() < kLookupBatchSize) continue;
    RIDGEWAY_RETURN_IF_ERROR(VisitFiles(client, std::exchange(paths, {}), visit));
  }
}

Status CheckNoImportedFileHasLocation(Session& session, const ImportSource& source,
                                      LocationFinder find_location, std::string_view danger) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.OpenLongPathClient());
  const auto check_file = [&](const std::string& path, const Entry& file) {
    const std::optional<Location> location = find_location(file.locations);
    if (!location) return Status();
    return Status(ErrorCode::kExists, fmt::format("{} has the location {}:{}, {}", QuoteText(path),
                                                  location->server, location->object, danger));
  };
  return VisitImportedFiles(*client, source, find_location, check_file);
}

}  // namespace ridgeway
