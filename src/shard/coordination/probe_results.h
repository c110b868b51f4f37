#pragma once

#include <memory>
#include <optional>

#include "shard/coordination/subtree_probe.h"
#include "shard/state/quota_ceiling.h"

namespace ridgeway {

// What the leader has learned about a write's participants before its transaction begins.
struct ProbeResults {
  bool has_passed_rename_probe = false;
  // What the renamed directory inherits at the destination, if the RenameProbe has learned that.
  std::optional<RestrictionList> inherited_restrictions;
  std::unique_ptr<SubtreeProbe> subtree_probe;
};

}  // namespace ridgeway
