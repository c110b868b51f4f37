#pragma once

#include <string>

#include "node/control/cluster_snapshot.h"

namespace ridgeway {

// The document that dashboard.js reads, without its events. Control characters and invalid UTF-8 in
// paths are escaped as QuoteText does. Omits the partitions beyond `max_partition_bytes`, and then
// has a warning.
std::string FormatSnapshotJson(const ClusterSnapshot& snapshot,
                               uint64_t max_partition_bytes = UINT64_MAX);

// Returns `snapshot_json`, a result of FormatSnapshotJson, with the events after `after_sequence`.
std::string AddEventsJson(std::string_view snapshot_json, const std::deque<pb::Event>& events,
                          uint64_t after_sequence);

}  // namespace ridgeway
