#include "scan/subtree_scan.h"

#include <algorithm>
#include <csignal>

#include "admin/cut/keep_alive.h"
#include "admin/environment.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/blocking_driver.h"
#include "client/scans/tree_scan.h"
#include "scan/page_spool.h"

namespace ridgeway {
namespace {

// Blocks SIGPIPE on this thread. A command whose reader has exited then releases its cut first, and
// gets the signal from the destructor.
class BrokenPipeDeferral {
 public:
  BrokenPipeDeferral() {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &signals, &previous_signals_);
  }
  BrokenPipeDeferral(const BrokenPipeDeferral&) = delete;
  BrokenPipeDeferral& operator=(const BrokenPipeDeferral&) = delete;
  ~BrokenPipeDeferral() { pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr); }

 private:
  sigset_t previous_signals_;
};

bool IsMissing(const Status& status) {
  return status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kNotDirectory;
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
  const WalkFilter walk_filter =
      NeedsOnlyTotals(filter) ? WalkFilter::kTotalsOnly : WalkFilter::kAllEntries;
  return client.driver().Await<Result<std::optional<SmallTree>>>(
      [&](AsyncClient& async_client, const auto& done) {
        ReadSmallTree(async_client.core(), path, walk_filter, filter.server(), done);
      });
}

// A read of a tree does not return the entry of its root. Lookups before and after it stand in,
// unless the read has found another directory. `read_root_id` is 0 if that is unknown.
Result<bool> IsRootUnchanged(Client& client, const std::string& path, const Result<Entry>& root,
                             EntryId read_root_id) {
  if (root.ok() && read_root_id != 0 && read_root_id != root->id) return false;
  const Result<Entry> current = client.Lookup(path);
  if (IsMissing(current.status())) return false;
  RIDGEWAY_RETURN_IF_ERROR(current.status());
  return root.ok() && *current == *root;
}

// Returns nothing if the scan needs a cut. Only a cut shows a tree and the trash at one moment.
Result<std::optional<SmallTree>> TryReadSmallTree(Client& client, const std::string& path,
                                                  const Result<Entry>& root,
                                                  const pb::ScanFilter& filter, bool visits_root) {
  if (filter.has_server()) return std::optional<SmallTree>();
  RIDGEWAY_RETURN_IF_ERROR(root.status());
  RIDGEWAY_ASSIGN_OR_RETURN(tree, ReadRootPage(client, path, *root, filter));
  if (!tree || !visits_root || !root->is_directory()) return std::move(tree);
  RIDGEWAY_ASSIGN_OR_RETURN(is_unchanged, IsRootUnchanged(client, path, root, tree->root_id));
  if (!is_unchanged) return std::optional<SmallTree>();
  tree->entries.insert(tree->entries.begin(), {path, *root});
  return std::move(tree);
}

struct CutScan {
  std::unique_ptr<ClusterCut> cut;
  std::unique_ptr<CutWalker> walker;
};

Result<CutScan> BeginCutScan(Session& session, const std::string& path,
                             const pb::ScanFilter& filter, bool includes_trash) {
  RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::BeginSubtree(session, path, includes_trash));
  auto walker = std::make_unique<CutWalker>(*cut, filter);
  walker->StartSubtree(/*includes_trash=*/filter.has_server());
  return CutScan{std::move(cut), std::move(walker)};
}

// Visits the root directory, unless the cut has all shards and thus its entry.
Result<CutScan> BeginCutWithRoot(Session& session, const std::string& path,
                                 const pb::ScanFilter& filter, const SubtreeVisitor& visitor) {
  constexpr int kMaxAttemptCount = 20;
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    const Result<Entry> root = client->Lookup(path);
    RIDGEWAY_ASSIGN_OR_RETURN(scan, BeginCutScan(session, path, filter, /*includes_trash=*/false));
    if (scan.cut->pinned().shards.entry_shard() == 0) return std::move(scan);
    RIDGEWAY_ASSIGN_OR_RETURN(root_id, scan.walker->ReadRootId());
    RIDGEWAY_ASSIGN_OR_RETURN(is_unchanged, IsRootUnchanged(*client, path, root, root_id));
    if (!is_unchanged) continue;
    visitor.visit_entry(GetParentPath(path), GetBaseName(path), *root);
    return std::move(scan);
  }
  return Status(ErrorCode::kUnavailable,
                fmt::format("{} was replaced or updated during each of {} attempts to scan it",
                            QuoteText(path), kMaxAttemptCount));
}

// A replica loses its cuts when it restarts, and a rolling restart waits before the last one. So a
// scan that depends on that replica no longer waits for the reader of its output.
void SpoolPagesOfLastReplica(ClusterCut& cut, CutWalker& walker, PageSpool& spool) {
  constexpr Duration kMaxOutputPause = 2s;
  const TimePoint deadline = GetEnvironment().Now() + kMaxOutputPause;
  while (cut.DependsOnOneReplica() && GetEnvironment().Now() < deadline && spool.HasSpace()) {
    Result<std::optional<CutPage>> page = walker.ReadPage();
    if (!page.ok()) return;  // The next call repeats the error.
    std::optional<CutPage>& next_page = *page;
    if (!next_page) return cut.Release();
    spool.PushPage(*std::move(next_page));
  }
}

Result<std::optional<CutPage>> ReadNextPage(CutWalker& walker, PageSpool& spool) {
  RIDGEWAY_ASSIGN_OR_RETURN(page, spool.PopPage());
  if (page) return std::move(page);
  return walker.ReadPage();
}

// Returns false if the cut has no entry at `path`.
Result<bool> ScanCut(Session& session, const std::string& path, const pb::ScanFilter& filter,
                     const SubtreeVisitor& visitor, bool visits_root) {
  const BrokenPipeDeferral broken_pipe_deferral;
  RIDGEWAY_ASSIGN_OR_RETURN(scan, visits_root
                                      ? BeginCutWithRoot(session, path, filter, visitor)
                                      : BeginCutScan(session, path, filter, filter.has_server()));
  ClusterCut* const cut = scan.cut.get();
  CutWalker& walker = *scan.walker;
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
    return entry.is_directory() && !visits_root ? Status() : visit_entry(directory, name, entry);
  };
  const auto visit_totals = [&](std::string_view directory, const WalkTotals& totals) {
    has_root = true;
    visitor.visit_totals(directory, totals);
  };
  PageSpool spool;
  const auto visit_pages = [&](std::mutex& cut_mutex) -> Status {
    while (true) {
      if (has_root) RIDGEWAY_RETURN_IF_ERROR(visitor.finish_page());
      const std::lock_guard lock(cut_mutex);
      RIDGEWAY_ASSIGN_OR_RETURN(page, ReadNextPage(walker, spool));
      if (!page) return Status();
      RIDGEWAY_RETURN_IF_ERROR(walker.VisitPage(*page, {visit_entry, visit_root, visit_totals}));
    }
  };
  RIDGEWAY_RETURN_IF_ERROR(
      RunWithKeepAlive(*cut, visit_pages, [&] { SpoolPagesOfLastReplica(*cut, walker, spool); }));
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
  const bool visits_root = visitor.includes_root_directory && !IsRootPath(canonical_path);
  RIDGEWAY_ASSIGN_OR_RETURN(tree,
                            TryReadSmallTree(*client, canonical_path, root, filter, visits_root));
  if (!tree) {
    RIDGEWAY_ASSIGN_OR_RETURN(has_root,
                              ScanCut(session, canonical_path, filter, visitor, visits_root));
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
