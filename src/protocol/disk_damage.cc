#include "protocol/disk_damage.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

namespace ridgeway {

std::vector<std::string> DescribeDiskDamage(NodeId node, const pb::DiskDamage& damage) {
  std::vector<std::string> messages;
  if (damage.damaged_file_count() > 0) {
    const bool is_partial = std::cmp_less(damage.damaged_files_size(), damage.damaged_file_count());
    messages.push_back(
        fmt::format("node {} has damaged files; keep it running until it has repaired them: {}{}",
                    node, fmt::join(damage.damaged_files(), ", "), is_partial ? " and more" : ""));
    if (!damage.repair_error().empty()) {
      messages.back() += fmt::format(" (the last attempt failed with {})", damage.repair_error());
    }
  }
  if (!damage.mismatched_groups().empty()) {
    messages.push_back(
        fmt::format("node {} has replicas whose states differ from their peers', and which serve "
                    "nothing; drain "
                    "it if no other node of these shards is named (0 is the controller): {}",
                    node, fmt::join(damage.mismatched_groups(), ", ")));
  }
  return messages;
}

}  // namespace ridgeway
