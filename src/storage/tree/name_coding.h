#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "ridgeway/entry.h"

// A name is stored as the lengths of the prefix and the suffix that it shares with a template, and
// the remaining infix in the densest alphabet that contains all of its characters.
namespace ridgeway::tree {

enum class Alphabet : uint8_t {
  kBinary = 0,
  kHexEven = 1,  // Two of [0-9a-f] in each byte, low nibble first.
  kHexOdd = 2,   // The same, with the last nibble unused.
  kBase40 = 3,   // Three of [0-9a-z._-] or padding in each 16-bit word, lowest digit first.
};

struct PackedName {
  uint8_t prefix_length = 0;
  uint8_t suffix_length = 0;
  Alphabet alphabet = Alphabet::kBinary;
  std::string_view infix;
};

// Has room for the padding symbols after the longest name.
using NameBuffer = std::array<char, kMaxNameBytes + 3>;

// Returns a template for names that resemble `name`: `name` without a long hexadecimal digest,
// which no other name would share. The result points into `name` or `buffer`.
std::string_view MakeNameTemplate(std::string_view name, NameBuffer& buffer);

// The result points into `name` or `buffer`.
PackedName PackName(std::string_view name, std::string_view name_template, NameBuffer& buffer);

bool IsValidPackedName(const PackedName& name, std::string_view name_template);

// Requires IsValidPackedName. The result points into `buffer`.
std::string_view UnpackName(const PackedName& name, std::string_view name_template,
                            NameBuffer& buffer);

}  // namespace ridgeway::tree
