#include "storage/tree/record.h"

#include <algorithm>
#include <bit>

#include "base/attribute_block.h"
#include "storage/tree/unaligned.h"

namespace ridgeway::tree {
namespace {

struct BitField {
  constexpr uint32_t GetMaxValue() const { return (1U << bit_count) - 1; }
  constexpr uint32_t Decode(uint32_t word) const { return word >> shift & GetMaxValue(); }
  constexpr uint32_t Encode(uint32_t value) const { return value << shift; }

  unsigned shift;
  unsigned bit_count;
};

// The fields of the header.
constexpr size_t kHeaderBytes = 3;
constexpr BitField kIdWidth{0, 3};
constexpr BitField kMtimeWidth{3, 3};
constexpr BitField kSizeWidth{6, 3};
constexpr BitField kServerWidth{9, 3};     // An index into kServerBitCounts.
constexpr BitField kObjectWidth{12, 3};    // The byte count minus 1.
constexpr BitField kLocationCount{15, 3};  // The maximum value means that the count follows.
constexpr BitField kAlphabet{18, 2};
constexpr BitField kHasAffixes{20, 1};
constexpr BitField kHasExtension{21, 1};
constexpr BitField kIsDirectory{22, 1};
constexpr BitField kIsSameShard{23, 1};  // The id has the low kShardBitCount bits of the base.

// A directory has no locations, so these bits of its header are 0. With any of them, kIsDirectory
// marks a file whose version is stored without RunBase::version_offset.
constexpr BitField kLocationBits{kServerWidth.shift, 9};

// The fields of the first byte of the extension.
constexpr BitField kVersionWidth{0, 3};
constexpr BitField kChildrenKeyWidth{3, 3};
constexpr BitField kIsDelegated{6, 1};
constexpr BitField kHasNesting{7, 1};

// No extension has a version width of 0. Such a byte announces an attribute block instead.
constexpr BitField kBlockSize{3, 4};  // The maximum value means that the size follows.
constexpr BitField kExtensionFollows{7, 1};

constexpr unsigned kShardBitCount = 16;
constexpr uint8_t kWidthBytes[] = {0, 1, 2, 3, 4, 5, 6, 8};
constexpr uint8_t kServerBitCounts[] = {4, 8, 10, 12, 16, 20, 24, 32};
constexpr uint64_t kByteMasks[] = {0,
                                   0xff,
                                   0xffff,
                                   0xffffff,
                                   0xffffffff,
                                   0xffffffffff,
                                   0xffffffffffff,
                                   0xffffffffffffff,
                                   0xffffffffffffffff};

uint64_t EncodeZigzag(int64_t value) { return static_cast<uint64_t>(value) << 1 ^ value >> 63; }
uint64_t DecodeZigzag(uint64_t value) { return value >> 1 ^ -(value & 1); }
uint32_t CountBytes(uint64_t value) { return (std::bit_width(value) + 7) / 8; }

EntryType DecodeType(uint32_t header) {
  return kIsDirectory.Decode(header) && kLocationBits.Decode(header) == 0 ? EntryType::kDirectory
                                                                          : EntryType::kFile;
}

// Writes `value` and advances `output`. Returns the width, encoded as `field`.
uint32_t WriteInteger(BitField field, uint64_t value, char*& output) {
  const uint32_t width = std::min(CountBytes(value), field.GetMaxValue());
  StoreUnaligned(value, output);
  output += kWidthBytes[width];
  return field.Encode(width);
}

uint64_t ReadInteger(uint32_t width, const char*& input) {
  const size_t byte_count = kWidthBytes[width];
  const uint64_t value = LoadUnaligned<uint64_t>(input) & kByteMasks[byte_count];
  input += byte_count;
  return value;
}

// This and the next two functions advance `output`, and return their bits of the header.
uint32_t WriteId(uint64_t id, uint64_t base_id, char*& output) {
  const bool is_same_shard = std::countr_zero(id - base_id) >= int{kShardBitCount};
  const int64_t difference = static_cast<int64_t>(id - base_id) >> (is_same_shard * kShardBitCount);
  return kIsSameShard.Encode(is_same_shard) |
         WriteInteger(kIdWidth, EncodeZigzag(difference), output);
}

uint32_t WriteExtension(const StoredEntry& entry, uint64_t version, char*& output) {
  const Entry& attributes = entry.attributes;
  const uint64_t key_bits = entry.children_key ^ (attributes.is_directory() ? attributes.id : 0);
  uint32_t fields =
      kIsDelegated.Encode(entry.delegated) | kHasNesting.Encode(entry.nesting_bytes != 0);
  const bool needs_extension = version != 1 || key_bits != 0 || fields != 0;
  const uint32_t block_bytes = attributes.attribute_block.size();
  if (block_bytes != 0) [[unlikely]] {
    *output++ =
        static_cast<char>(kBlockSize.Encode(std::min(block_bytes, kBlockSize.GetMaxValue())) |
                          kExtensionFollows.Encode(needs_extension));
    if (block_bytes >= kBlockSize.GetMaxValue())
      output = StoreUnaligned<uint16_t>(block_bytes, output);
  }
  if (!needs_extension) return kHasExtension.Encode(block_bytes != 0);
  char* descriptor = output++;
  if (version == 0) {
    *output++ = 0;
    fields |= kVersionWidth.Encode(1);
  }
  fields |= WriteInteger(kVersionWidth, version, output);
  fields |= WriteInteger(kChildrenKeyWidth, key_bits, output);
  if (entry.nesting_bytes != 0) output = StoreUnaligned(entry.nesting_bytes, output);
  *descriptor = static_cast<char>(fields);
  return kHasExtension.Encode(true);
}

struct LocationWidths {
  uint32_t object_bytes = 0;
  uint32_t server_width = 0;
};

LocationWidths ChooseLocationWidths(std::span<const Location> locations) {
  Location bit_union{.object = 1};
  for (const Location& location : locations) {
    bit_union.server |= location.server;
    bit_union.object |= location.object;
  }
  uint32_t server_width = 0;
  while (uint64_t{bit_union.server} >> kServerBitCounts[server_width] != 0) ++server_width;
  return {CountBytes(bit_union.object), server_width};
}

uint32_t WriteLocations(const std::vector<Location>& locations, char*& output) {
  const auto [object_bytes, server_width] = ChooseLocationWidths(locations);
  for (const Location& location : locations) {
    StoreUnaligned(location.object, output);
    output += object_bytes;
  }
  uint64_t pending_bits = 0;
  unsigned pending_bit_count = 0;
  for (const Location& location : locations) {
    pending_bits |= uint64_t{location.server} << pending_bit_count;
    pending_bit_count += kServerBitCounts[server_width];
    StoreUnaligned(pending_bits, output);
    output += pending_bit_count / 8;
    pending_bits >>= pending_bit_count / 8 * 8;
    pending_bit_count %= 8;
  }
  output += pending_bit_count > 0;
  return kObjectWidth.Encode(object_bytes - 1) | kServerWidth.Encode(server_width);
}

// Writes the affix lengths of `name`, and returns its bits of the header.
uint32_t WriteNameFields(const PackedName& name, char*& output) {
  const bool has_affixes = name.prefix_length > 0 || name.suffix_length > 0;
  if (has_affixes) {
    output = StoreUnaligned(name.suffix_length, StoreUnaligned(name.prefix_length, output));
  }
  return kAlphabet.Encode(static_cast<uint32_t>(name.alphabet)) | kHasAffixes.Encode(has_affixes);
}

}  // namespace

char* EncodeRecord(const RunBase& base, std::string_view name, const StoredEntry& entry,
                   char* output) {
  const Entry& attributes = entry.attributes;
  char* const record = output;
  output += kHeaderBytes;
  uint32_t header = kIsDirectory.Encode(attributes.is_directory());
  header |= WriteId(attributes.id, base.id, output);
  header |= WriteInteger(kMtimeWidth, EncodeZigzag(attributes.mtime_ns - base.mtime_ns), output);
  header |= WriteInteger(kSizeWidth, attributes.size, output);
  uint64_t version = attributes.version;
  if (version > base.version_offset && !attributes.is_directory()) {
    version -= base.version_offset;
    header |= kIsDirectory.Encode(true) | kServerWidth.Encode(attributes.locations.empty());
  }
  header |= WriteExtension(entry, version, output);

  const uint32_t location_count = attributes.locations.size();
  header |= kLocationCount.Encode(std::min(location_count, kLocationCount.GetMaxValue()));
  if (location_count >= kLocationCount.GetMaxValue()) {
    output = StoreUnaligned<uint16_t>(location_count, output);
  }
  NameBuffer buffer;
  const PackedName packed = PackName(name, base.name_template, buffer);
  header |= WriteNameFields(packed, output);
  header |= WriteLocations(attributes.locations, output);
  std::memcpy(record, &header, kHeaderBytes);
  if (!attributes.attribute_block.empty()) [[unlikely]] {
    output = std::ranges::copy(attributes.attribute_block, output).out;
  }
  return std::ranges::copy(packed.infix, output).out;
}

bool IsPlainRecord(std::string_view record) {
  const auto header = LoadUnaligned<uint32_t>(record.data());
  return kHasExtension.Decode(header) == 0 && kIsDirectory.Decode(header) == 0;
}

char* RebaseRecord(const RunBase& old_base, std::string_view record, const RunBase& new_base,
                   char* output) {
  const RecordReader reader(old_base, record);
  char* const new_record = output;
  output += kHeaderBytes;
  uint32_t header = kLocationBits.Encode(kLocationBits.Decode(reader.header_));
  header |= WriteId(reader.id_, new_base.id, output);
  header |= WriteInteger(kMtimeWidth, EncodeZigzag(reader.mtime_ns_ - new_base.mtime_ns), output);
  header |= WriteInteger(kSizeWidth, reader.size_, output);
  if (reader.location_count_ >= kLocationCount.GetMaxValue()) {
    output = StoreUnaligned<uint16_t>(reader.location_count_, output);
  }
  NameBuffer name_buffer;
  NameBuffer packed_buffer;
  const PackedName name =
      old_base.name_template == new_base.name_template
          ? reader.name_
          : PackName(reader.DecodeName(name_buffer), new_base.name_template, packed_buffer);
  header |= WriteNameFields(name, output);
  std::memcpy(new_record, &header, kHeaderBytes);
  output = std::copy(reader.objects_, reader.name_.infix.data(), output);
  return std::ranges::copy(name.infix, output).out;
}

size_t CountLocationBits(std::span<const Location> locations) {
  const auto [object_bytes, server_width] = ChooseLocationWidths(locations);
  return locations.size() * (8 * object_bytes + kServerBitCounts[server_width]);
}

EntryType DecodeRecordType(std::string_view record) {
  return DecodeType(LoadUnaligned<uint32_t>(record.data()));
}

bool HasAttributeBlock(std::string_view record) {
  return kHasExtension.Decode(LoadUnaligned<uint32_t>(record.data())) != 0 &&
         RecordReader({}, record).attribute_bytes() > 0;
}

RecordReader::RecordReader(const RunBase& base, std::string_view record)
    : header_(LoadUnaligned<uint32_t>(record.data())), name_template_(base.name_template) {
  const uint32_t header = header_;
  const char* input = record.data() + kHeaderBytes;
  id_ = base.id + (DecodeZigzag(ReadInteger(kIdWidth.Decode(header), input))
                   << (kIsSameShard.Decode(header) * kShardBitCount));
  mtime_ns_ = base.mtime_ns + DecodeZigzag(ReadInteger(kMtimeWidth.Decode(header), input));
  size_ = ReadInteger(kSizeWidth.Decode(header), input);
  const bool is_directory = DecodeType(header) == EntryType::kDirectory;
  children_key_ = is_directory ? id_ : 0;
  bool has_extension = kHasExtension.Decode(header);
  if (has_extension && kVersionWidth.Decode(*input) == 0) {
    const auto fields = static_cast<uint8_t>(*input++);
    has_extension = kExtensionFollows.Decode(fields);
    attribute_bytes_ = kBlockSize.Decode(fields);
    if (attribute_bytes_ == kBlockSize.GetMaxValue()) attribute_bytes_ = ReadInteger(2, input);
  }
  if (has_extension) {
    const auto fields = static_cast<uint8_t>(*input++);
    delegated_ = kIsDelegated.Decode(fields);
    version_ = ReadInteger(kVersionWidth.Decode(fields), input);
    children_key_ ^= ReadInteger(kChildrenKeyWidth.Decode(fields), input);
    nesting_bytes_ = ReadInteger(2 * kHasNesting.Decode(fields), input);
  }
  if (kIsDirectory.Decode(header) && !is_directory) version_ += base.version_offset;
  location_count_ = kLocationCount.Decode(header);
  if (location_count_ == kLocationCount.GetMaxValue()) location_count_ = ReadInteger(2, input);
  const uint64_t affix_lengths = ReadInteger(2 * kHasAffixes.Decode(header), input);
  objects_ = input;

  const size_t location_bit_count =
      8 * (kObjectWidth.Decode(header) + 1) + kServerBitCounts[kServerWidth.Decode(header)];
  const size_t name_offset =
      input - record.data() + (location_count_ * location_bit_count + 7) / 8 + attribute_bytes_;
  truncated_ = name_offset > record.size();
  name_ = {.prefix_length = static_cast<uint8_t>(affix_lengths),
           .suffix_length = static_cast<uint8_t>(affix_lengths >> 8),
           .alphabet = static_cast<Alphabet>(kAlphabet.Decode(header)),
           .infix = record.substr(std::min(name_offset, record.size()))};
}

bool RecordReader::IsValid() const {
  return !truncated_ && location_count_ <= kMaxLocationCount &&
         attribute_bytes_ <= kMaxAttributeBlockBytes && IsValidPackedName(name_, name_template_);
}

void RecordReader::DecodeEntry(StoredEntry& entry) const {
  Entry& attributes = entry.attributes;
  attributes.id = id_;
  attributes.type = DecodeType(header_);
  attributes.size = size_;
  attributes.mtime_ns = static_cast<int64_t>(mtime_ns_);
  attributes.version = version_;
  attributes.attribute_block.clear();
  if (attribute_bytes_ != 0) [[unlikely]] {
    attributes.attribute_block.assign(name_.infix.data() - attribute_bytes_, attribute_bytes_);
  }
  entry.children_key = children_key_;
  entry.delegated = delegated_;
  entry.nesting_bytes = nesting_bytes_;

  const size_t object_bytes = kObjectWidth.Decode(header_) + 1;
  const size_t server_bit_count = kServerBitCounts[kServerWidth.Decode(header_)];
  const uint64_t server_mask = (uint64_t{1} << server_bit_count) - 1;
  const char* object = objects_;
  const char* servers = objects_ + location_count_ * object_bytes;
  size_t bit_offset = 0;
  attributes.locations.resize(location_count_);
  for (Location& location : attributes.locations) {
    location.object = LoadUnaligned<uint64_t>(object) & kByteMasks[object_bytes];
    location.server =
        LoadUnaligned<uint64_t>(servers + bit_offset / 8) >> bit_offset % 8 & server_mask;
    object += object_bytes;
    bit_offset += server_bit_count;
  }
}

}  // namespace ridgeway::tree
