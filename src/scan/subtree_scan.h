#pragma once

#include "admin/cut/cut_walker.h"
#include "admin/session.h"

namespace ridgeway {

struct SubtreeVisitor {
  // Gets each descendant after its parent, or else the root if that is a file. It may also get
  // entries that the filter omits.
  absl::FunctionRef<void(std::string_view directory, std::string_view name, const Entry&)>
      visit_entry;
  // See pb::ScanFilter::sum_depth. `directory` may be deeper.
  absl::FunctionRef<void(std::string_view directory, const WalkTotals&)> visit_totals;
  // Runs after each page, from the one in which the root is found. It may block for any time.
  absl::FunctionRef<Status()> finish_page;
  // `visit_entry` first gets the root even if that is a directory, except for /. Needs no filter.
  bool includes_root_directory = false;
};

// Visits the tree at `path` as it was at one moment. A tree that fits into one page takes one read,
// and any other a cut. With a server in `filter`, always takes a cut, and also visits what the
// trash has of the tree, since its data is needed as long as it can be restored.
Status ScanSubtree(Session& session, const std::string& path, const pb::ScanFilter& filter,
                   const SubtreeVisitor& visitor);

}  // namespace ridgeway
