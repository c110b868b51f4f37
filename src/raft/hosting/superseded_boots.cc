#include "raft/hosting/superseded_boots.h"

#include <xxhash.h>

#include <algorithm>
#include <limits>

#include "base/coding.h"

namespace ridgeway::raft {
namespace {

constexpr size_t kMaxBootCount = 256;

}  // namespace

bool SupersededBoots::Contains(NodeId node, uint64_t boot_nonce) const {
  return keys_.contains({node, boot_nonce});
}

void SupersededBoots::AddBoot(NodeId node, uint64_t boot_nonce) {
  if (Contains(node, boot_nonce)) return;
  boots_.insert({boots_.empty() ? 0 : boots_.rbegin()->sequence + 1, node, boot_nonce});
  TrimAndEncode();
}

bool SupersededBoots::MergeEncoding(std::string_view encoding) {
  if (encoding == encoding_) return false;
  std::set<Boot> boots;
  ByteReader reader(encoding);
  while (!reader.empty()) {
    boots.insert({reader.ReadVarint(),
                  static_cast<NodeId>(reader.ReadBoundedVarint(std::numeric_limits<NodeId>::max())),
                  reader.ReadFixed<uint64_t>()});
  }
  if (!reader.ok()) return false;
  const uint64_t previous_hash = hash_;
  boots_.merge(boots);
  TrimAndEncode();
  return hash_ != previous_hash;
}

void SupersededBoots::TrimAndEncode() {
  while (boots_.size() > kMaxBootCount) boots_.erase(boots_.begin());
  keys_.clear();
  encoding_.clear();
  for (const Boot& boot : boots_) {
    keys_.emplace(boot.node, boot.nonce);
    AppendVarint(boot.sequence, encoding_);
    AppendVarint(boot.node, encoding_);
    AppendFixed(boot.nonce, encoding_);
  }
  hash_ = boots_.empty() ? 0 : XXH64(encoding_.data(), encoding_.size(), /*seed=*/0);
}

}  // namespace ridgeway::raft
