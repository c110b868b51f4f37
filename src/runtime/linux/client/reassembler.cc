#include "runtime/linux/client/reassembler.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr size_t kMaxPartialReplyCount = 32;
static_assert(kMaxFragmentCount < 64);

}  // namespace

std::optional<std::string> Reassembler::AddFragment(const Address& node, const ReplyHeader& header,
                                                    std::string_view payload) {
  const size_t count = header.fragment_count;
  const bool is_last = header.fragment_index + size_t{1} == count;
  if (count > kMaxFragmentCount || header.fragment_index >= count ||
      (is_last ? payload.size() > kFragmentBytes : payload.size() != kFragmentBytes)) {
    return std::nullopt;
  }
  auto reply = std::ranges::find_if(partial_replies_, [&](const PartialReply& other) {
    return other.id == header.reply_id && other.node == node && other.fragment_count == count &&
           NonceSequence::AreAdjacent(other.nonce, header.nonce, count - 1);
  });
  if (reply == partial_replies_.end()) {
    if (partial_replies_.size() == kMaxPartialReplyCount)
      partial_replies_.erase(partial_replies_.begin());
    reply = partial_replies_.insert(
        partial_replies_.end(),
        {node, header.reply_id, header.nonce, header.fragment_count, (uint64_t{1} << count) - 1,
         std::string(count * kFragmentBytes, '\0')});
  }
  const uint64_t bit = uint64_t{1} << header.fragment_index;
  if ((reply->missing_fragments & bit) == 0) return std::nullopt;
  reply->missing_fragments &= ~bit;
  reply->frame.replace(header.fragment_index * kFragmentBytes, kFragmentBytes, payload);
  if (reply->missing_fragments != 0) return std::nullopt;
  std::string frame = std::move(reply->frame);
  partial_replies_.erase(reply);
  return frame;
}

}  // namespace ridgeway
