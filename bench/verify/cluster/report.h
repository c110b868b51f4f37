#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/verify/checker.h"
#include "bench/verify/cluster/faults.h"

namespace ridgeway::verify {

// The longest latencies of one round.
struct Stalls {
  Duration uncontended{0};  // Of point operations in flat directories.
  Duration overall{0};      // Includes listings, and waits for the locks of directory renames.
};

// Considers the operations from `first_index` on.
Stalls MeasureStalls(const History& history, size_t first_index);

// The findings of a run, or of the check of a saved one.
struct Report {
  // Adds the counts of `history`, and checks it.
  void AddHistory(const History& history);

  // Keeps the first finding of the highest severity.
  void AddFinding(Verdict severity, std::string text);

  std::string FormatJson() const;
  std::string FormatText() const;

  Verdict verdict = Verdict::kPassed;
  std::string explanation;
  uint64_t round_count = 0;
  uint64_t operation_count = 0;
  std::map<std::string, uint64_t> counts_by_result;
  uint64_t relayed_frame_count = 0;
  std::optional<uint64_t> leaderless_read_count;  // Known only for a local cluster.
  uint64_t partition_change_count = 0;
  Duration longest_write_delay{0};  // During a partition change, in the rounds with no fault.
  std::map<FaultKind, std::vector<Stalls>> stalls_by_fault;
};

}  // namespace ridgeway::verify
