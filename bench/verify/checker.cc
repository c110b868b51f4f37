#include "bench/verify/checker.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/check.h"
#include "base/path.h"
#include "bench/verify/search.h"

namespace ridgeway::verify {
namespace {

// The checks that do not depend on the order of operations.
class EntryChecker {
 public:
  Status CheckOperation(const OperationRecord& operation) {
    if (operation.entry) RIDGEWAY_RETURN_IF_ERROR(CheckEntry(*operation.entry));
    std::set<std::string_view> names;
    for (const NamedEntry& child : operation.listing) {
      if (!names.insert(child.name).second) {
        return MakeViolation(fmt::format("The name {} is listed twice", QuoteText(child.name)));
      }
      RIDGEWAY_RETURN_IF_ERROR(CheckEntry(child.entry));
    }
    return Status();
  }

  const VersionMap& versions() const { return versions_; }

 private:
  static Status MakeViolation(std::string message) {
    return Status(ErrorCode::kCorruption, std::move(message));
  }

  Status CheckEntry(const Entry& entry) {
    if (entry.is_directory() ? entry.size != 0 || !entry.locations.empty()
                             : entry.locations != MakeLocations(entry.mtime_ns)) {
      return MakeViolation(
          fmt::format("{} has a size or locations that no write stored", FormatEntry(entry)));
    }
    const uint64_t value = GetCreationValue(entry);
    if (const uint64_t id = ids_by_value_.emplace(value, entry.id).first->second; id != entry.id) {
      return MakeViolation(fmt::format("{} also had id {}", FormatEntry(entry), id));
    }
    if (const uint64_t other = values_by_id_.emplace(entry.id, value).first->second;
        other != value) {
      return MakeViolation(fmt::format("{} has the id of the entry that was created with value {}",
                                       FormatEntry(entry), other));
    }
    return CheckVersion(entry);
  }

  Status CheckVersion(const Entry& entry) {
    const auto value = static_cast<uint64_t>(entry.mtime_ns);
    if (const uint64_t version = versions_.emplace(value, entry.version).first->second;
        version != entry.version) {
      return MakeViolation(fmt::format("{} also had version {}", FormatEntry(entry), version));
    }
    if (const uint64_t other = values_by_version_.emplace(entry.version, value).first->second;
        other != value) {
      return MakeViolation(
          fmt::format("{} has the version of the write with value {}", FormatEntry(entry), other));
    }
    return Status();
  }

  absl::flat_hash_map<uint64_t, uint64_t> ids_by_value_;
  absl::flat_hash_map<uint64_t, uint64_t> values_by_id_;
  VersionMap versions_;
  absl::flat_hash_map<uint64_t, uint64_t> values_by_version_;
};

}  // namespace

CheckResult CheckHistory(const History& history, uint64_t max_state_count) {
  EntryChecker entry_checker;
  for (const OperationRecord& operation : history.operations) {
    if (const Status status = entry_checker.CheckOperation(operation); !status.ok()) {
      return {Verdict::kViolated,
              fmt::format("{}:\n  {}\n", status.message(), FormatOperation(operation))};
    }
  }
  CheckResult result;
  for (const std::vector<Step>& steps : SplitHistory(history)) {
    CheckResult group_result = SearchLinearization(Model(history.roots, &entry_checker.versions()),
                                                   steps, max_state_count);
    result.state_count += group_result.state_count;
    if (group_result.verdict <= result.verdict) continue;
    result.verdict = group_result.verdict;
    result.explanation = std::move(group_result.explanation);
    if (result.verdict == Verdict::kViolated) break;
  }
  return result;
}

}  // namespace ridgeway::verify
