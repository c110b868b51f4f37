#pragma once

#include "protocol/audit.pb.h"
#include "storage/entry_tree.h"

namespace ridgeway {

// Returns one page for CutRequest.shared_files. It also covers the entries of `tree` that no path
// reaches, such as those of a purged tree that is not erased yet.
pb::CutReply ScanSharedFiles(const pb::SharedFileScan& scan, const EntryTree& tree);

}  // namespace ridgeway
