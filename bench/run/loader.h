#pragma once

#include <cstdint>

#include "bench/model/namespace_model.h"
#include "ridgeway/client_config.h"

namespace ridgeway::bench {

// Creates the entries of `model` in the cluster, and returns when all of them are there.
//
// Marker files in "<root>/.load" record the finished steps, so a loaded namespace costs one lookup
// and an interrupted load resumes. Machine 0 creates the directories, and the `generator_count`
// machines share the files. No thread remains afterwards.
Status LoadNamespace(const ClientConfig& config, const NamespaceModel& model,
                     uint64_t generator_index, uint64_t generator_count);

}  // namespace ridgeway::bench
