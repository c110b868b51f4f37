#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "admin/cut/cluster_cut.h"
#include "client/scans/scan_frontier.h"
#include "protocol/scan_selector.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Receives the child `name` of the directory with the absolute path `directory`. An error ends the
// walk.
using CutVisitor = absl::FunctionRef<Status(std::string_view directory, std::string_view name,
                                            const Entry& entry)>;

// The children of `directory` whose hashes are in `hashes`, and their descendants, except for
// those that other pages have.
struct CutPage {
  std::string directory;
  HashRange hashes;
  std::string items;         // See protocol/page.h.
  bool is_filtered = false;  // A node of release 0.2.0 returns all entries.
};

// Reads the pages of a cut's subtree: from all shards in parallel, from followers where it can, and
// from another replica if one fails. The page with a directory's entry precedes those with its
// children.
class CutWalker {
 public:
  struct PageVisitor {
    CutVisitor visit_entry;  // May also get entries that the filter omits.
    // Gets the entry of the subtree's root, and those in the trash that had its path.
    CutVisitor visit_root = kIgnoreEntry;
    // See pb::ScanFilter::sum_depth.
    absl::FunctionRef<void(std::string_view directory, const WalkTotals&)> visit_totals =
        kIgnoreTotals;
  };

  // `cut` must outlive the walker.
  CutWalker(ClusterCut& cut, pb::ScanFilter filter);

  // Starts each partition when the walk reaches its directory's entry, which shows that it is
  // reachable. ReadPage fails with corruption if the partitions do not form one tree.
  void StartSubtree(bool includes_trash);

  // After StartSubtree, for a cut with an entry shard. Returns the id of the directory that the cut
  // has at the subtree's path, or 0 if a node of release 0.3.0 does not report it.
  Result<EntryId> ReadRootId();

  // Instead of StartSubtree. Reads only the subtree's part of the trash, from a cut of all shards.
  void StartTrash();

  // Instead of StartSubtree. Reads the partition `route`, which has its prefix, and enters no
  // directory of `boundary_ids`, which must outlive the walker.
  void StartPartition(const pb::Route& route, const absl::flat_hash_set<EntryId>& boundary_ids);

  // Those that the pages have led to so far.
  const std::vector<EntryId>& reached_boundary_ids() const { return reached_boundary_ids_; }

  // Returns nothing once all that was started is read.
  Result<std::optional<CutPage>> ReadPage();

  Status VisitPage(const CutPage& page, const PageVisitor& visitor) const;
  Status VisitRemainingPages(const PageVisitor& visitor);

 private:
  static constexpr auto kIgnoreEntry = [](std::string_view, std::string_view, const Entry&) {
    return Status();
  };
  static constexpr auto kIgnoreTotals = [](std::string_view, const WalkTotals&) {};

  struct ShardWalk {
    ClusterCut::Shard* shard = nullptr;
    ScanFrontier frontier;
    size_t request_count = 0;
    size_t next_replica_index = 0;
    bool is_scheduled = false;
  };

  // Returns the id of the subtree's root if that is a boundary, and otherwise 0.
  EntryId IndexPartitions();
  void StartTrashRoots();
  void StartFragments(EntryId directory_id, const std::string& path);
  void PushRange(ShardWalk& walk, ScanRange range);
  void ScheduleShard(ShardWalk& walk);
  static ClusterCut::Replica* ChooseReplica(ShardWalk& walk);
  void RequestPages();
  Status WaitForPage();
  void AddPage(ShardWalk& walk, const ScanRange& range, pb::CutReply reply);
  void FollowContinuation(ShardWalk& walk, const ScanRange& range, ScanRange rest);

  ClusterCut& cut_;
  const pb::ScanFilter filter_;
  const ScanSelector selector_;
  std::map<ShardId, ShardWalk> shards_;
  std::deque<ShardWalk*> scheduled_shards_;  // Each has a range, and room for a request.
  std::map<EntryId, std::vector<const pb::Route*>> unstarted_partitions_;
  EntryId root_id_ = 0;
  bool expects_all_partitions_ = false;
  const absl::flat_hash_set<EntryId>* boundary_ids_ = nullptr;
  std::vector<EntryId> reached_boundary_ids_;
  std::deque<CutPage> pages_;
  size_t request_count_ = 0;
  Status error_;
  CallbackGuard guard_;
};

// Visits the entries of `cut`, those in the trash too, and each directory before its children. It
// may skip those that `filter` omits.
Status WalkCut(ClusterCut& cut, CutVisitor visit, pb::ScanFilter filter = {});

// The same for a cut that skips shards. If one of those has the entry of a directory that leads to
// a partition of the cut, it visits a directory without attributes instead. Returns the directories
// of which it has missed entries.
Result<std::set<std::string>> WalkPartialCut(ClusterCut& cut, CutVisitor visit);

}  // namespace ridgeway
