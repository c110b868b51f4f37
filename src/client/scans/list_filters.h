#pragma once

#include <string_view>

#include "base/coding.h"
#include "base/errors.h"
#include "base/name_hash.h"
#include "ridgeway/operations.h"

namespace ridgeway {

// Validates the filters of a listing, and returns the name hashes of `part`.
inline Result<HashRange> GetListedHashes(ListPart part, std::string_view name_prefix) {
  if (part.index >= part.count) {
    return MakeArgumentError("the part index {} is not below the part count {}", part.index,
                             part.count);
  }
  if (name_prefix.size() > kMaxNameBytes || name_prefix.find('/') != std::string_view::npos) {
    return MakeArgumentError("prefix {} has a slash or more than {} bytes, which no name has",
                             QuoteExcerpt(name_prefix), kMaxNameBytes);
  }
  const auto get_first_hash = [&](uint64_t index) {
    return index * (uint64_t{kMaxNameHash} + 1) / part.count;
  };
  return HashRange{static_cast<NameHash>(get_first_hash(part.index)),
                   static_cast<NameHash>(get_first_hash(part.index + 1) - 1)};
}

// The Extensions::fields of kNamePrefixExtension.
inline std::string EncodePrefixField(std::string_view name_prefix) {
  // AppendBytes to a local string causes a false -Warray-bounds in GCC 12.
  char length[kMaxVarintBytes];
  return std::string(length, EncodeVarint(name_prefix.size(), length)).append(name_prefix);
}

}  // namespace ridgeway
