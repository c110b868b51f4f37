#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ridgeway/attributes.h"
#include "ridgeway/status.h"

// An attribute block is the one encoding of an entry's optional attributes: in pages of the tree,
// requests, replies and backups. It is empty, or a varint of AttributeFields::Flag that is not 0,
// and the fields that it names, in the order of their bits. Integers are varints, and a string has
// its length before it.
namespace ridgeway {

// Of attributes, symbolic links, conditional creates, name prefixes and seals.
inline constexpr uint32_t kAttributeFeatureVersion = 6;

// The flags, the integers and the lengths take at most 64 bytes, and 3 for each user attribute.
inline constexpr size_t kMaxAttributeBlockBytes =
    64 + kMaxLinkTargetBytes + kMaxUserAttributeBytes + 3 * kMaxUserAttributeCount;

// A parsed block. Its views point into the block.
struct AttributeFields {
  enum Flag : uint32_t {
    kMode = 1,
    kUid = 2,
    kGid = 4,
    kLinkTarget = 8,
    kLayout = 16,          // The kind (1 byte), and for stripes their size.
    kUserAttributes = 32,  // A string of names and values, sorted by name.
    kShared = 64,          // Has no field. Another file may have the locations of this one.
    kSeal = 128,           // The directory is the root of a sealed tree.

    kFileFlags = kLinkTarget | kLayout | kShared,
    kSettableFlags = kSeal - 1,  // By a request.
    kAllFlags = 2 * kSeal - 1,
  };

  // Fails with invalid_argument if `block` is malformed or exceeds a limit.
  static Result<AttributeFields> Parse(std::string_view block);

  // For a block that was validated before it was stored.
  static AttributeFields ParseValid(std::string_view block);

  // Omits user attributes of which there is none.
  std::string Encode() const;

  bool Has(uint32_t any_flags) const { return (flags & any_flags) != 0; }

  // Takes each field that `change` has.
  void Merge(const AttributeFields& change);

  // 0 removes the seal.
  void SetSealId(uint64_t id);

  uint32_t flags = 0;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::string_view link_target;
  Layout layout;
  std::string_view user_attributes;
  uint64_t seal_id = 0;
};

// Returns the block of a request, in which empty user attributes stand for their removal. Fails
// with invalid_argument, and a message that names the attribute.
Result<std::string> EncodeAttributes(const Attributes& attributes);

Attributes DecodeAttributes(std::string_view block);

// Returns `block` with the seal `seal_id`, or without a seal if that is 0.
std::string ReplaceSealId(std::string_view block, uint64_t seal_id);

// "copies", "concatenation" or "stripes".
std::string_view GetLayoutName(LayoutKind kind);
Result<LayoutKind> ParseLayoutName(std::string_view name);

}  // namespace ridgeway
