#pragma once

#include <set>
#include <string>

#include "bench/generator/run_result.h"

namespace ridgeway::bench {

// One line of JSON. docs/benchmark.md describes the keys. With `affected_nodes`, each window
// also groups the shards by the role of those nodes.
std::string FormatJsonReport(const RunResult& result, const std::set<NodeId>& affected_nodes = {});

// The main parts of the JSON report, as tables.
std::string FormatTextReport(const RunResult& result, const std::set<NodeId>& affected_nodes = {});

// Fails if an answer was wrong, or if an acknowledged write could not be verified.
Status CheckRunResult(const RunResult& result);

}  // namespace ridgeway::bench
