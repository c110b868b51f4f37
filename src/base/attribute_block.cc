#include "base/attribute_block.h"

#include "base/check.h"
#include "base/coding.h"
#include "base/errors.h"
#include "ridgeway/entry.h"

namespace ridgeway {
namespace {

using enum AttributeFields::Flag;

Status CheckUserAttributes(std::string_view encoded) {
  size_t count = 0;
  size_t total_bytes = 0;
  std::string_view previous_name;
  for (ByteReader reader(encoded); !reader.empty(); ++count) {
    const std::string_view name = reader.ReadBytes();
    total_bytes += name.size() + reader.ReadBytes().size();
    if (reader.ok() &&
        (name.empty() || name.size() > kMaxNameBytes || name.find('\0') != name.npos)) {
      return MakeArgumentError("user attribute name {} must have 1 to {} bytes and no NUL",
                               QuoteExcerpt(name), kMaxNameBytes);
    }
    if (!reader.ok() || name <= std::exchange(previous_name, name)) {
      return MakeArgumentError("the user attributes are truncated or not sorted");
    }
  }
  if (count > kMaxUserAttributeCount) {
    return MakeArgumentError("there are {} user attributes; the limit is {}", count,
                             kMaxUserAttributeCount);
  }
  if (total_bytes <= kMaxUserAttributeBytes) return {};
  return MakeArgumentError("the names and values of user_attributes have {} bytes; the limit is {}",
                           total_bytes, kMaxUserAttributeBytes);
}

Status CheckLayout(const Layout& layout) {
  if (layout.kind < LayoutKind::kCopies || layout.kind > LayoutKind::kStripes) {
    return MakeArgumentError("layout kind {} is unknown", static_cast<int>(layout.kind));
  }
  if ((layout.kind == LayoutKind::kStripes) == (layout.stripe_bytes > 0)) return {};
  return MakeArgumentError("layout {} needs stripe_bytes {}, but it is {}",
                           GetLayoutName(layout.kind), layout.stripe_bytes == 0 ? "above 0" : "0",
                           layout.stripe_bytes);
}

Status CheckFields(const AttributeFields& fields) {
  if (fields.mode > kMaxMode) {
    return MakeArgumentError("mode {:#o} exceeds {:#o}; pass only the permission bits", fields.mode,
                             kMaxMode);
  }
  const std::string_view target = fields.link_target;
  if (fields.Has(kLinkTarget) &&
      (target.empty() || target.size() > kMaxLinkTargetBytes || target.find('\0') != target.npos)) {
    return MakeArgumentError("link_target {} must have 1 to {} bytes and no NUL",
                             QuoteExcerpt(target), kMaxLinkTargetBytes);
  }
  if (fields.Has(kLinkTarget) && fields.Has(kLayout)) {
    return MakeArgumentError("a symbolic link cannot have a layout");
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckLayout(fields.layout));
  return CheckUserAttributes(fields.user_attributes);
}

AttributeFields ReadFields(ByteReader& reader) {
  AttributeFields fields;
  if (reader.empty()) return fields;
  fields.flags = reader.ReadBoundedVarint(kAllFlags);
  if (fields.flags == 0) reader.Fail();
  if (fields.Has(kMode)) fields.mode = reader.ReadBoundedVarint(UINT32_MAX);
  if (fields.Has(kUid)) fields.uid = reader.ReadBoundedVarint(UINT32_MAX);
  if (fields.Has(kGid)) fields.gid = reader.ReadBoundedVarint(UINT32_MAX);
  if (fields.Has(kLinkTarget)) fields.link_target = reader.ReadBytes();
  if (fields.Has(kLayout)) fields.layout.kind = reader.ReadFixed<LayoutKind>();
  if (fields.layout.kind == LayoutKind::kStripes) fields.layout.stripe_bytes = reader.ReadVarint();
  if (fields.Has(kUserAttributes)) fields.user_attributes = reader.ReadBytes();
  if (fields.Has(kSeal)) fields.seal_id = reader.ReadVarint();
  return fields;
}

std::string WriteFields(const AttributeFields& fields) {
  std::string block;
  if (fields.flags == 0) return block;
  AppendVarint(fields.flags, block);
  if (fields.Has(kMode)) AppendVarint(fields.mode, block);
  if (fields.Has(kUid)) AppendVarint(fields.uid, block);
  if (fields.Has(kGid)) AppendVarint(fields.gid, block);
  if (fields.Has(kLinkTarget)) AppendBytes(fields.link_target, block);
  if (fields.Has(kLayout)) {
    AppendFixed(fields.layout.kind, block);
    if (fields.layout.kind == LayoutKind::kStripes) AppendVarint(fields.layout.stripe_bytes, block);
  }
  if (fields.Has(kUserAttributes)) AppendBytes(fields.user_attributes, block);
  if (fields.Has(kSeal)) AppendVarint(fields.seal_id, block);
  return block;
}

// The flags below kSeal are in the first byte.
bool HasFlag(std::string_view block, AttributeFields::Flag flag) {
  return !block.empty() && (static_cast<uint8_t>(block[0]) & flag) != 0;
}

}  // namespace

Result<AttributeFields> AttributeFields::Parse(std::string_view block) {
  ByteReader reader(block);
  const AttributeFields fields = ReadFields(reader);
  if (!reader.ok() || !reader.empty() || block.size() > kMaxAttributeBlockBytes) {
    return MakeArgumentError("the attribute block of {} bytes is malformed", block.size());
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckFields(fields));
  return fields;
}

AttributeFields AttributeFields::ParseValid(std::string_view block) {
  ByteReader reader(block);
  return ReadFields(reader);
}

std::string AttributeFields::Encode() const {
  AttributeFields stored = *this;
  if (user_attributes.empty()) stored.flags &= ~kUserAttributes;
  return WriteFields(stored);
}

void AttributeFields::Merge(const AttributeFields& change) {
  flags |= change.flags;
  if (change.Has(kMode)) mode = change.mode;
  if (change.Has(kUid)) uid = change.uid;
  if (change.Has(kGid)) gid = change.gid;
  if (change.Has(kLinkTarget)) link_target = change.link_target;
  if (change.Has(kLayout)) layout = change.layout;
  if (change.Has(kUserAttributes)) user_attributes = change.user_attributes;
  if (change.Has(kSeal)) seal_id = change.seal_id;
}

void AttributeFields::SetSealId(uint64_t id) {
  flags = id != 0 ? flags | kSeal : flags & ~kSeal;
  seal_id = id;
}

Result<std::string> EncodeAttributes(const Attributes& attributes) {
  std::string user_attributes;
  if (attributes.user_attributes) {
    for (const auto& [name, value] : *attributes.user_attributes) {
      AppendBytes(name, user_attributes);
      AppendBytes(value, user_attributes);
    }
  }
  const AttributeFields fields{
      .flags = (attributes.mode ? kMode : 0U) | (attributes.uid ? kUid : 0U) |
               (attributes.gid ? kGid : 0U) | (attributes.link_target ? kLinkTarget : 0U) |
               (attributes.layout ? kLayout : 0U) |
               (attributes.user_attributes ? kUserAttributes : 0U) |
               (attributes.is_shared ? kShared : 0U),
      .mode = attributes.mode.value_or(0),
      .uid = attributes.uid.value_or(0),
      .gid = attributes.gid.value_or(0),
      .link_target = attributes.link_target ? *attributes.link_target : std::string_view(),
      .layout = attributes.layout.value_or(Layout()),
      .user_attributes = user_attributes};
  RIDGEWAY_RETURN_IF_ERROR(CheckFields(fields));
  return WriteFields(fields);
}

std::string ReplaceSealId(std::string_view block, uint64_t seal_id) {
  AttributeFields fields = AttributeFields::ParseValid(block);
  fields.SetSealId(seal_id);
  return fields.Encode();
}

std::string_view GetLayoutName(LayoutKind kind) {
  if (kind == LayoutKind::kCopies) return "copies";
  return kind == LayoutKind::kConcatenation ? "concatenation" : "stripes";
}

Result<LayoutKind> ParseLayoutName(std::string_view name) {
  using enum LayoutKind;
  for (const LayoutKind kind : {kCopies, kConcatenation, kStripes}) {
    if (name == GetLayoutName(kind)) return kind;
  }
  return MakeArgumentError("layout {} is not copies, concatenation or stripes", QuoteExcerpt(name));
}

Attributes DecodeAttributes(std::string_view block) {
  const AttributeFields fields = AttributeFields::ParseValid(block);
  Attributes attributes;
  if (fields.Has(kMode)) attributes.mode = fields.mode;
  if (fields.Has(kUid)) attributes.uid = fields.uid;
  if (fields.Has(kGid)) attributes.gid = fields.gid;
  if (fields.Has(kLinkTarget)) attributes.link_target = fields.link_target;
  if (fields.Has(kLayout)) attributes.layout = fields.layout;
  attributes.is_shared = fields.Has(kShared);
  if (fields.Has(kUserAttributes)) attributes.user_attributes.emplace();
  for (ByteReader reader(fields.user_attributes); !reader.empty();) {
    const std::string_view name = reader.ReadBytes();
    attributes.user_attributes->emplace(name, reader.ReadBytes());
  }
  return attributes;
}

Attributes Entry::GetAttributes() const { return DecodeAttributes(attribute_block); }

std::optional<uint64_t> Entry::GetSealId() const {
  const AttributeFields fields = AttributeFields::ParseValid(attribute_block);
  return fields.Has(kSeal) ? std::optional(fields.seal_id) : std::nullopt;
}

bool Entry::is_symlink() const { return HasFlag(attribute_block, kLinkTarget); }

bool Entry::is_shared() const { return HasFlag(attribute_block, kShared); }

}  // namespace ridgeway
