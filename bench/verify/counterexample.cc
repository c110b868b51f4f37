#include "bench/verify/counterexample.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/path.h"

namespace ridgeway::verify {
namespace {

constexpr size_t kMaxSectionLineCount = 10;

// Prints the last lines only.
std::string FormatSection(std::string_view title, std::span<const std::string> lines) {
  std::string text = fmt::format("{}:{}\n", title, lines.empty() ? " none" : "");
  if (lines.size() > kMaxSectionLineCount) {
    text += fmt::format("  ({} more)\n", lines.size() - kMaxSectionLineCount);
    lines = lines.last(kMaxSectionLineCount);
  }
  for (const std::string& line : lines) text += fmt::format("  {}\n", line);
  return text;
}

// The entries on the paths of `step`, and their children.
std::vector<std::string> FormatRelatedEntries(const Step& step, const Model& model) {
  const std::string& step_path = step.child_path.empty() ? step.operation->path : step.child_path;
  std::vector<std::string> lines;
  for (const auto& [path, entry] : model.entries()) {
    const auto is_related = [&path = path](std::string_view other_path) {
      return HasPathPrefix(other_path, path) || GetParentPath(path) == other_path;
    };
    if (!is_related(step_path) && !is_related(step.operation->destination)) continue;
    lines.push_back(fmt::format("{} {}(created={} written={} version={})", QuoteText(path),
                                entry.is_directory ? "directory" : "file", entry.creation_value,
                                entry.written_value, entry.version));
  }
  return lines;
}

}  // namespace

std::string FormatCounterexample(std::span<const Step> steps, std::span<const size_t> order,
                                 const Model& model) {
  std::vector<bool> is_ordered(steps.size());
  std::vector<std::string> ordered_writes;
  for (const size_t index : order) {
    is_ordered[index] = true;
    if (steps[index].changes_state()) ordered_writes.push_back(FormatStep(steps[index]));
  }
  std::vector<const Step*> remaining_steps;
  for (size_t index = 0; index < steps.size(); ++index) {
    if (!is_ordered[index]) remaining_steps.push_back(&steps[index]);
  }
  const Step* blocked_step = std::ranges::min(remaining_steps, {}, &Step::deadline);
  std::vector<std::string> concurrent_writes;
  for (const Step* step : remaining_steps) {
    if (step != blocked_step && step->changes_state() &&
        step->invoked_at() <= blocked_step->deadline()) {
      concurrent_writes.push_back(FormatStep(*step));
    }
  }
  return fmt::format("No order that was tried explains:\n  {}\n", FormatStep(*blocked_step)) +
         FormatSection("Writes in the longest valid order", ordered_writes) +
         FormatSection("Related entries after them", FormatRelatedEntries(*blocked_step, model)) +
         FormatSection("Other writes that could come before it", concurrent_writes);
}

}  // namespace ridgeway::verify
