#pragma once

#include <memory>

#include "bench/generator/generator.h"
#include "bench/replay/trace.h"
#include "bench/workloads/workload.h"

namespace ridgeway::bench {

// Creates the part of a replay for the generator's clients, which are indexes into
// trace.requests_by_client. A client sends each request after the answer to its previous one, and
// no earlier than at_us / speed, from which its latency counts.
std::unique_ptr<Workload> CreateReplay(Generator& generator, const Trace& trace, double speed);

}  // namespace ridgeway::bench
