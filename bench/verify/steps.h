#pragma once

#include <string>
#include <vector>

#include "bench/verify/history.h"
#include "bench/verify/model.h"

namespace ridgeway::verify {

// Something that happens at one instant between the invocation and the return of `operation`.
struct Step {
  enum class Kind : uint8_t {
    kWrite,         // Succeeded.
    kUnknownWrite,  // Takes effect at any time after its invocation, or never.
    kRead,          // A lookup, or a write that returned an error about the state.

    // A listing is not a snapshot, so each of its claims has its own instant.
    kListedDirectory,   // The listed path is a directory.
    kMissingDirectory,  // It is not.
    kListedName,        // `listed_entry` is at `child_path`.
    kOmittedName,       // Nothing is at `child_path`.
  };

  Kind kind = Kind::kRead;
  const OperationRecord* operation = nullptr;
  std::string child_path;
  const Entry* listed_entry = nullptr;

  bool changes_state() const { return kind <= Kind::kUnknownWrite; }
  Duration invoked_at() const { return operation->invoked_at; }
  Duration deadline() const {
    return kind == Kind::kUnknownWrite ? Duration::max() : operation->returned_at;
  }
};

// Splits `history` into groups of steps that touch disjoint subtrees, each in the order of
// invocation. The history is linearizable if and only if every group is. Operations that certainly
// had no effect and observed nothing are left out, so any effect of theirs is a violation.
std::vector<std::vector<Step>> SplitHistory(const History& history);

// Returns true if `step`, with the result that the client saw, can happen in the state of `model`.
bool IsStepEnabled(const Step& step, const Model& model);

std::string FormatStep(const Step& step);

}  // namespace ridgeway::verify
