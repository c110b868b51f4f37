#pragma once

#include <string>

#include "node/control/cluster_snapshot.h"

namespace ridgeway {

// The document that dashboard.js reads. Control characters and invalid UTF-8 in paths are escaped
// as QuoteText does.
std::string FormatSnapshotJson(const ClusterSnapshot& snapshot);

}  // namespace ridgeway
