#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/model/namespace_model.h"
#include "ridgeway/operations.h"
#include "ridgeway/status.h"

// Decides whether an answer is right. Nothing here does I/O.
namespace ridgeway::bench {

// Describes a wrong answer. Empty for a right one.
using Violation = std::optional<std::string>;

// Returns true for a refusal or a timeout. Such a result is an SLO miss, but not a wrong answer.
bool IsFailure(ErrorCode code);

// Returns true if a write that failed with `code` may have been applied, or may still be.
bool IsInDoubt(ErrorCode code);

struct ExpectedEntry {
  EntryType type = EntryType::kFile;
  uint64_t attribute_key = 0;
  uint64_t id = 0;  // 0: any.
};

Violation CheckCode(ErrorCode actual, ErrorCode expected);

// Without `expected`, the right answer is not_found.
Violation CheckEntry(const Result<Entry>& result, const std::optional<ExpectedEntry>& expected);

// For a rename to a name that does not exist.
Violation CheckRenameResult(const Result<std::optional<Entry>>& result);

// Checks three consecutive lookups after a rename in doubt, which may take effect between them.
Violation CheckRenameAtomicity(bool destination_before, bool source, bool destination_after);

// Checks one listing of a directory of the namespace, beside any number of writers.
class ListingCheck {
 public:
  // `limit` is ListOptions::limit.
  ListingCheck(const NamespaceModel& model, uint32_t directory, uint64_t limit);

  void AddPage(const EntryPage& page);

  // Call once, after the last page.
  Violation Finish();

 private:
  const NamespaceModel& model_;
  uint64_t limit_;
  uint64_t expected_loaded_count_;
  uint64_t loaded_count_ = 0;
  std::string path_;
  size_t prefix_length_;
  std::vector<uint64_t> path_hashes_;
  Violation violation_;
};

// An order-independent summary of a set of names, by which the writers of a checkpoint tell its
// reader what they were acknowledged.
struct NameSummary {
  uint64_t count = 0;
  uint64_t digest = 0;
  uint64_t in_doubt_count = 0;  // Further files, whose existence or name is unknown.

  void AddName(std::string_view name);
  void Merge(const NameSummary& other);
};

Violation CheckNameSummary(const NameSummary& listed, const NameSummary& written);

// Checks a listed entry that a writer must have created.
Violation CheckWriterEntry(const NamedEntry& listed);

}  // namespace ridgeway::bench
