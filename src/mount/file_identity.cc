#include "mount/file_identity.h"

#include <absl/strings/numbers.h>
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

std::optional<UserAttributes> AdvanceGeneration(const Attributes& current, uint64_t version,
                                                int64_t change_time_ns) {
  UserAttributes attributes = current.user_attributes.value_or(UserAttributes());
  std::string& generation = attributes[std::string(kGenerationAttribute)];
  generation = fmt::format("{:x}.{:x}", version, change_time_ns);
  if (!IsWithinLimits(attributes)) generation.resize(generation.find('.'));
  if (!IsWithinLimits(attributes)) return std::nullopt;
  return attributes;
}

std::optional<int64_t> FindChangeTimeNs(const Attributes& attributes) {
  if (!attributes.user_attributes) return std::nullopt;
  const auto generation = attributes.user_attributes->find(std::string(kGenerationAttribute));
  if (generation == attributes.user_attributes->end()) return std::nullopt;
  const size_t dot_offset = generation->second.find('.');
  int64_t time_ns = 0;
  if (dot_offset == std::string::npos ||
      !absl::SimpleHexAtoi(generation->second.substr(dot_offset + 1), &time_ns)) {
    return std::nullopt;
  }
  return time_ns;
}

bool IsWithinLimits(const UserAttributes& attributes) {
  size_t byte_count = 0;
  for (const auto& [name, value] : attributes) byte_count += name.size() + value.size();
  return byte_count <= kMaxUserAttributeBytes && attributes.size() <= kMaxUserAttributeCount;
}

}  // namespace ridgeway::mount
