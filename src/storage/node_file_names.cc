#include "storage/node_file_names.h"

#include <charconv>
#include <string>

#include "storage/atomic_file.h"
#include "storage/log/format.h"

namespace ridgeway {

bool IsNodeFileName(std::string_view name) {
  if (name == kMapLogFileName) return true;
  for (const std::string atomic_name :
       {kIdentityFileName, kClusterMapFileName, kMapConflictsFileName, kIssueTimeFileName,
        wal::kManifestName}) {
    if (name == atomic_name || name == atomic_name + kSecondCopySuffix) return true;
  }
  if (!name.starts_with(kSnapshotFilePrefix)) return wal::ParseSegmentName(name).has_value();
  const std::string_view number = name.substr(kSnapshotFilePrefix.size());
  GroupId group = 0;
  std::from_chars(number.data(), number.data() + number.size(), group);
  return group <= kMaxShard && number == std::to_string(group);
}

}  // namespace ridgeway
