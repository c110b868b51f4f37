#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace ridgeway::raft {

// The boots whose node has continued from a copied or rolled-back disk. The process of such a boot
// may still run, so every node drops its packets. Nodes merge their sets, and converge on the boots
// that were added last.
class SupersededBoots {
 public:
  bool Contains(NodeId node, uint64_t boot_nonce) const;
  void AddBoot(NodeId node, uint64_t boot_nonce);

  // Adds the boots of another set's `encoding`, unless it is malformed. Returns true on a change.
  bool MergeEncoding(std::string_view encoding);

  const std::string& GetEncoding() const { return encoding_; }

  // 0 for the empty set.
  uint64_t GetHash() const { return hash_; }

 private:
  struct Boot {
    uint64_t sequence = 0;  // A Lamport timestamp of the addition.
    NodeId node = kNoNode;
    uint64_t nonce = 0;

    auto operator<=>(const Boot&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  void TrimAndEncode();

  std::set<Boot> boots_;
  absl::flat_hash_set<std::pair<NodeId, uint64_t>> keys_;  // Each node and nonce of `boots_`.
  std::string encoding_;
  uint64_t hash_ = 0;
};

}  // namespace ridgeway::raft
