#pragma once

#include <string>

#include "node/node_metrics.h"
#include "runtime/linux/node_endpoint.h"

namespace ridgeway {

struct DaemonMetrics {
  NodeMetrics node;
  NodeEndpointStatistics endpoint;
};

// In the Prometheus text format. No label holds a user's text.
std::string FormatMetrics(const DaemonMetrics& metrics);

}  // namespace ridgeway
