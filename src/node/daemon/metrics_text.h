#pragma once

#include <string>

#include "node/reporting/node_metrics.h"
#include "runtime/linux/loop/slice_monitor.h"
#include "runtime/linux/server/node_endpoint.h"

namespace ridgeway {

struct DaemonMetrics {
  NodeMetrics node;
  NodeEndpointStatistics endpoint;
  SliceHistograms slices;
  uint64_t memory_reserve_bytes = 0;  // See NodeOptions.
};

// In the Prometheus text format. No label holds a user's text.
std::string FormatMetrics(const DaemonMetrics& metrics);

}  // namespace ridgeway
