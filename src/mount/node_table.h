#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <set>
#include <string_view>
#include <vector>

#include "mount/host.h"
#include "mount/node.h"

namespace ridgeway::mount {

// The nodes that the kernel knows. Beyond `max_node_count`, it asks the kernel to forget those that
// were looked up longest ago, and each such directory once it has no children.
class NodeTable {
 public:
  NodeTable(EventLoop& loop, Host& host, size_t max_node_count);

  size_t size() const { return nodes_.size(); }
  const NodePointer& Get(NodeId id) const;
  NodePointer FindChild(const Node& parent, std::string_view name) const;
  void VisitNodes(absl::FunctionRef<void(Node&)> visit) const;

  // Updates or replaces the child's node, and counts a reference of the kernel.
  NodePointer Register(const NodePointer& parent, std::string_view name, Entry entry);
  void Forget(NodeId id, uint64_t reference_count);
  void SetEntry(Node& node, Entry entry);

  // Each set or reset of Node::file needs one of these.
  void AddOpenNode(const Node& node);
  void RemoveOpenNode(const Node& node);
  std::vector<NodePointer> ListOpenNodes(uint64_t entry_id) const;
  // Returns an open node of the file that is not known to be stale, unless `named` is one. That is
  // the node, or null, of the name under which the file was found.
  NodePointer FindMovedNode(uint64_t entry_id, const NodePointer& named) const;
  // Returns `node`, unless it is null, and the open nodes of other versions of its file.
  std::vector<NodePointer> ListVersions(const NodePointer& node) const;

  // The node keeps its path, but the next Register of that path creates another.
  void Detach(Node& node);
  void MarkStale(Node& node);
  // Undoes MarkStale. The node stays detached if another one that is in use has its name.
  void MarkCurrent(const NodePointer& node);
  void Move(const NodePointer& node, const NodePointer& parent, std::string_view name);
  // As Move, but it also attaches a detached node.
  void Reattach(const NodePointer& node, const NodePointer& parent, std::string_view name);

  uint64_t sequence() const { return sequence_; }
  void RecordChange(Node& node);

 private:
  void Attach(const NodePointer& node);
  void RemoveFromEvictionOrder(Node& node);
  void AddToEvictionOrder(Node& node);
  void EvictOldestNodes();

  EventLoop& loop_;
  Host& host_;
  const size_t max_node_count_;
  absl::flat_hash_map<NodeId, NodePointer> nodes_;
  // The keys refer to Node::name.
  absl::flat_hash_map<std::pair<NodeId, std::string_view>, NodePointer> children_;
  std::set<std::pair<uint64_t, NodeId>> open_nodes_;  // By Entry::id.
  std::list<Node*> eviction_order_;
  NodeId last_id_ = kRootNodeId;
  uint64_t sequence_ = 0;
};

}  // namespace ridgeway::mount
