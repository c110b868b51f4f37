#include "cli/cut/cut_walker.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "cli/cut/partial_layout.h"
#include "client/scans/scan_frontier.h"
#include "protocol/page.h"

namespace ridgeway {
namespace {

// Hides the round trip, and bounds what a client request waits behind on the replica.
constexpr size_t kMaxRequestCountPerShard = 4;

pb::CutRequest MakeWalkRequest(const ScanRange& range) {
  pb::CutRequest request;
  AppendRequest({.operation = Operation::kWalk,
                 .path = range.path,
                 .cursor = {range.directory_id, range.hash, range.name, range.last_hash}},
                *request.mutable_walk());
  return request;
}

Status MakeDamageError(std::string_view path, std::string_view problem) {
  return Status(ErrorCode::kCorruption,
                fmt::format("{} {}; run 'ridgeway admin check'", QuoteText(path), problem));
}

// A partition is started when the walk reaches its directory's entry. That gives the order of the
// visits, and shows that each partition is reachable.
class CutWalker {
 public:
  CutWalker(ClusterCut& cut, CutVisitor visit) : cut_(cut), visit_(visit) {
    for (ClusterCut::Shard& shard : cut.shards()) {
      shards_.push_back({.shard = &shard});
      for (const pb::Route& route : shard.partitions) {
        unstarted_partitions_[route.directory_id()].push_back(&route);
      }
    }
  }

  Status Run() {
    error_ = StartPartitions(kRootId, "/");
    for (const ClusterCut::Shard& shard : cut_.shards()) {
      const EntryId root_id = GetTrashRootId(shard.id);
      if (!error_.ok() || !unstarted_partitions_.contains(root_id)) continue;
      error_ = StartPartitions(root_id, FormatTrashRootPath(shard.id));
    }
    cut_.WaitForReplies();
    if (!error_.ok() || unstarted_partitions_.empty()) return error_;
    return MakeDamageError("/", fmt::format("does not lead to the partition of directory {}",
                                            unstarted_partitions_.begin()->first));
  }

  // Starts each partition at its own prefix, after all partitions with fewer components.
  Status RunPartial(PartialLayout& layout) {
    partial_layout_ = &layout;
    for (const auto& [depth, routes] : layout.partitions_by_depth) {
      for (const pb::Route& route : routes) {
        if (error_.ok()) error_ = VisitMissingAncestors(route.prefix());
        StartPartition(route, route.prefix());
      }
      cut_.WaitForReplies();
    }
    return error_;
  }

 private:
  struct ShardWalk {
    ClusterCut::Shard* shard = nullptr;
    ScanFrontier frontier;
    size_t request_count = 0;
    size_t next_replica_index = 0;
  };

  void StartPartition(const pb::Route& route, const std::string& path) {
    ShardWalk& walk = shards_.at(route.shard() - kFirstShard);
    walk.frontier.PushRange({.path = path,
                             .directory_id = route.directory_id(),
                             .hash = route.first_hash(),
                             .last_hash = route.last_hash()});
    RequestPages(walk);
  }

  // A visit removes a directory from PartialLayout::ancestor_paths.
  Status VisitMissingAncestors(std::string_view prefix) {
    std::vector<std::string_view> missing_paths;
    for (std::string_view path = prefix;
         partial_layout_->ancestor_paths.erase(std::string(path)) > 0; path = GetParentPath(path)) {
      missing_paths.push_back(path);
      partial_layout_->incomplete_paths.emplace(GetParentPath(path));
    }
    for (auto path = missing_paths.rbegin(); path != missing_paths.rend(); ++path) {
      RIDGEWAY_RETURN_IF_ERROR(
          visit_(GetParentPath(*path), GetBaseName(*path), {.type = EntryType::kDirectory}));
    }
    return Status();
  }

  Status FollowContinuation(ShardWalk& walk, const ScanRange& range, ScanRange rest) {
    if (partial_layout_ != nullptr) {
      const bool is_other_partition = rest.directory_id != range.directory_id &&
                                      partial_layout_->boundary_ids.contains(rest.directory_id);
      if (is_other_partition) return Status();
    } else if (unstarted_partitions_.contains(rest.directory_id)) {
      return StartPartitions(rest.directory_id, rest.path);
    }
    walk.frontier.PushRange(std::move(rest));
    return Status();
  }

  Status StartPartitions(EntryId directory_id, const std::string& path) {
    const auto fragments = unstarted_partitions_.extract(directory_id);
    if (fragments.empty()) return MakeDamageError(path, "has no partition");
    uint64_t hash_count = 0;
    for (const pb::Route* route : fragments.mapped()) {
      hash_count += uint64_t{route->last_hash()} - route->first_hash() + 1;
      StartPartition(*route, path);
    }
    if (hash_count == uint64_t{kMaxNameHash} + 1) return Status();
    return MakeDamageError(path, "has a gap or an overlap in its fragments");
  }

  // Alternates between the followers. Returns the leader only if they have all failed.
  static ClusterCut::Replica* ChooseReplica(ShardWalk& walk) {
    std::vector<ClusterCut::Replica>& replicas = walk.shard->replicas;
    const size_t follower_count = replicas.size() - 1;
    for (size_t attempt = 0; attempt < follower_count; ++attempt) {
      ClusterCut::Replica& follower = replicas[walk.next_replica_index++ % follower_count];
      if (follower.failure.ok()) return &follower;
    }
    return replicas.back().failure.ok() ? &replicas.back() : nullptr;
  }

  void RequestPages(ShardWalk& walk) {
    while (error_.ok() && !walk.frontier.IsEmpty() &&
           walk.request_count < kMaxRequestCountPerShard) {
      ClusterCut::Replica* replica = ChooseReplica(walk);
      if (replica == nullptr) {
        error_ = ClusterCut::MakeUnreadableError(*walk.shard);
        return;
      }
      const ScanRange range = walk.frontier.PopRange(kMaxRequestCountPerShard - walk.request_count);
      ++walk.request_count;
      cut_.SendRequest(
          *replica, MakeWalkRequest(range),
          [this, &walk, range](const Result<pb::CutReply>& reply) { OnReply(walk, range, reply); });
    }
  }

  void OnReply(ShardWalk& walk, const ScanRange& range, const Result<pb::CutReply>& reply) {
    --walk.request_count;
    if (!error_.ok()) return;
    if (!reply.ok()) {
      walk.frontier.PushRange(range);
    } else if (Status status = VisitPage(walk, range, reply->page()); !status.ok()) {
      error_ = std::move(status);
    }
    RequestPages(walk);
  }

  Status VisitPage(ShardWalk& walk, const ScanRange& range, std::string_view page) {
    std::string directory = range.path;
    PageItem item;
    for (ByteReader reader(page); !reader.empty();) {
      if (!DecodePageItem(reader, item)) return MakeDamageError(range.path, "has a malformed page");
      if (item.kind == PageItem::Kind::kEntry) {
        RIDGEWAY_RETURN_IF_ERROR(visit_(directory, item.text, item.entry));
        if (partial_layout_ != nullptr && item.entry.is_directory()) {
          partial_layout_->ancestor_paths.erase(JoinPath(directory, item.text));
        }
      } else if (item.kind == PageItem::Kind::kDirectory) {
        directory = JoinPath(range.path, item.text);
      } else if (item.kind == PageItem::Kind::kContinuation) {
        RIDGEWAY_RETURN_IF_ERROR(
            FollowContinuation(walk, range, GetContinuationRange(range, item)));
      }
    }
    return Status();
  }

  ClusterCut& cut_;
  CutVisitor visit_;
  std::vector<ShardWalk> shards_;
  std::map<EntryId, std::vector<const pb::Route*>> unstarted_partitions_;
  PartialLayout* partial_layout_ = nullptr;
  Status error_;
};

}  // namespace

Status WalkCut(ClusterCut& cut, CutVisitor visit) { return CutWalker(cut, visit).Run(); }

Result<std::set<std::string>> WalkPartialCut(ClusterCut& cut, CutVisitor visit) {
  RIDGEWAY_ASSIGN_OR_RETURN(layout, ReadPartialLayout(cut));
  RIDGEWAY_RETURN_IF_ERROR(CutWalker(cut, visit).RunPartial(layout));
  return std::move(layout.incomplete_paths);
}

}  // namespace ridgeway
