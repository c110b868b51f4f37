#include <fmt/format.h>

#include "admin/output.h"
#include "bench/report/report.h"
#include "bench/report/report_json.h"

namespace ridgeway::bench {
namespace {

using Table = std::vector<std::vector<std::string>>;

std::string FormatValue(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return QuoteIfNeeded(value.get<std::string>());
  if (value.is_number_float() && value.get<double>() >= 1000) {
    return fmt::format("{:.0f}", value.get<double>());
  }
  return value.dump();
}

std::string FormatVerdict(const Json& is_met) { return is_met.get<bool>() ? "met" : "MISSED"; }

// Appends a row for each class and kind.
void AppendClassRows(const std::string& label, const Json& classes, Table& table) {
  for (const auto& [class_name, kinds] : classes.items()) {
    for (const auto& [kind_name, series] : kinds.items()) {
      std::vector<std::string>& row = table.emplace_back();
      row = {label, fmt::format("{} {}", class_name, kind_name)};
      for (const char* key : {"count", "failed", "p50_ms", "p99_ms", "p999_ms", "max_ms"}) {
        row.push_back(FormatValue(series[key]));
      }
      row.push_back(FormatVerdict(series["slo_met"]));
    }
  }
}

std::string FormatLatencyTable(const Json& report) {
  Table table = {
      {"PERIOD", "CLASS", "COUNT", "FAILED", "P50 MS", "P99 MS", "P99.9 MS", "MAX MS", "SLO"}};
  AppendClassRows("all", report["classes"], table);
  if (report["phases"].size() > 1) {
    for (const Json& phase : report["phases"]) {
      AppendClassRows(FormatValue(phase["name"]), phase["classes"], table);
    }
  }
  return FormatTable(table);
}

std::string FormatWindowName(const Json& window) {
  return fmt::format("{:g}-{:g} s", window["start_s"].get<double>(), window["end_s"].get<double>());
}

void AppendShardGroupRows(const std::string& label, const Json& interval, Table& table) {
  if (!interval.contains("shard_groups")) return;
  for (const auto& [name, group] : interval["shard_groups"].items()) {
    table.push_back(
        {label, name, FormatValue(group["shards"]), FormatValue(group["lookup"]["p99_ms"]),
         FormatValue(group["lookup"]["p999_ms"]), FormatValue(group["lookup"]["max_ms"]),
         FormatValue(group["write"]["p99_ms"]), FormatValue(group["write"]["max_ms"])});
  }
}

std::string FormatShardGroupTable(const Json& report) {
  Table table = {{"PERIOD", "SHARDS", "COUNT", "LOOKUP P99 MS", "P99.9 MS", "MAX MS",
                  "WRITE P99 MS", "MAX MS"}};
  for (const Json& window : report["windows"]) {
    AppendShardGroupRows(FormatWindowName(window), window, table);
  }
  for (const Json& phase : report["phases"]) {
    AppendShardGroupRows(FormatValue(phase["name"]), phase, table);
  }
  return table.size() == 1 ? "" : '\n' + FormatTable(table);
}

std::string FormatWindowTable(const Json& report) {
  Table table = {{"WINDOW", "ANSWERS/S", "STEAL S", "DISK MB", "ECHO P99 / P99.9 MS", "SLO"}};
  for (const Json& window : report["windows"]) {
    std::string verdict = FormatVerdict(window["slo_met"]);
    for (const auto& [class_name, kinds] : window["classes"].items()) {
      for (const auto& [kind_name, series] : kinds.items()) {
        if (series["slo_met"].get<bool>()) continue;
        verdict += fmt::format("; {} {} {} / {} ms", class_name, kind_name,
                               FormatValue(series["p99_ms"]), FormatValue(series["p999_ms"]));
      }
    }
    if (window["void"].get<bool>()) verdict += " (void)";
    const Json& echo = window["echo"];
    table.push_back(
        {FormatWindowName(window), FormatValue(window["achieved_rate"]),
         FormatValue(window["steal_s"]),
         std::to_string(window["disk_write_bytes"].get<uint64_t>() / 1'000'000),
         echo.is_null() ? "-" : FormatValue(echo["p99_ms"]) + " / " + FormatValue(echo["p999_ms"]),
         verdict});
  }
  return FormatTable(table);
}

// One line for each member of `object`, nested objects included.
std::string FormatSection(std::string_view title, const Json& object) {
  if (object.empty()) return "";
  std::string text = fmt::format("\n{}\n", title);
  const Json flat_object = object.flatten();
  for (const auto& [pointer, value] : flat_object.items()) {
    text += fmt::format("  {:<44}{}\n", QuoteIfNeeded(pointer.substr(1)), FormatValue(value));
  }
  return text;
}

}  // namespace

std::string FormatTextReport(const RunResult& result, const std::set<NodeId>& affected_nodes) {
  const Json report = BuildReport(result, affected_nodes);
  if (result.options.workload == "echo") return FormatSection("Echo alone", report);
  std::string text = FormatLatencyTable(report) + '\n' + FormatWindowTable(report);
  text += FormatShardGroupTable(report);
  text += FormatSection("Windows", report["window_counts"]);
  text += FormatSection("Workload", report["figures"]);
  text += FormatSection("Echo", report["echo"]);
  text += FormatSection("Echo alone", report["echo_baseline"]);
  text += FormatSection("Server", report["server"]);
  text += FormatSection("Client library", report["client"]);
  text += FormatSection("Generator", report["generator"]);
  text += FormatSection("Counters", report["counters"]);
  text += FormatSection("Failures", report["failures_by_error"]);
  text += FormatSection("Wrong answers", report["wrong_answer_examples"]);
  const auto get_text = [&](const char* key) { return FormatValue(report[key]); };
  text += fmt::format(
      "\n{}: {} clients, {} s, {} operations/s offered, {} achieved\n"
      "{} wrong answers, {} failed requests, longest stall {} ms, SLO {}",
      get_text("workload"), get_text("clients"), get_text("duration_s"), get_text("offered_rate"),
      get_text("achieved_rate"), get_text("wrong_answers"), get_text("failed_requests"),
      get_text("longest_stall_ms"), FormatVerdict(report["slo_met"]));
  if (!report["echo_baseline"].is_null()) {
    text += " (limits raised for the round trip of the echo)";
  } else if (result.options.round_trip_ms > 0) {
    text += fmt::format(" (limits raised for a round trip of {} ms)", get_text("round_trip_ms"));
  }
  return text + '\n';
}

}  // namespace ridgeway::bench
