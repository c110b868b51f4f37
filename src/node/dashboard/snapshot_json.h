#pragma once

#include <string>

#include "node/control/cluster_snapshot.h"

namespace ridgeway {

// The document that dashboard.js reads. Control characters and invalid UTF-8 in paths are escaped
// as QuoteText does.
// Omits the events up to `after_sequence`.
std::string FormatSnapshotJson(const ClusterSnapshot& snapshot, uint64_t after_sequence = 0);

}  // namespace ridgeway
