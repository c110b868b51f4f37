#include "mount/node_table.h"

#include "base/check.h"
#include "mount/file_identity.h"

namespace ridgeway::mount {

NodeTable::NodeTable(EventLoop& loop, Host& host, size_t max_node_count)
    : loop_(loop), host_(host), max_node_count_(max_node_count) {
  const auto root = std::make_shared<Node>();
  root->id = kRootNodeId;
  root->entry.type = EntryType::kDirectory;
  root->is_attached = true;
  nodes_.emplace(kRootNodeId, root);
}

const NodePointer& NodeTable::Get(NodeId id) const {
  const auto found = nodes_.find(id);
  RIDGEWAY_CHECK(found != nodes_.end());
  return found->second;
}

NodePointer NodeTable::FindChild(const Node& parent, std::string_view name) const {
  const auto found = children_.find(std::pair(parent.id, name));
  return found == children_.end() ? nullptr : found->second;
}

void NodeTable::VisitNodes(absl::FunctionRef<void(Node&)> visit) const {
  for (const auto& [id, node] : nodes_) visit(*node);
}

NodePointer NodeTable::Register(const NodePointer& parent, std::string_view name, Entry entry) {
  NodePointer node = FindChild(*parent, name);
  if (!node || !IsSameNode(node->entry, entry)) {
    if (node && (node->entry.is_directory() || node->entry.id == entry.id)) node->is_stale = true;
    if (node) Detach(*node);
    node = std::make_shared<Node>();
    node->id = ++last_id_;
    node->parent = parent;
    node->name = name;
    node->entry = std::move(entry);
    nodes_.emplace(node->id, node);
    Attach(node);
  } else {
    SetEntry(*node, std::move(entry));
  }
  ++node->kernel_reference_count;
  AddToEvictionOrder(*node);
  return node;
}

void NodeTable::Forget(NodeId id, uint64_t reference_count) {
  if (id == kRootNodeId) return;
  Node& node = *Get(id);
  RIDGEWAY_CHECK(node.kernel_reference_count >= reference_count);
  node.kernel_reference_count -= reference_count;
  if (node.kernel_reference_count > 0) return;
  Detach(node);
  RemoveOpenNode(node);
  nodes_.erase(id);
}

// Of concurrent lookups of one inode, the kernel keeps the attributes of the first reply, although
// a later request may need newer ones.
void NodeTable::SetEntry(Node& node, Entry entry) {
  if (!entry.is_directory() && entry != node.entry) {
    node.change_sequence = ++sequence_;
    node.changed_at = loop_.Now();
    host_.InvalidateAttributes(node.id);
  }
  node.entry = std::move(entry);
}

void NodeTable::AddOpenNode(const Node& node) { open_nodes_.emplace(node.entry.id, node.id); }

void NodeTable::RemoveOpenNode(const Node& node) { open_nodes_.erase({node.entry.id, node.id}); }

std::vector<NodePointer> NodeTable::ListOpenNodes(uint64_t entry_id) const {
  std::vector<NodePointer> result;
  for (auto open = open_nodes_.lower_bound({entry_id, 0});
       open != open_nodes_.end() && open->first == entry_id; ++open) {
    result.push_back(Get(open->second));
  }
  return result;
}

NodePointer NodeTable::FindMovedNode(uint64_t entry_id, const NodePointer& named) const {
  if (named && named->file && named->entry.id == entry_id) return nullptr;
  for (const NodePointer& node : ListOpenNodes(entry_id)) {
    if (!node->is_stale && !node->is_unlinked) return node;
  }
  return nullptr;
}

std::vector<NodePointer> NodeTable::ListVersions(const NodePointer& node) const {
  if (!node) return {};
  std::vector<NodePointer> versions = ListOpenNodes(node->entry.id);
  std::erase(versions, node);
  versions.insert(versions.begin(), node);
  return versions;
}

void NodeTable::MarkStale(Node& node) {
  node.is_stale = true;
  Detach(node);
}

void NodeTable::MarkCurrent(const NodePointer& node) {
  node->is_stale = false;
  const NodePointer other = FindChild(*node->parent, node->name);
  // A call in progress may still use the node, although the kernel has forgotten it.
  if (node->kernel_reference_count == 0 || other == node) return;
  if (other && (other->file || other->is_locked || other->entry.is_directory())) return;
  if (other) Detach(*other);
  Attach(node);
  AddToEvictionOrder(*node);
  RecordChange(*node);
}

void NodeTable::Detach(Node& node) {
  RIDGEWAY_CHECK(node.parent != nullptr);
  RemoveFromEvictionOrder(node);
  if (std::exchange(node.is_attached, false)) {
    Node& parent = *node.parent;
    children_.erase(std::pair(parent.id, std::string_view(node.name)));
    const bool awaits_eviction = parent.parent && parent.is_attached && !parent.eviction_position;
    if (--parent.attached_child_count == 0 && awaits_eviction) host_.EvictNode(parent);
  }
}

void NodeTable::Move(const NodePointer& node, const NodePointer& parent, std::string_view name) {
  const bool was_attached = node->is_attached;
  Detach(*node);
  RecordChange(*node);
  node->parent = parent;
  node->name = name;
  RecordChange(*node);
  if (!was_attached) return;
  if (const NodePointer replaced = FindChild(*parent, name)) Detach(*replaced);
  Attach(node);
  AddToEvictionOrder(*node);
}

void NodeTable::Reattach(const NodePointer& node, const NodePointer& parent,
                         std::string_view name) {
  Detach(*node);
  Move(node, parent, name);
  if (const NodePointer replaced = FindChild(*parent, name)) {
    replaced->entry.is_directory() ? MarkStale(*replaced) : Detach(*replaced);
  }
  Attach(node);
  AddToEvictionOrder(*node);
}

void NodeTable::RecordChange(Node& node) {
  node.change_sequence = ++sequence_;
  if (node.parent) node.parent->change_sequence = sequence_;
}

void NodeTable::Attach(const NodePointer& node) {
  node->is_attached = true;
  ++node->parent->attached_child_count;
  children_.emplace(std::pair(node->parent->id, std::string_view(node->name)), node);
}

void NodeTable::RemoveFromEvictionOrder(Node& node) {
  if (node.eviction_position) eviction_order_.erase(*node.eviction_position);
  node.eviction_position.reset();
}

void NodeTable::AddToEvictionOrder(Node& node) {
  RemoveFromEvictionOrder(node);
  EvictOldestNodes();
  node.eviction_position = eviction_order_.insert(eviction_order_.end(), &node);
}

// Two steps for each new node let the table shrink to its limit again after files were open.
void NodeTable::EvictOldestNodes() {
  for (int step = 0; step < 2 && eviction_order_.size() >= max_node_count_; ++step) {
    Node& node = *eviction_order_.front();
    if (node.file) {
      eviction_order_.splice(eviction_order_.end(), eviction_order_, eviction_order_.begin());
    } else {
      RemoveFromEvictionOrder(node);
      if (node.attached_child_count == 0) host_.EvictNode(node);
    }
  }
}

}  // namespace ridgeway::mount
