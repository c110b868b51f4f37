#pragma once

#include <map>
#include <string>
#include <string_view>

#include "node/cluster_map/map_copy.h"

namespace ridgeway {

// Decides which nodes count as one clock. That is the largest configured unit of which the cluster
// has several, unless the nodes of one machine are in two such units.
//
// A kernel has one wall clock, so its boot id identifies a machine whatever its names are. If the
// members have no two boot ids, as in a test cluster or in clones of a running virtual machine, the
// IP address does.
class ClockAttribution {
 public:
  ClockAttribution(const MapCopy& copy, NodeId local_node, std::string local_boot_id)
      : copy_(copy), local_node_(local_node), local_boot_id_(std::move(local_boot_id)) {}

  const std::string& local_boot_id() const { return local_boot_id_; }

  // Overrides the boot id in the record of `node`, which is stale until the controller commits the
  // node's report.
  void SetBootId(NodeId node, const std::string& boot_id) { boot_ids_[node] = boot_id; }
  void EraseBootId(NodeId node) { boot_ids_.erase(node); }

  // Empty if it is unknown.
  std::string_view GetBootId(NodeId node) const;

  // Applies the changes of the cluster map and of the boot ids.
  void UpdateScope() { scope_ = FindScope(); }
  bool IsScopeCurrent() const { return scope_ == FindScope(); }

  bool IsOnlyNode() const { return scope_ == Scope::kOnlyNode; }

  // True if the cluster has had other hosts, and now runs on the local one alone. Its clock may be
  // one that the others had outvoted.
  bool IsLastHost() const;

  // The result is valid until the cluster map or a boot id changes.
  std::string_view GetClockName(NodeId node) const;

  bool SharesLocalClock(NodeId node) const {
    return GetClockName(node) == GetClockName(local_node_);
  }

  // False if `node` or the local node is joining or removed. Such a record has no host name, so it
  // may share any node's clock.
  bool CanCompareWith(NodeId node) const { return IsMember(local_node_) && IsMember(node); }

 private:
  // The attribute that the nodes of one clock share.
  enum class Scope : uint8_t { kDomain, kHost, kBootId, kIpAddress, kNode, kOnlyNode };

  Scope FindScope() const;
  std::string_view GetAttribute(const pb::NodeRecord& node, Scope scope) const;
  bool HasSeveralValues(Scope scope) const;
  bool SpansSeveralClocks(Scope machine_scope, Scope clock_scope) const;
  bool IsMember(NodeId node) const;

  const MapCopy& copy_;
  const NodeId local_node_;
  const std::string local_boot_id_;
  std::map<NodeId, std::string> boot_ids_;
  Scope scope_ = Scope::kDomain;
};

}  // namespace ridgeway
