#pragma once

#include <string>

#include "bench/generator/run_result.h"

namespace ridgeway::bench {

// One line of JSON. docs/benchmark.md describes the keys.
std::string FormatJsonReport(const RunResult& result);

// The main parts of the JSON report, as tables.
std::string FormatTextReport(const RunResult& result);

// Fails if an answer was wrong, or if an acknowledged write could not be verified.
Status CheckRunResult(const RunResult& result);

}  // namespace ridgeway::bench
