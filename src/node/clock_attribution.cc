#include "node/clock_attribution.h"

#include <absl/container/flat_hash_map.h>

#include "base/injected_bug.h"

namespace ridgeway {
namespace {

std::string_view GetIpAddress(const pb::NodeRecord& node) {
  const std::string_view address = node.address();
  return address.substr(0, address.rfind(':'));
}

}  // namespace

std::string_view ClockAttribution::GetBootId(NodeId node) const {
  const pb::NodeRecord* record = copy_.map().FindNode(node);
  return record == nullptr ? std::string_view() : GetAttribute(*record, Scope::kBootId);
}

std::string_view ClockAttribution::GetClockName(NodeId node) const {
  const pb::NodeRecord* record = copy_.map().FindNode(node);
  return record == nullptr ? std::string_view() : GetAttribute(*record, scope_);
}

bool ClockAttribution::IsLastHost() const {
  if (!IsMember(local_node_)) return false;
  const pb::NodeRecord& local = *copy_.map().FindNode(local_node_);
  const bool has_one_name = scope_ == Scope::kNode || scope_ == Scope::kOnlyNode;
  bool has_lost_host = false;
  for (const auto& [id, node] : copy_.map().nodes()) {
    const std::string_view boot_id = GetAttribute(node, Scope::kBootId);
    const bool has_other_boot_id = !boot_id.empty() && boot_id != local_boot_id_;
    if (node.lifecycle() == pb::NodeRecord::REMOVED) {
      has_lost_host |=
          has_other_boot_id || (has_one_name && (node.failure_domain() != local.failure_domain() ||
                                                 GetIpAddress(node) != GetIpAddress(local)));
    } else if (IsClusterMember(node) && has_other_boot_id) {
      if (node.up()) return false;
      // It may also be a local container that has not started since a reboot.
      has_lost_host |= scope_ == Scope::kBootId;
    }
  }
  return has_lost_host;
}

ClockAttribution::Scope ClockAttribution::FindScope() const {
  const pb::NodeRecord* local = copy_.map().FindNode(local_node_);
  if (local == nullptr) return Scope::kDomain;
  Scope scope = Scope::kOnlyNode;
  for (const auto& [id, node] : copy_.map().nodes()) {
    if (id == local_node_ || !IsClusterMember(node)) continue;
    if (node.failure_domain() != local->failure_domain()) {
      scope = Scope::kDomain;
      break;
    }
    const bool is_same_host = node.process().host_name() == local->process().host_name();
    scope = std::min(scope, is_same_host ? Scope::kNode : Scope::kHost);
  }
  if (SpansSeveralClocks(Scope::kHost, scope)) scope = Scope::kHost;
  if (IsBugInjected("renamed_host_is_another_clock")) return scope;
  const Scope machine_scope = HasSeveralValues(Scope::kBootId) ? Scope::kBootId : Scope::kIpAddress;
  return SpansSeveralClocks(machine_scope, scope) ? machine_scope : scope;
}

std::string_view ClockAttribution::GetAttribute(const pb::NodeRecord& node, Scope scope) const {
  if (scope == Scope::kDomain) return node.failure_domain();
  if (scope == Scope::kHost) return node.process().host_name();
  if (scope == Scope::kIpAddress) return GetIpAddress(node);
  if (scope != Scope::kBootId) return node.address();
  if (const auto boot_id = boot_ids_.find(node.id()); boot_id != boot_ids_.end()) {
    return boot_id->second;
  }
  // The record of a local node that has not run since a reboot must not suggest a second machine.
  const pb::NodeRecord* local = copy_.map().FindNode(local_node_);
  const bool is_local = local != nullptr && GetIpAddress(node) == GetIpAddress(*local);
  return is_local ? local_boot_id_ : node.process().boot_id();
}

// Here and below, an empty value is an unknown one.
bool ClockAttribution::HasSeveralValues(Scope scope) const {
  std::string_view first_value;
  for (const auto& [id, node] : copy_.map().nodes()) {
    const std::string_view value = GetAttribute(node, scope);
    if (!IsClusterMember(node) || value.empty()) continue;
    if (first_value.empty()) first_value = value;
    if (value != first_value) return true;
  }
  return false;
}

// Returns true if there are several machines, and the members of one have two clock names.
bool ClockAttribution::SpansSeveralClocks(Scope machine_scope, Scope clock_scope) const {
  if (!HasSeveralValues(machine_scope)) return false;
  absl::flat_hash_map<std::string_view, std::string_view> clocks_by_machine;
  for (const auto& [id, node] : copy_.map().nodes()) {
    const std::string_view machine = GetAttribute(node, machine_scope);
    if (!IsClusterMember(node) || machine.empty()) continue;
    const std::string_view clock = GetAttribute(node, clock_scope);
    if (clocks_by_machine.try_emplace(machine, clock).first->second != clock) return true;
  }
  return false;
}

bool ClockAttribution::IsMember(NodeId node) const {
  const pb::NodeRecord* record = copy_.map().FindNode(node);
  return record != nullptr && IsClusterMember(*record);
}

}  // namespace ridgeway
