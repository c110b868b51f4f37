#include "bench/verify/cluster/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <span>

#include "admin/output.h"
#include "bench/verify/workload.h"

namespace ridgeway::verify {
namespace {

// Indexed by Verdict.
constexpr std::array<std::string_view, 3> kVerdictNames = {"passed", "undecided", "violated"};

struct StallSummary {
  double median_ms = 0;
  double longest_ms = 0;
  double longest_overall_ms = 0;
};

StallSummary SummarizeStalls(std::vector<Stalls> rounds) {
  std::ranges::sort(rounds, {}, &Stalls::uncontended);
  return {ToMilliseconds(rounds[rounds.size() / 2].uncontended),
          ToMilliseconds(rounds.back().uncontended),
          ToMilliseconds(std::ranges::max(rounds, {}, &Stalls::overall).overall)};
}

}  // namespace

Stalls MeasureStalls(const History& history, size_t first_index) {
  Stalls stalls;
  for (const OperationRecord& operation : std::span(history.operations).subspan(first_index)) {
    const Duration latency = operation.returned_at - operation.invoked_at;
    stalls.overall = std::max(stalls.overall, latency);
    if (operation.kind != OperationKind::kList && Workload::IsFlatPath(operation.path)) {
      stalls.uncontended = std::max(stalls.uncontended, latency);
    }
  }
  return stalls;
}

void Report::AddHistory(const History& history) {
  ++round_count;
  operation_count += history.operations.size();
  for (const OperationRecord& operation : history.operations) {
    ++counts_by_result[std::string(GetErrorName(operation.error))];
  }
  CheckResult result = CheckHistory(history);
  AddFinding(result.verdict, std::move(result.explanation));
}

void Report::AddFinding(Verdict severity, std::string text) {
  if (severity <= verdict) return;
  verdict = severity;
  explanation = std::move(text);
}

std::string Report::FormatJson() const {
  using Json = nlohmann::ordered_json;
  Json faults = Json::object();
  for (const auto& [kind, rounds] : stalls_by_fault) {
    const StallSummary summary = SummarizeStalls(rounds);
    faults[std::string(kFaultNames[static_cast<size_t>(kind)])] = {
        {"rounds", rounds.size()},
        {"median_stall_ms", summary.median_ms},
        {"longest_stall_ms", summary.longest_ms},
        {"longest_contended_ms", summary.longest_overall_ms}};
  }
  return Json{{"verdict", kVerdictNames[static_cast<size_t>(verdict)]},
              {"explanation", explanation},
              {"rounds", round_count},
              {"operations", operation_count},
              {"results", counts_by_result},
              {"reads_sent_to_relays", relayed_frame_count},
              {"leaderless_reads", leaderless_read_count ? Json(*leaderless_read_count) : Json()},
              {"partition_changes", partition_change_count},
              {"longest_write_delay_ms", ToMilliseconds(longest_write_delay)},
              {"faults", std::move(faults)}}
      .dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string Report::FormatText() const {
  std::string text = fmt::format("{} operations in {} rounds:", operation_count, round_count);
  for (const auto& [name, count] : counts_by_result) text += fmt::format(" {}={}", name, count);
  text += '\n';
  if (relayed_frame_count > 0)
    text += fmt::format("{} reads sent to relays\n", relayed_frame_count);
  if (leaderless_read_count) {
    text += fmt::format("{} reads served without the leader\n", *leaderless_read_count);
  }
  if (partition_change_count > 0) {
    text += fmt::format("{} splits, migrations and merges; longest write delay {:.1f} ms\n",
                        partition_change_count, ToMilliseconds(longest_write_delay));
  }
  std::vector<std::vector<std::string>> rows = {
      {"FAULT", "ROUNDS", "MEDIAN STALL", "LONGEST STALL", "LONGEST CONTENDED"}};
  const auto format_time = [](double time_ms) { return fmt::format("{:.0f} ms", time_ms); };
  for (const auto& [kind, rounds] : stalls_by_fault) {
    const StallSummary summary = SummarizeStalls(rounds);
    rows.push_back({std::string(kFaultNames[static_cast<size_t>(kind)]),
                    fmt::to_string(rounds.size()), format_time(summary.median_ms),
                    format_time(summary.longest_ms), format_time(summary.longest_overall_ms)});
  }
  if (rows.size() > 1) text += FormatTable(rows);
  return fmt::format("{}{}Verdict: {}\n", text, explanation,
                     kVerdictNames[static_cast<size_t>(verdict)]);
}

}  // namespace ridgeway::verify
