#include "admin/cut/cut_walker.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/cut/partial_layout.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "base/trash_path.h"

namespace ridgeway {
namespace {

// Hides the round trip to each of two followers.
constexpr size_t kMaxRequestCountPerShard = 4;
// Those that are requested or unread, at 256 KiB each.
constexpr size_t kMaxPageCount = 256;

using Relation = ScanSelector::Relation;

Status MakeDamageError(std::string_view path, std::string_view problem) {
  return Status(ErrorCode::kCorruption,
                fmt::format("{} {}; run 'ridgeway admin check'", QuoteText(path), problem));
}

ScanRange GetPartitionRange(const pb::Route& route, const std::string& path) {
  return {.path = path,
          .directory_id = route.directory_id(),
          .hash = route.first_hash(),
          .last_hash = route.last_hash()};
}

// A visit removes a directory from PartialLayout::ancestor_paths.
Status VisitMissingAncestors(std::string_view prefix, PartialLayout& layout, CutVisitor visit) {
  std::vector<std::string_view> missing_paths;
  for (std::string_view path = prefix; layout.ancestor_paths.erase(std::string(path)) > 0;
       path = GetParentPath(path)) {
    missing_paths.push_back(path);
    layout.incomplete_paths.emplace(GetParentPath(path));
  }
  for (auto path = missing_paths.rbegin(); path != missing_paths.rend(); ++path) {
    RIDGEWAY_RETURN_IF_ERROR(
        visit(GetParentPath(*path), GetBaseName(*path), {.type = EntryType::kDirectory}));
  }
  return Status();
}

}  // namespace

CutWalker::CutWalker(ClusterCut& cut, pb::ScanFilter filter)
    : cut_(cut), filter_(std::move(filter)), selector_(cut.pinned().subtree_path, filter_) {
  for (ClusterCut::Shard& shard : cut.shards()) shards_[shard.id].shard = &shard;
}

EntryId CutWalker::IndexPartitions() {
  EntryId root_id = 0;
  for (const ClusterCut::Shard& shard : cut_.shards()) {
    for (const pb::Route& route : shard.partitions) {
      unstarted_partitions_[route.directory_id()].push_back(&route);
      if (route.prefix() == cut_.pinned().subtree_path) root_id = route.directory_id();
    }
  }
  return root_id;
}

void CutWalker::StartSubtree(bool includes_trash) {
  const std::string& root_path = cut_.pinned().subtree_path;
  root_id_ = IndexPartitions();
  if (const ShardId entry_shard = cut_.pinned().shards.entry_shard(); entry_shard != 0) {
    return root_id_ != 0 ? StartFragments(root_id_, root_path)
                         : PushRange(shards_.at(entry_shard), {.path = root_path});
  }
  expects_all_partitions_ = includes_trash && IsRootPath(root_path);
  if (!IsTrashPath(root_path)) StartFragments(kRootId, "/");
  if (includes_trash || IsTrashPath(root_path)) StartTrashRoots();
}

Result<EntryId> CutWalker::ReadRootId() {
  if (root_id_ == 0) RIDGEWAY_RETURN_IF_ERROR(WaitForPage());
  return root_id_;
}

void CutWalker::StartTrash() {
  IndexPartitions();
  StartTrashRoots();
}

void CutWalker::StartTrashRoots() {
  for (const auto& [shard, walk] : shards_) {
    const std::string path = FormatTrashRootPath(shard);
    if (unstarted_partitions_.contains(GetTrashRootId(shard)) &&
        selector_.GetScope(path).relation != Relation::kUnrelated) {
      StartFragments(GetTrashRootId(shard), path);
    }
  }
}

void CutWalker::StartPartition(const pb::Route& route,
                               const absl::flat_hash_set<EntryId>& boundary_ids) {
  boundary_ids_ = &boundary_ids;
  PushRange(shards_.at(route.shard()), GetPartitionRange(route, route.prefix()));
}

void CutWalker::StartFragments(EntryId directory_id, const std::string& path) {
  uint64_t hash_count = 0;
  if (const auto fragments = unstarted_partitions_.extract(directory_id)) {
    for (const pb::Route* route : fragments.mapped()) {
      hash_count += uint64_t{route->last_hash()} - route->first_hash() + 1;
      PushRange(shards_.at(route->shard()), GetPartitionRange(*route, path));
    }
  }
  if (hash_count == uint64_t{kMaxNameHash} + 1 || !error_.ok()) return;
  error_ = MakeDamageError(
      path, hash_count == 0 ? "has no partition" : "has a gap or an overlap in its fragments");
}

void CutWalker::PushRange(ShardWalk& walk, ScanRange range) {
  walk.frontier.PushRange(std::move(range));
  ScheduleShard(walk);
}

void CutWalker::ScheduleShard(ShardWalk& walk) {
  if (walk.frontier.IsEmpty() || walk.request_count == kMaxRequestCountPerShard) return;
  if (!std::exchange(walk.is_scheduled, true)) scheduled_shards_.push_back(&walk);
}

// Alternates between the followers. Returns the leader only if they have all failed.
ClusterCut::Replica* CutWalker::ChooseReplica(ShardWalk& walk) {
  std::vector<ClusterCut::Replica>& replicas = walk.shard->replicas;
  const size_t follower_count = replicas.size() - 1;
  for (size_t attempt = 0; attempt < follower_count; ++attempt) {
    ClusterCut::Replica& follower = replicas[walk.next_replica_index++ % follower_count];
    if (follower.failure.ok()) return &follower;
  }
  return replicas.back().failure.ok() ? &replicas.back() : nullptr;
}

void CutWalker::RequestPages() {
  while (error_.ok() && !scheduled_shards_.empty() &&
         request_count_ + pages_.size() < kMaxPageCount) {
    ShardWalk& walk = *scheduled_shards_.front();
    scheduled_shards_.pop_front();
    walk.is_scheduled = false;
    ClusterCut::Replica* replica = ChooseReplica(walk);
    if (replica == nullptr) {
      error_ = ClusterCut::MakeUnreadableError(*walk.shard);
      return;
    }
    const ScanRange range = walk.frontier.PopRange(kMaxRequestCountPerShard - walk.request_count);
    pb::CutRequest request;
    *request.mutable_filter() = filter_;
    AppendRequest({.operation = Operation::kWalk,
                   .path = range.path,
                   .cursor = {range.directory_id, range.hash, range.name, range.last_hash}},
                  *request.mutable_walk());
    ++walk.request_count;
    ++request_count_;
    ScheduleShard(walk);
    auto on_reply = [this, &walk, range](Result<pb::CutReply> reply) {
      --walk.request_count;
      --request_count_;
      reply.ok() ? AddPage(walk, range, *std::move(reply)) : walk.frontier.PushRange(range);
      ScheduleShard(walk);
      RequestPages();
    };
    cut_.SendRequest(*replica, std::move(request), guard_.Wrap(std::move(on_reply)));
  }
}

void CutWalker::AddPage(ShardWalk& walk, const ScanRange& range, pb::CutReply reply) {
  CutPage page{.directory = range.path,
               .hashes = {range.hash, range.last_hash},
               .items = std::move(*reply.mutable_page()),
               .is_filtered = reply.has_continuations()};
  PageItem item;
  for (ByteReader reader(page.is_filtered ? reply.continuations() : page.items); !reader.empty();) {
    if (!DecodePageItem(reader, item)) {
      error_ = MakeDamageError(range.path, "has a malformed page");
      return;
    }
    if (item.kind == PageItem::Kind::kWalkRoot) root_id_ = item.cursor.directory_id;
    if (item.kind != PageItem::Kind::kContinuation) continue;
    if (item.text.empty()) page.hashes.last = item.cursor.hash;
    FollowContinuation(walk, range, GetContinuationRange(range, item));
  }
  pages_.push_back(std::move(page));
}

void CutWalker::FollowContinuation(ShardWalk& walk, const ScanRange& range, ScanRange rest) {
  if (selector_.GetScope(rest.path).relation == Relation::kUnrelated) return;
  const bool is_subdirectory = rest.path.size() > range.path.size();
  if (is_subdirectory && boundary_ids_ != nullptr && boundary_ids_->contains(rest.directory_id)) {
    reached_boundary_ids_.push_back(rest.directory_id);
  } else if (is_subdirectory && unstarted_partitions_.contains(rest.directory_id)) {
    StartFragments(rest.directory_id, rest.path);
  } else {
    PushRange(walk, std::move(rest));
  }
}

Status CutWalker::WaitForPage() {
  RequestPages();
  while (error_.ok() && pages_.empty() && request_count_ > 0) cut_.WaitForReply();
  return error_;
}

Result<std::optional<CutPage>> CutWalker::ReadPage() {
  RIDGEWAY_RETURN_IF_ERROR(WaitForPage());
  if (!pages_.empty()) {
    std::optional<CutPage> page = std::move(pages_.front());
    pages_.pop_front();
    return page;
  }
  if (!expects_all_partitions_ || unstarted_partitions_.empty()) return std::optional<CutPage>();
  return MakeDamageError("/", fmt::format("does not lead to the partition of directory {}",
                                          unstarted_partitions_.begin()->first));
}

Status CutWalker::VisitPage(const CutPage& page, const PageVisitor& visitor) const {
  std::string directory = page.directory;
  ScanSelector::Scope scope = selector_.GetScope(directory);
  PageItem item;
  for (ByteReader reader(page.items); !reader.empty();) {
    if (!DecodePageItem(reader, item))
      return MakeDamageError(page.directory, "has a malformed page");
    if (item.kind == PageItem::Kind::kDirectory) {
      directory = JoinPath(page.directory, item.text);
      scope = selector_.GetScope(directory);
    } else if (item.kind == PageItem::Kind::kTotals && page.is_filtered) {
      visitor.visit_totals(directory, item.totals);
    } else if (item.kind == PageItem::Kind::kEntry && scope.relation == Relation::kInside) {
      RIDGEWAY_RETURN_IF_ERROR(visitor.visit_entry(directory, item.text, item.entry));
    } else if (item.kind == PageItem::Kind::kEntry &&
               selector_.IsSelected(scope, item.text, item.entry)) {
      RIDGEWAY_RETURN_IF_ERROR(visitor.visit_root(directory, item.text, item.entry));
    }
  }
  return Status();
}

Status CutWalker::VisitRemainingPages(const PageVisitor& visitor) {
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, ReadPage());
    if (!page) return Status();
    RIDGEWAY_RETURN_IF_ERROR(VisitPage(*page, visitor));
  }
}

Status WalkCut(ClusterCut& cut, CutVisitor visit, pb::ScanFilter filter) {
  CutWalker walker(cut, std::move(filter));
  walker.StartSubtree(/*includes_trash=*/true);
  return walker.VisitRemainingPages({visit});
}

// Starts each partition at its own prefix, after all partitions with fewer components.
Result<std::set<std::string>> WalkPartialCut(ClusterCut& cut, CutVisitor visit) {
  RIDGEWAY_ASSIGN_OR_RETURN(layout, ReadPartialLayout(cut));
  const auto visit_entry = [&, &ancestor_paths = layout.ancestor_paths](std::string_view directory,
                                                                        std::string_view name,
                                                                        const Entry& entry) {
    if (entry.is_directory()) ancestor_paths.erase(JoinPath(directory, name));
    return visit(directory, name, entry);
  };
  CutWalker walker(cut, {});
  for (const auto& [depth, routes] : layout.partitions_by_depth) {
    for (const pb::Route& route : routes) {
      RIDGEWAY_RETURN_IF_ERROR(VisitMissingAncestors(route.prefix(), layout, visit));
      walker.StartPartition(route, layout.boundary_ids);
    }
    RIDGEWAY_RETURN_IF_ERROR(walker.VisitRemainingPages({visit_entry}));
  }
  return std::move(layout.incomplete_paths);
}

}  // namespace ridgeway
