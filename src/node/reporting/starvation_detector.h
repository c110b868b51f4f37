#pragma once

#include "node/local_replicas.h"

namespace ridgeway {

// Moves the leaderships off a node whose writes wait because its event loop rarely gets a core.
class StarvationDetector {
 public:
  // Call it for each window of `load`. `loop_cpu_fraction` is the share of that window for which
  // the loop ran, or 0 if that is unknown.
  void ObserveWindow(const pb::NodeLoad& load, double loop_cpu_fraction,
                     const LocalReplicas& replicas);

 private:
  int slow_window_count_ = 0;  // Consecutive.
};

}  // namespace ridgeway
