#pragma once

#include <string>

#include "admin/file_scrub.h"
#include "admin/session.h"

namespace ridgeway {

struct CheckOutput {
  std::string json_text;
  std::string text;
  Status status;  // corruption if the check found a problem.
};

// Runs `admin check`, and prints nothing. Unless `skips_locations`, it searches for shared
// locations while the garbage queue is on. It reads no disk, but includes `scrub` in its output.
Result<CheckOutput> CheckCluster(Session& session, bool skips_locations, ScrubReport scrub = {});

}  // namespace ridgeway
