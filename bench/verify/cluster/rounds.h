#pragma once

#include <functional>
#include <iosfwd>
#include <vector>

#include "bench/verify/cluster/load_driver.h"
#include "bench/verify/cluster/report.h"

namespace ridgeway::verify {

struct FaultTestOptions {
  uint64_t seed = 0;
  Duration duration = 60s;  // No round starts later, except that each kind of fault gets one.
  LoadOptions load;
  std::vector<FaultKind> faults = {FaultKind::kNone};  // The rounds take them in turn.
  Duration max_write_delay = 500ms;
  std::ostream* history_output = nullptr;
  std::function<bool()> is_interrupted = [] { return false; };
};

// Runs rounds until the duration has passed or one fails, and adds their findings to `report`. A
// round is a new workload under one fault. Its directory is read in full after its own fault and
// again after the next round's, and is then checked and, if it passed, removed.
//
// `cluster` may be null if every fault is kNone. An error means that the test could not go on, for
// example because a node crashed or did not recover; the history up to there is still checked.
Status RunFaultTest(const FaultTestOptions& options, const ClientConfig& config,
                    TargetCluster* cluster, Report& report);

}  // namespace ridgeway::verify
