#pragma once

#include <string>

#include "cli/session.h"

namespace ridgeway {

struct CheckOutput {
  std::string json_text;
  std::string text;
  Status status;  // corruption if the check found a problem.
};

// Runs `admin check`, and prints nothing.
Result<CheckOutput> CheckCluster(Session& session);

}  // namespace ridgeway
