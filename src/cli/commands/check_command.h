#pragma once

#include <string>

#include "cli/session.h"

namespace ridgeway {

struct CheckOutput {
  std::string json_text;
  std::string text;
  Status status;  // corruption if the check found a problem.
};

// Runs `admin check`, and prints nothing. Unless `skips_locations`, it searches for shared
// locations while the garbage queue is on.
Result<CheckOutput> CheckCluster(Session& session, bool skips_locations);

}  // namespace ridgeway
