#include "runtime/linux/client/parent_cluster.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <mutex>

#include "base/fork_count.h"
#include "runtime/security/openssl.h"

namespace ridgeway {

struct ClusterRegistration {
  bool IsInherited() const { return fork_count != GetForkCount(); }

  uint64_t seed_hash = 0;
  ClusterLabel label;
  uint64_t fork_count = 0;
  absl::flat_hash_set<Address> nodes;
};

namespace {

constexpr size_t kMaxNodeCount = 4096;

using Registry = std::vector<std::weak_ptr<ClusterRegistration>>;

void RunWithRegistry(absl::FunctionRef<void(Registry&)> task) {
  const ForkGuard fork_guard;
  static auto* const mutex = new std::mutex;
  static auto* const registry = new Registry;
  const std::lock_guard lock(*mutex);
  task(*registry);
}

void VisitInheritedRegistrations(absl::FunctionRef<void(const ClusterRegistration&)> visit) {
  RunWithRegistry([&](const Registry& registry) {
    for (const auto& entry : registry) {
      const auto registration = entry.lock();
      if (registration != nullptr && registration->IsInherited()) visit(*registration);
    }
  });
}

}  // namespace

std::shared_ptr<ClusterRegistration> RegisterCluster(uint64_t seed_hash,
                                                     const ClusterLabel& label) {
  auto result =
      std::make_shared<ClusterRegistration>(ClusterRegistration{seed_hash, label, GetForkCount()});
  RunWithRegistry([&](Registry& registry) {
    std::erase_if(registry, [](const auto& entry) { return entry.expired(); });
    for (const auto& entry : registry) {
      const auto existing = entry.lock();
      if (existing == nullptr || existing->seed_hash != seed_hash ||
          existing->label.cluster_id != label.cluster_id) {
        continue;
      }
      if (existing->label.Accepts(label)) existing->label = label;
      result = existing;
      return;
    }
    registry.push_back(result);
  });
  return result;
}

void RegisterNodes(ClusterRegistration& registration, std::span<const Address> nodes) {
  RunWithRegistry([&](const Registry&) {
    if (registration.nodes.size() < kMaxNodeCount)
      registration.nodes.insert(nodes.begin(), nodes.end());
  });
}

ClusterLabel FindParentCluster(uint64_t seed_hash) {
  std::vector<ClusterLabel> labels;
  VisitInheritedRegistrations([&](const ClusterRegistration& registration) {
    if (registration.seed_hash == seed_hash) labels.push_back(registration.label);
  });
  return labels.size() == 1 ? labels.front() : ClusterLabel();
}

std::vector<Address> FindParentNodes(uint64_t cluster_id) {
  absl::flat_hash_set<Address> nodes;
  VisitInheritedRegistrations([&](const ClusterRegistration& registration) {
    if (registration.label.cluster_id != cluster_id) return;
    nodes.insert(registration.nodes.begin(), registration.nodes.end());
  });
  return {nodes.begin(), nodes.end()};
}

}  // namespace ridgeway
