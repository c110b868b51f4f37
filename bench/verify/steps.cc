#include "bench/verify/steps.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/path.h"

namespace ridgeway::verify {
namespace {

using enum ErrorCode;
using enum OperationKind;

bool MayHaveWritten(const OperationRecord& operation) {
  return operation.is_write() && (operation.error == kOk || operation.error == kOutcomeUnknown);
}

// Returns true if the error says nothing about the state of the namespace.
bool IsInconclusive(ErrorCode error) {
  return error == kUnavailable || error == kOutcomeUnknown || error == kNoSpace;
}

// The listing of the trash is no snapshot, and a listed tree may come back under another trash id.
bool HasMissedTrashedTree(const OperationRecord& operation) {
  return (operation.kind == kRestoreTree || operation.kind == kPurgeTree) &&
         operation.error == kNotFound;
}

// Each child of a root starts a group; renames join groups (union-find).
class HistorySplitter {
 public:
  explicit HistorySplitter(const History& history) : history_(history) {}

  std::vector<std::vector<Step>> Split() {
    for (const OperationRecord& operation : history_.operations) IndexWrite(operation);
    for (const OperationRecord& operation : history_.operations) {
      operation.kind == kList ? AddListing(operation) : AddPointOperation(operation);
    }
    std::erase_if(groups_, [](const std::vector<Step>& steps) { return steps.empty(); });
    for (std::vector<Step>& steps : groups_) std::ranges::stable_sort(steps, {}, &Step::invoked_at);
    return std::move(groups_);
  }

 private:
  // The root that `path` is in or equal to.
  std::string_view FindRoot(std::string_view path) const {
    while (!IsRootPath(path) && !history_.roots.contains(path)) path = GetParentPath(path);
    return path;
  }

  size_t FindGroup(std::string_view path) {
    const std::string_view top_path = path.substr(0, path.find('/', FindRoot(path).size() + 1));
    auto found = groups_by_top_path_.find(top_path);
    if (found == groups_by_top_path_.end()) {
      found = groups_by_top_path_.emplace(top_path, groups_.size()).first;
      parent_groups_.push_back(groups_.size());
      groups_.emplace_back();
    }
    size_t group = found->second;
    while (parent_groups_[group] != group) {
      group = parent_groups_[group] = parent_groups_[parent_groups_[group]];
    }
    return group;
  }

  void IndexWrite(const OperationRecord& operation) {
    if (!operation.destination.empty()) {
      const size_t source_group = FindGroup(operation.path);
      const size_t destination_group = FindGroup(operation.destination);
      parent_groups_[source_group] = destination_group;
    }
    if (!MayHaveWritten(operation)) return;
    const std::string& path =
        operation.destination.empty() ? operation.path : operation.destination;
    if (operation.replace) replacing_renames_.emplace(path, &operation);
    // Renames carry a name below a root's child into any other directory.
    const std::string_view parent = GetParentPath(path);
    (history_.roots.contains(parent) ? names_by_root_[parent] : nested_names_)
        .insert(GetBaseName(path));
  }

  void AddPointOperation(const OperationRecord& operation) {
    Step::Kind kind = Step::Kind::kRead;
    if (MayHaveWritten(operation)) {
      kind = operation.error == kOk ? Step::Kind::kWrite : Step::Kind::kUnknownWrite;
    } else if (IsInconclusive(operation.error) || HasMissedTrashedTree(operation)) {
      return;
    }
    AddStep({kind, &operation});
  }

  void AddListing(const OperationRecord& list) {
    std::set<std::string_view> listed_names;
    for (const NamedEntry& child : list.listing) {
      listed_names.insert(child.name);
      AddStep({Step::Kind::kListedName, &list, JoinPath(list.path, child.name), &child.entry});
    }
    if (list.error != kOk) {
      if (!IsInconclusive(list.error) && !MayHaveBeenReplaced(list)) {
        AddStep({Step::Kind::kMissingDirectory, &list});
      }
      return;
    }
    AddStep({Step::Kind::kListedDirectory, &list});
    for (const std::string_view name :
         history_.roots.contains(list.path) ? names_by_root_[list.path] : nested_names_) {
      if (listed_names.contains(name)) continue;
      AddStep({Step::Kind::kOmittedName, &list, JoinPath(list.path, name)});
    }
  }

  // A cursor names a directory id. So a listing ends with not_found if a rename replaces its
  // directory between two pages, although the path never stops being a directory.
  bool MayHaveBeenReplaced(const OperationRecord& list) const {
    const auto [begin, end] = replacing_renames_.equal_range(list.path);
    return list.error == kNotFound && std::any_of(begin, end, [&](const auto& item) {
             const OperationRecord& rename = *item.second;
             return rename.invoked_at <= list.returned_at &&
                    (rename.error == kOutcomeUnknown || rename.returned_at >= list.invoked_at);
           });
  }

  void AddStep(Step step) {
    const size_t group =
        FindGroup(step.child_path.empty() ? step.operation->path : step.child_path);
    groups_[group].push_back(std::move(step));
  }

  const History& history_;
  std::map<std::string, size_t, std::less<>> groups_by_top_path_;
  std::vector<size_t> parent_groups_;
  std::vector<std::vector<Step>> groups_;
  // Every name that can have existed.
  std::map<std::string_view, std::set<std::string_view>> names_by_root_;
  std::set<std::string_view> nested_names_;
  std::multimap<std::string_view, const OperationRecord*> replacing_renames_;  // By destination.
};

bool MatchesResult(const OperationRecord& operation, const Model& model) {
  const ErrorSet errors = model.GetErrors(operation);
  if (operation.error != kOk) return errors.Contains(operation.error);
  if (!errors.IsEmpty()) return false;
  const std::optional<ModelEntry> expected = model.GetResult(operation);
  return operation.entry ? expected == ModelEntry::FromEntry(*operation.entry) : !expected;
}

}  // namespace

std::vector<std::vector<Step>> SplitHistory(const History& history) {
  return HistorySplitter(history).Split();
}

bool IsStepEnabled(const Step& step, const Model& model) {
  const OperationRecord& operation = *step.operation;
  switch (step.kind) {
    case Step::Kind::kUnknownWrite:
      return model.GetErrors(operation).IsEmpty();
    case Step::Kind::kListedDirectory:
      return model.ResolveDirectory(operation.path) == kOk;
    case Step::Kind::kMissingDirectory: {
      // A later page can find a file, or another directory, where the first found its directory.
      const bool is_missing = operation.error == kNotFound || operation.error == kNotDirectory;
      return is_missing && model.ResolveDirectory(operation.path) != kOk;
    }
    case Step::Kind::kListedName: {
      const ModelEntry* entry = model.FindEntry(step.child_path);
      return entry != nullptr && *entry == ModelEntry::FromEntry(*step.listed_entry);
    }
    case Step::Kind::kOmittedName:
      return model.FindEntry(step.child_path) == nullptr;
    default:
      return MatchesResult(operation, model);
  }
}

std::string FormatStep(const Step& step) {
  std::string text = FormatOperation(*step.operation);
  if (step.child_path.empty()) return text;
  const std::string name = QuoteText(GetBaseName(step.child_path));
  if (step.listed_entry == nullptr) return fmt::format("{}, without {}", text, name);
  return fmt::format("{}, with {} as {}", text, name, FormatEntry(*step.listed_entry));
}

}  // namespace ridgeway::verify
