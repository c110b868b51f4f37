#include "runtime/linux/server/bundle_assembler.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"

namespace ridgeway {

std::optional<std::string_view> BundleAssembler::AddFragment(uint64_t sequence,
                                                             std::string_view fragment,
                                                             std::string& storage) {
  ByteReader reader(fragment);
  const auto header = reader.ReadFixed<FragmentHeader>();
  const std::string_view part = reader.remaining();
  if (!reader.ok() || header.index >= header.count || header.count > kMaxBundleFragmentCount) {
    return std::nullopt;
  }
  if (header.count == 1) return part;
  if (const uint64_t first_sequence = sequence - header.index; first_sequence > first_sequence_) {
    first_sequence_ = first_sequence;
    missing_count_ = header.count;
    bytes_.clear();
    bytes_.reserve(header.count * kBundleFragmentBytes);
  } else if (first_sequence < first_sequence_ || missing_count_ == 0) {
    return std::nullopt;
  }
  const size_t offset = header.index * kBundleFragmentBytes;
  bytes_.resize(std::max(bytes_.size(), offset + part.size()));
  part.copy(&bytes_[offset], part.size());
  if (--missing_count_ > 0) return std::nullopt;
  storage = std::exchange(bytes_, {});
  return storage;
}

}  // namespace ridgeway
