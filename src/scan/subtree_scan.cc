#include "scan/subtree_scan.h"

#include <algorithm>

#include "admin/cut/keep_alive.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/blocking_driver.h"
#include "client/scans/tree_scan.h"

namespace ridgeway {
namespace {

bool IsMissing(const Status& status) {
  return status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kNotDirectory;
}

Result<bool> HasTreeInTrash(Client& client, std::string_view path) {
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client.ListTrash());
  return std::ranges::any_of(trees, [&](const TrashedTree& tree) {
    return HasPathPrefix(path, tree.path) || HasPathPrefix(tree.path, path);
  });
}

bool NeedsOnlyTotals(const pb::ScanFilter& filter) {
  return filter.has_sum_depth() && filter.sum_depth() == 0;
}

// Returns nothing if the tree at the canonical `path` needs several pages.
Result<std::optional<SmallTree>> ReadRootPage(Client& client, const std::string& path,
                                              const Entry& root, const pb::ScanFilter& filter) {
  if (!root.is_directory()) {
    SmallTree tree;
    tree.entries.push_back({path, root});
    return std::optional(std::move(tree));
  }
  const WalkFilter walk_filter = NeedsOnlyTotals(filter) ? WalkFilter::kTotalsOnly
                                 : filter.has_server()   ? WalkFilter::kFilesOnServer
                                                         : WalkFilter::kAllEntries;
  return client.driver().Await<Result<std::optional<SmallTree>>>(
      [&](AsyncClient& async_client, const auto& done) {
        ReadSmallTree(async_client.core(), path, walk_filter, filter.server(), done);
      });
}

// Returns nothing if the scan needs a cut. A tree can enter or leave the trash during the read, so
// the trash is listed before and after it.
Result<std::optional<SmallTree>> TryReadSmallTree(Client& client, const std::string& path,
                                                  const Result<Entry>& root,
                                                  const pb::ScanFilter& filter) {
  const auto needs_trash = [&] {
    return filter.has_server() ? HasTreeInTrash(client, path) : Result(false);
  };
  RIDGEWAY_ASSIGN_OR_RETURN(had_trash, needs_trash());
  if (had_trash) return std::optional<SmallTree>();
  RIDGEWAY_RETURN_IF_ERROR(root.status());
  RIDGEWAY_ASSIGN_OR_RETURN(tree, ReadRootPage(client, path, *root, filter));
  RIDGEWAY_ASSIGN_OR_RETURN(has_trash, tree ? needs_trash() : Result(false));
  return has_trash ? std::nullopt : std::move(tree);
}

// Returns false if the cut has no entry at `path`.
Result<bool> ScanCut(Session& session, const std::string& path, const pb::ScanFilter& filter,
                     const SubtreeVisitor& visitor) {
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::BeginSubtree(session, path, filter.has_server()));
  CutWalker walker(*cut, filter);
  walker.StartSubtree(/*includes_trash=*/filter.has_server());
  bool has_root = IsRootPath(path) || cut->pinned().shards.entry_shard() != 0;
  const auto visit_entry = [&](std::string_view directory, std::string_view name,
                               const Entry& entry) {
    has_root = true;
    visitor.visit_entry(directory, name, entry);
    return Status();
  };
  const auto visit_root = [&](std::string_view directory, std::string_view name,
                              const Entry& entry) {
    has_root = true;
    return entry.is_directory() ? Status() : visit_entry(directory, name, entry);
  };
  const auto visit_totals = [&](std::string_view directory, const WalkTotals& totals) {
    has_root = true;
    visitor.visit_totals(directory, totals);
  };
  RIDGEWAY_RETURN_IF_ERROR(RunWithKeepAlive(*cut, [&](std::mutex& cut_mutex) -> Status {
    while (true) {
      if (has_root) RIDGEWAY_RETURN_IF_ERROR(visitor.finish_page());
      const std::lock_guard lock(cut_mutex);
      RIDGEWAY_ASSIGN_OR_RETURN(page, walker.ReadPage());
      if (!page) return Status();
      RIDGEWAY_RETURN_IF_ERROR(walker.VisitPage(*page, {visit_entry, visit_root, visit_totals}));
    }
  }));
  return has_root;
}

}  // namespace

Status ScanSubtree(Session& session, const std::string& path, const pb::ScanFilter& filter,
                   const SubtreeVisitor& visitor) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(canonical_path, NormalizePath(path));
  const Result<Entry> root = client->Lookup(path);
  if (!IsMissing(root.status())) RIDGEWAY_RETURN_IF_ERROR(root.status());
  if (root.ok()) RIDGEWAY_RETURN_IF_ERROR(visitor.finish_page());
  RIDGEWAY_ASSIGN_OR_RETURN(tree, TryReadSmallTree(*client, canonical_path, root, filter));
  if (!tree) {
    RIDGEWAY_ASSIGN_OR_RETURN(has_root, ScanCut(session, canonical_path, filter, visitor));
    if (has_root) return Status();
    RIDGEWAY_RETURN_IF_ERROR(root.status());
    return Status(ErrorCode::kNotFound,
                  fmt::format("{} was renamed or removed before the scan began", QuoteText(path)));
  }
  for (const auto& [entry_path, entry] : tree->entries)
    visitor.visit_entry(GetParentPath(entry_path), GetBaseName(entry_path), entry);
  if (NeedsOnlyTotals(filter) && root->is_directory()) {
    const DiskUsage& usage = tree->usage;
    visitor.visit_totals(canonical_path,
                         {usage.file_count, usage.directory_count, usage.exact_size_bytes});
  }
  return visitor.finish_page();
}

}  // namespace ridgeway
