#include "runtime/linux/train_assembler.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr size_t kMaxTrainCount = 32;
static_assert(kMaxFragmentCount < 64);

}  // namespace

std::optional<std::string> TrainAssembler::AddFragment(const Address& node,
                                                       const ReplyHeader& header,
                                                       std::string_view payload) {
  const size_t count = header.fragment_count;
  const bool is_last = header.fragment_index + size_t{1} == count;
  if (count > kMaxFragmentCount || header.fragment_index >= count ||
      (is_last ? payload.size() > kFragmentBytes : payload.size() != kFragmentBytes)) {
    return std::nullopt;
  }
  auto train = std::ranges::find_if(trains_, [&](const Train& other) {
    return other.id == header.train_id && other.node == node && other.fragment_count == count;
  });
  if (train == trains_.end()) {
    if (trains_.size() == kMaxTrainCount) trains_.erase(trains_.begin());
    train = trains_.insert(
        trains_.end(), {node, header.train_id, header.fragment_count, (uint64_t{1} << count) - 1,
                        std::string(count * kFragmentBytes, '\0')});
  }
  const uint64_t bit = uint64_t{1} << header.fragment_index;
  if ((train->missing_fragments & bit) == 0) return std::nullopt;
  train->missing_fragments &= ~bit;
  train->frame.replace(header.fragment_index * kFragmentBytes, kFragmentBytes, payload);
  if (train->missing_fragments != 0) return std::nullopt;
  std::string frame = std::move(train->frame);
  trains_.erase(train);
  return frame;
}

}  // namespace ridgeway
