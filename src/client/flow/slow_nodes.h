#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "base/address.h"
#include "base/time.h"

namespace ridgeway {

// The few nodes that were late with a lookup. Reads prefer other nodes for some seconds, even
// after the late answer. So a node that builds a queue, in its process or in its network, loses one
// client for each late reply until the queue is gone.
class SlowNodes {
 public:
  bool Contains(const Address& node, TimePoint now) const {
    const uint32_t node_hash = HashNode(node);
    return suspended_frame_count_ == 0 && std::ranges::any_of(entries_, [&](const Entry& entry) {
             return entry.node_hash == node_hash && now.time_since_epoch() < entry.expiry;
           });
  }

  // Call it for each frame of first attempts.
  void CountFrame() {
    if (suspended_frame_count_ > 0 && --suspended_frame_count_ == 0) entries_ = {};
  }

  // If more than half of the cluster's `node_count` nodes are slow, the overload is general, and
  // avoiding nodes would only move the queues from one to another. No node then counts as slow for
  // the next frames, which suffice to detect that again.
  void AddNode(const Address& node, size_t node_count, TimePoint now, Duration lifetime) {
    const std::span entries(entries_.data(),
                            std::clamp<size_t>(node_count / 2, 1, entries_.size()));
    const uint32_t node_hash = HashNode(node);
    auto entry = std::ranges::find(entries, node_hash, &Entry::node_hash);
    if (entry == entries.end()) {
      entry = std::ranges::min_element(entries, {}, &Entry::expiry);
      if (now.time_since_epoch() < entry->expiry) {
        entries_ = {};
        suspended_frame_count_ = 4 * entries_.size();
        return;
      }
    }
    *entry = {node_hash, std::chrono::ceil<Deciseconds>((now + lifetime).time_since_epoch())};
  }

 private:
  using Deciseconds = std::chrono::duration<uint32_t, std::deci>;

  // Each read searches all entries, so they fit one cache line.
  struct Entry {
    uint32_t node_hash = 0;  // A collision only moves reads to another node.
    Deciseconds expiry{};
  };

  static uint32_t HashNode(const Address& node) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    std::array<uint64_t, 2> words{};
    std::memcpy(words.data(), node.ip.data(), sizeof(words));
    return (((words[0] ^ node.port) * kMultiplier + words[1]) * kMultiplier) >> 32;
  }

  std::array<Entry, 8> entries_;
  uint32_t suspended_frame_count_ = 0;
};

}  // namespace ridgeway
