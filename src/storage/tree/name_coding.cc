#include "storage/tree/name_coding.h"

#include <algorithm>
#include <bit>

#include "storage/tree/unaligned.h"

namespace ridgeway::tree {
namespace {

// The first 16 symbols are the hexadecimal digits. Every 16-bit word decodes within the array.
constexpr char kSymbols[41] = "0123456789abcdefghijklmnopqrstuvwxyz._-";
constexpr unsigned kRadix = 40;
constexpr uint8_t kPaddingCode = 39;
constexpr uint8_t kInvalidCode = 0xff;
constexpr size_t kMinDigestLength = 16;

constexpr auto kCodes = [] {
  std::array<uint8_t, 256> codes{};
  codes.fill(kInvalidCode);
  for (uint8_t code = 0; code < kPaddingCode; ++code) {
    codes[static_cast<uint8_t>(kSymbols[code])] = code;
  }
  return codes;
}();

constexpr auto kHexPairs = [] {
  std::array<uint16_t, 256> pairs{};
  for (size_t byte = 0; byte < pairs.size(); ++byte) {
    pairs[byte] = kSymbols[byte & 0xf] | kSymbols[byte >> 4] << 8;
  }
  return pairs;
}();

uint8_t GetCode(char symbol) { return kCodes[static_cast<uint8_t>(symbol)]; }

// Returns the number of equal bytes at the starts of `left` and `right`.
size_t CountCommonPrefix(std::string_view left, std::string_view right) {
  const size_t max_length = std::min(left.size(), right.size());
  size_t length = 0;
  for (; length + sizeof(uint64_t) <= max_length; length += sizeof(uint64_t)) {
    const uint64_t difference =
        LoadUnaligned<uint64_t>(&left[length]) ^ LoadUnaligned<uint64_t>(&right[length]);
    if (difference != 0) return length + std::countr_zero(difference) / 8;
  }
  while (length < max_length && left[length] == right[length]) ++length;
  return length;
}

size_t CountCommonSuffix(std::string_view left, std::string_view right) {
  const size_t max_length = std::min(left.size(), right.size());
  size_t length = 0;
  for (; length + sizeof(uint64_t) <= max_length; length += sizeof(uint64_t)) {
    const size_t offset = length + sizeof(uint64_t);
    const uint64_t difference = LoadUnaligned<uint64_t>(&left[left.size() - offset]) ^
                                LoadUnaligned<uint64_t>(&right[right.size() - offset]);
    if (difference != 0) return length + std::countl_zero(difference) / 8;
  }
  while (length < max_length && left.rbegin()[length] == right.rbegin()[length]) ++length;
  return length;
}

void PackInfix(std::string_view infix, NameBuffer& buffer, PackedName& packed) {
  NameBuffer codes;
  uint8_t code_union = 0;
  for (size_t index = 0; index < infix.size(); ++index) {
    codes[index] = GetCode(infix[index]);
    code_union |= codes[index];
  }
  char* output = buffer.data();
  if (code_union == kInvalidCode) {
    packed.infix = infix;
    return;
  }
  if (code_union < 16) {
    packed.alphabet = infix.size() % 2 == 0 ? Alphabet::kHexEven : Alphabet::kHexOdd;
    codes[infix.size()] = 0;
    for (size_t index = 0; index < infix.size(); index += 2) {
      *output++ = codes[index] | codes[index + 1] << 4;
    }
  } else {
    packed.alphabet = Alphabet::kBase40;
    codes[infix.size()] = codes[infix.size() + 1] = kPaddingCode;
    for (size_t index = 0; index < infix.size(); index += 3) {
      output = StoreUnaligned<uint16_t>(
          codes[index] + kRadix * (codes[index + 1] + kRadix * codes[index + 2]), output);
    }
  }
  packed.infix = {buffer.data(), output};
}

// Returns more than kMaxNameBytes if the infix is malformed.
size_t GetInfixLength(const PackedName& name) {
  const size_t byte_count = name.infix.size();
  if (name.alphabet == Alphabet::kBinary) return byte_count;
  if (name.alphabet != Alphabet::kBase40) {
    return 2 * byte_count - (name.alphabet == Alphabet::kHexOdd);
  }
  if (byte_count == 0 || byte_count % 2 != 0) return SIZE_MAX;
  const unsigned last_word = LoadUnaligned<uint16_t>(&name.infix[byte_count - 2]);
  return byte_count / 2 * 3 - (last_word / kRadix % kRadix == kPaddingCode) -
         (last_word / (kRadix * kRadix) == kPaddingCode);
}

void UnpackInfix(const PackedName& name, char* output) {
  if (name.alphabet == Alphabet::kBinary) {
    std::ranges::copy(name.infix, output);
  } else if (name.alphabet == Alphabet::kBase40) {
    for (size_t index = 0; index < name.infix.size(); index += 2) {
      const unsigned word = LoadUnaligned<uint16_t>(&name.infix[index]);
      *output++ = kSymbols[word % kRadix];
      *output++ = kSymbols[word / kRadix % kRadix];
      *output++ = kSymbols[word / (kRadix * kRadix)];
    }
  } else {
    for (const char byte : name.infix) {
      output = StoreUnaligned(kHexPairs[static_cast<uint8_t>(byte)], output);
    }
  }
}

}  // namespace

std::string_view MakeNameTemplate(std::string_view name, NameBuffer& buffer) {
  size_t digest_begin = 0;
  for (size_t index = 0; index <= name.size(); ++index) {
    if (index < name.size() && GetCode(name[index]) < 16) continue;
    if (index - digest_begin >= kMinDigestLength) {
      char* output = std::copy_n(name.data(), digest_begin, buffer.data());
      return {buffer.data(), std::ranges::copy(name.substr(index), output).out};
    }
    digest_begin = index + 1;
  }
  return name;
}

PackedName PackName(std::string_view name, std::string_view name_template, NameBuffer& buffer) {
  const size_t prefix_length = CountCommonPrefix(name, name_template);
  const std::string_view remainder = name.substr(prefix_length);
  const size_t suffix_length = CountCommonSuffix(remainder, name_template);
  PackedName packed;
  // The two lengths take two bytes, so shorter affixes save nothing.
  if (prefix_length + suffix_length > 2) {
    packed.prefix_length = prefix_length;
    packed.suffix_length = suffix_length;
    name = remainder.substr(0, remainder.size() - suffix_length);
  }
  PackInfix(name, buffer, packed);
  return packed;
}

bool IsValidPackedName(const PackedName& name, std::string_view name_template) {
  const size_t affix_length = name.prefix_length + name.suffix_length;
  return std::max(name.prefix_length, name.suffix_length) <= name_template.size() &&
         affix_length <= kMaxNameBytes && GetInfixLength(name) <= kMaxNameBytes - affix_length;
}

std::string_view UnpackName(const PackedName& name, std::string_view name_template,
                            NameBuffer& buffer) {
  char* infix = std::ranges::copy(name_template.substr(0, name.prefix_length), buffer.data()).out;
  UnpackInfix(name, infix);
  const std::string_view suffix = name_template.substr(name_template.size() - name.suffix_length);
  return {buffer.data(), std::ranges::copy(suffix, infix + GetInfixLength(name)).out};
}

}  // namespace ridgeway::tree
