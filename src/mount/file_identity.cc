#include "mount/file_identity.h"

#include <fmt/format.h>

namespace ridgeway::mount {
namespace {

UserAttributes GetUserAttributes(const Entry& entry) {
  return entry.GetAttributes().user_attributes.value_or(UserAttributes());
}

std::string GetGeneration(const Entry& entry) {
  return GetUserAttributes(entry)[std::string(kGenerationAttribute)];
}

}  // namespace

bool IsSameNode(const Entry& first, const Entry& second) {
  if (first.is_directory() || second.is_directory()) {
    return first.type == second.type && first.id == second.id;
  }
  if (first.id != second.id || first.size != second.size || first.locations != second.locations) {
    return false;
  }
  if (first.attribute_block == second.attribute_block) return true;
  const Attributes first_attributes = first.GetAttributes();
  const Attributes second_attributes = second.GetAttributes();
  return (first.locations.empty() || first_attributes.layout == second_attributes.layout) &&
         first_attributes.link_target == second_attributes.link_target;
}

bool IsRepairOf(const Entry& former, const Entry& current) {
  return former.id == current.id && former.size == current.size &&
         former.mtime_ns == current.mtime_ns && GetGeneration(former) == GetGeneration(current);
}

std::optional<UserAttributes> AdvanceGeneration(const Entry& entry) {
  UserAttributes attributes = GetUserAttributes(entry);
  attributes[std::string(kGenerationAttribute)] = fmt::format("{:x}", entry.version);
  if (!IsWithinLimits(attributes)) return std::nullopt;
  return attributes;
}

bool IsWithinLimits(const UserAttributes& attributes) {
  size_t byte_count = 0;
  for (const auto& [name, value] : attributes) byte_count += name.size() + value.size();
  return byte_count <= kMaxUserAttributeBytes && attributes.size() <= kMaxUserAttributeCount;
}

}  // namespace ridgeway::mount
