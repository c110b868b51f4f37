#pragma once

#include <string>

#include "node/node_metrics.h"
#include "runtime/linux/node_endpoint.h"
#include "runtime/linux/slice_monitor.h"

namespace ridgeway {

struct DaemonMetrics {
  NodeMetrics node;
  NodeEndpointStatistics endpoint;
  SliceHistograms slices;
};

// In the Prometheus text format. No label holds a user's text.
std::string FormatMetrics(const DaemonMetrics& metrics);

}  // namespace ridgeway
