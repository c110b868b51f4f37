#pragma once

#include <string>
#include <vector>

#include "admin/session.h"

namespace ridgeway {

// Seals the directories at `paths`, and migrates those whose shard has no room for another seal. A
// seal says that its tree is final, and would stop the restore of a missing entry. So without
// `is_complete`, this only warns.
Status RestoreSeals(Session& session, const std::vector<std::string>& paths, bool is_complete);

}  // namespace ridgeway
