#include "routing/route_hints.h"

#include <algorithm>
#include <bit>

// A stream of bits: the number of directories, the width of a shard id, and the directories in the
// order of their keys. Each has the Rice code of the difference from the previous key, a flag for a
// directory with one route for all hashes, and its routes.
namespace ridgeway {
namespace {

constexpr int kWordBitCount = 32;
constexpr int kWidthBitCount = 5;

// The lowest bit of each byte comes first.
class BitWriter {
 public:
  // `bit_count` is at most 56.
  void Append(uint64_t value, int bit_count) {
    pending_bits_ |= value << pending_count_;
    for (pending_count_ += bit_count; pending_count_ >= 8; pending_count_ -= 8) {
      output_.push_back(static_cast<char>(pending_bits_));
      pending_bits_ >>= 8;
    }
  }

  bool AppendFlag(bool flag) {
    Append(flag ? 1 : 0, 1);
    return flag;
  }

  std::string Finish() {
    Append(0, 7);
    return std::move(output_);
  }

 private:
  std::string output_;
  uint64_t pending_bits_ = 0;
  int pending_count_ = 0;
};

// Returns zeros after the end of its input.
class BitReader {
 public:
  explicit BitReader(std::string_view input) : remaining_(input) {}

  bool ok() const { return is_ok_; }

  uint64_t Read(int bit_count) {
    for (; pending_count_ < bit_count; pending_count_ += 8) {
      is_ok_ &= !remaining_.empty();
      if (!is_ok_) return 0;
      pending_bits_ |= uint64_t{static_cast<uint8_t>(remaining_.front())} << pending_count_;
      remaining_.remove_prefix(1);
    }
    const uint64_t value = pending_bits_ & ((uint64_t{1} << bit_count) - 1);
    pending_bits_ >>= bit_count;
    pending_count_ -= bit_count;
    return value;
  }

  bool ReadFlag() { return Read(1) != 0; }

 private:
  std::string_view remaining_;
  uint64_t pending_bits_ = 0;
  int pending_count_ = 0;
  bool is_ok_ = true;
};

// The mean difference of the keys has about this many bits.
int GetRiceBitCount(uint32_t directory_count) {
  return kPrefixKeyBitCount - static_cast<int>(std::bit_width(directory_count | 1));
}

// An even split gives hashes that end in zeros, which are left out. `hash` is not 0.
void AppendCut(NameHash hash, BitWriter& writer) {
  const int zero_count = std::countr_zero(hash);
  writer.Append(zero_count, kWidthBitCount);
  writer.Append(hash >> zero_count >> 1, kWordBitCount - zero_count - 1);
}

NameHash ReadCut(BitReader& reader) {
  const auto zero_count = static_cast<int>(reader.Read(kWidthBitCount));
  return (reader.Read(kWordBitCount - zero_count - 1) << 1 | 1) << zero_count;
}

void AppendFragments(std::span<const CompactRoute> fragments, int shard_bit_count,
                     BitWriter& writer) {
  if (writer.AppendFlag(fragments.front().range.IsFull())) {
    return writer.Append(fragments.front().shard, shard_bit_count);
  }
  NameHash next_hash = 0;
  for (const CompactRoute& route : fragments) {
    writer.Append(route.shard, shard_bit_count);
    if (writer.AppendFlag(route.range.first != next_hash)) AppendCut(route.range.first, writer);
    next_hash = route.range.last + 1;
    if (writer.AppendFlag(next_hash == 0)) return;
    AppendCut(next_hash, writer);
    writer.AppendFlag(&route != &fragments.back());
  }
}

bool DecodeFragments(BitReader& reader, int shard_bit_count, std::vector<CompactRoute>& hints) {
  const bool is_whole = reader.ReadFlag();
  CompactRoute route{.directory_id = kHintDirectoryId};
  for (bool has_next = true; has_next;) {
    route.shard = reader.Read(shard_bit_count);
    if (!is_whole) {
      route.range.first = reader.ReadFlag() ? ReadCut(reader) : route.range.last + 1;
      route.range.last = reader.ReadFlag() ? kMaxNameHash : ReadCut(reader) - 1;
    }
    has_next = route.range.last != kMaxNameHash && reader.ReadFlag();
    if (!reader.ok() || !IsValidRoute(route)) return false;
    hints.push_back(route);
  }
  return true;
}

}  // namespace

std::string EncodeRouteHints(std::vector<DirectoryRoutes> directories) {
  std::erase_if(directories, [](const DirectoryRoutes& item) { return item.fragments.empty(); });
  if (directories.empty()) return {};
  std::ranges::sort(directories, {},
                    [](const DirectoryRoutes& item) { return GetPrefixKey(item.prefix_hash); });
  ShardId max_shard = 0;
  for (const DirectoryRoutes& directory : directories) {
    for (const CompactRoute& route : directory.fragments)
      max_shard = std::max(max_shard, route.shard);
  }
  const auto shard_bit_count = static_cast<int>(std::bit_width(max_shard));
  const int rice_bit_count = GetRiceBitCount(directories.size());
  BitWriter writer;
  writer.Append(directories.size(), kWordBitCount);
  writer.Append(shard_bit_count, kWidthBitCount);
  PrefixKey previous_key = 0;
  for (const DirectoryRoutes& directory : directories) {
    const PrefixKey key = GetPrefixKey(directory.prefix_hash);
    const PrefixKey difference = key - std::exchange(previous_key, key);
    for (uint64_t quotient = difference >> rice_bit_count; writer.AppendFlag(quotient > 0);)
      --quotient;
    writer.Append(difference & ((PrefixKey{1} << rice_bit_count) - 1), rice_bit_count);
    AppendFragments(directory.fragments, shard_bit_count, writer);
  }
  return writer.Finish();
}

bool DecodeRouteHints(std::string_view input,
                      absl::FunctionRef<void(PrefixHash, const CompactRoute&)> visit) {
  return DecodeHintedDirectories(input, [&](PrefixHash key, std::span<const CompactRoute> hints) {
    for (const CompactRoute& hint : hints) visit(key, hint);
  });
}

bool DecodeHintedDirectories(
    std::string_view input,
    absl::FunctionRef<void(PrefixHash, std::span<const CompactRoute>)> visit) {
  if (input.empty()) return true;
  BitReader reader(input);
  const uint32_t directory_count = reader.Read(kWordBitCount);
  const auto shard_bit_count = static_cast<int>(reader.Read(kWidthBitCount));
  const int rice_bit_count = GetRiceBitCount(directory_count);
  PrefixKey key = 0;
  std::vector<CompactRoute> hints;
  for (uint32_t index = 0; index < directory_count; ++index) {
    while (reader.ReadFlag()) key += PrefixKey{1} << rice_bit_count;
    key += reader.Read(rice_bit_count);
    hints.clear();
    if (!DecodeFragments(reader, shard_bit_count, hints)) return false;
    visit(key, hints);
  }
  return reader.ok();
}

}  // namespace ridgeway
