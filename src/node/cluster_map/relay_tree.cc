#include "node/cluster_map/relay_tree.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr size_t kReportTargetCount = 3;

// Fibonacci hashing: a bijection that scatters consecutive ids evenly.
uint32_t HashNodeId(NodeId node) { return node * 0x9e3779b9U; }

}  // namespace

void RelayTree::Rebuild(const ClusterMap& map) {
  std::vector<const pb::NodeRecord*> records;
  for (const auto& [id, record] : map.nodes()) records.push_back(&record);
  std::ranges::sort(records, {}, [](const pb::NodeRecord* node) { return HashNodeId(node->id()); });
  nodes_.clear();
  positions_.clear();
  const auto up_count = std::ranges::count_if(records, &pb::NodeRecord::up);
  auto substitute = records.rbegin();
  while (std::ssize(nodes_) < up_count) {
    const pb::NodeRecord* record = records[nodes_.size()];
    while (!record->up()) record = *substitute++;
    positions_[record->id()] = nodes_.size();
    nodes_.push_back(record->id());
  }
}

RelayTree::Level RelayTree::FindLevel(size_t position) const {
  Level level{0, fan_out_};
  while (position >= level.begin + level.size) {
    level = {level.begin + level.size, level.size * fan_out_};
  }
  return level;
}

// A level's nodes are assigned round-robin to the level above, which keeps the subtrees equal in
// size.
std::vector<NodeId> RelayTree::GetChildren(NodeId node) const {
  size_t first_position = 0;
  size_t stride = 1;
  if (node != kNoNode) {
    const auto found = positions_.find(node);
    if (found == positions_.end()) return {};
    stride = FindLevel(found->second).size;
    first_position = found->second + stride;
  }
  std::vector<NodeId> children;
  for (size_t position = first_position; position < nodes_.size() && children.size() < fan_out_;
       position += stride) {
    children.push_back(nodes_[position]);
  }
  return children;
}

std::vector<NodeId> RelayTree::GetAncestors(NodeId node) const {
  std::vector<NodeId> ancestors;
  if (!positions_.contains(node)) return ancestors;
  while ((node = GetReportTarget(node, 0)) != kNoNode) ancestors.insert(ancestors.begin(), node);
  return ancestors;
}

NodeId RelayTree::GetReportTarget(NodeId node, size_t failure_count) const {
  if (nodes_.size() <= fan_out_) return kNoNode;
  const auto found = positions_.find(node);
  if (found == positions_.end()) return nodes_[(HashNodeId(node) + failure_count) % nodes_.size()];
  const Level level = FindLevel(found->second);
  if (level.begin == 0) return kNoNode;
  const Level parents = FindLevel(level.begin - 1);
  const size_t index = found->second - level.begin;
  // Siblings have different offsets, so the children of a failed node go to different targets.
  const size_t attempt = failure_count % std::min(kReportTargetCount, parents.size);
  const size_t offset =
      attempt == 0 ? 0 : 1 + (index / parents.size + attempt) % (parents.size - 1);
  return nodes_[parents.begin + (index + offset) % parents.size];
}

}  // namespace ridgeway
