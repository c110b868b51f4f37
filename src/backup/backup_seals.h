#pragma once

#include <string>
#include <vector>

#include "admin/session.h"
#include "transfer/record_source.h"

namespace ridgeway {

// Seals the directories at `paths`, and migrates those whose shard has no room for another seal. A
// seal says that its tree is final, and would stop the restore of a missing entry. So without
// `is_complete`, this only warns.
Status RestoreSeals(Session& session, const std::vector<std::string>& paths, bool is_complete);

// A seal also says that its tree is that of the backup. So this removes from `paths` each directory
// that has more entries than `source` has for it, and warns unless it is sealed already.
Status OmitExtendedTrees(Session& session, RecordSource& source, std::vector<std::string>& paths);

}  // namespace ridgeway
