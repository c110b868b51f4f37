#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/path.h"
#include "shard/cut/audit.h"

namespace ridgeway {
namespace {

class PartitionAuditor {
 public:
  explicit PartitionAuditor(const std::vector<pb::ShardAudit>& shards)
      : shard_count_(shards.size()) {
    for (const pb::ShardAudit& shard : shards) {
      for (const pb::Partition& partition : shard.space().partitions()) {
        unvisited_[partition.route().directory_id()].push_back(&partition);
      }
      if (Boundary root{GetTrashRootId(shard.shard())}; unvisited_.contains(root.directory_id)) {
        root.hints.Assign({{}, shard.shard()});
        pending_.emplace_back(FormatTrashRootPath(shard.shard()), std::move(root));
      }
      for (const pb::Route& route : shard.space().forwardings()) {
        forwardings_[{shard.shard(), route.directory_id()}].Assign(ToFragment(route));
      }
    }
  }

  std::vector<std::string> Run() {
    Boundary root{kRootId};
    root.hints.Assign({{}, kFirstShard});
    pending_.emplace_back("/", std::move(root));
    while (!pending_.empty()) {
      const auto [path, boundary] = std::move(pending_.back());
      pending_.pop_back();
      AuditDirectory(path, boundary);
    }
    for (const auto& [directory_id, fragments] : unvisited_) {
      Report(fragments[0]->route().prefix(), "is a partition that no directory entry refers to");
    }
    return std::move(problems_);
  }

 private:
  void AuditDirectory(const std::string& path, const Boundary& boundary) {
    auto node = unvisited_.extract(boundary.directory_id);
    if (node.empty()) return Report(path, "is delegated, but no shard owns it");
    std::vector<const pb::Partition*>& fragments = node.mapped();
    std::ranges::sort(fragments, {},
                      [](const auto* fragment) { return fragment->route().first_hash(); });
    const Entry directory = Partition::FromProto(*fragments[0]).GetDirectoryAttributes();
    const uint64_t inherited_seal_id = seal_ids_[boundary.directory_id];
    const uint64_t seal_id = directory.GetSealId().value_or(inherited_seal_id);
    if (directory.GetSealId() && inherited_seal_id != 0) Report(path, "is sealed below a seal");
    uint64_t next_hash = 0;
    for (const pb::Partition* fragment : fragments) {
      const pb::Route& route = fragment->route();
      if (route.first_hash() != next_hash) Report(path, "has a gap or an overlap in its fragments");
      next_hash = uint64_t{route.last_hash()} + 1;
      if (route.prefix() != path) {
        Report(path, fmt::format("has a fragment with the prefix {}", QuoteText(route.prefix())));
      }
      if (fragment->seal_id() != seal_id)
        Report(path, "has a fragment with another seal than its tree");
      if (fragment->directory_update_count() + 1 != directory.version ||
          fragment->directory_attribute_block() != directory.attribute_block) {
        Report(path, "has fragments with different attributes");
      }
      if (!IsReachable(boundary, route.first_hash(), route.shard()) ||
          !IsReachable(boundary, route.last_hash(), route.shard())) {
        Report(path,
               fmt::format("has no hint that leads to its fragment on shard {}", route.shard()));
      }
      for (auto& [relative_path, child] : Partition::FromProto(*fragment).boundaries) {
        seal_ids_[child.directory_id] = seal_id;
        pending_.emplace_back(JoinPath(path, relative_path), std::move(child));
      }
    }
    if (next_hash != uint64_t{kMaxNameHash} + 1) Report(path, "has a gap after its last fragment");
  }

  bool IsReachable(const Boundary& boundary, NameHash hash, ShardId owner) const {
    const Fragment* hop = boundary.hints.Find(hash);
    for (size_t hop_count = 0; hop != nullptr && hop_count <= shard_count_; ++hop_count) {
      if (hop->shard == owner) return true;
      const auto forwarding = forwardings_.find({hop->shard, boundary.directory_id});
      hop = forwarding == forwardings_.end() ? nullptr : forwarding->second.Find(hash);
    }
    return false;
  }

  void Report(std::string_view path, std::string_view problem) {
    problems_.push_back(fmt::format("{} {}", QuoteText(path), problem));
  }

  size_t shard_count_;
  std::map<EntryId, std::vector<const pb::Partition*>> unvisited_;
  std::map<std::pair<ShardId, EntryId>, FragmentMap> forwardings_;
  std::vector<std::pair<std::string, Boundary>> pending_;
  std::map<EntryId, uint64_t> seal_ids_;  // Of the parent of each boundary.
  std::vector<std::string> problems_;
};

}  // namespace

std::vector<std::string> AuditPartitions(const std::vector<pb::ShardAudit>& shards) {
  return PartitionAuditor(shards).Run();
}

}  // namespace ridgeway
