#include "bench/verify/contended_tree.h"

#include <algorithm>

#include "base/path.h"

namespace ridgeway::verify {
namespace {

using bench::Random;
using enum OperationKind;

// The search is exponential in this number. A tree that has reached it gets only reads.
constexpr size_t kMaxUndecidedWriteCount = 8;
constexpr size_t kMaxDepth = 3;
constexpr double kArbitraryPathProbability = 0.1;

// Indexed by OperationKind.
constexpr std::array<uint64_t, kOperationNames.size()> kPercentages = {23, 0, 6,  12, 12, 7, 5,
                                                                       4,  1, 25, 2,  2,  1};

std::string GenerateName(Random& random) {
  return {static_cast<char>('a' + random.GenerateBelow(3))};
}

}  // namespace

OperationRecord ContendedTree::GenerateOperation(Random& random) {
  OperationRecord operation{.kind = GenerateKind(random)};
  switch (operation.kind) {
    case kList:
      operation.path = random.GenerateChance(0.3) ? root_ : GenerateExistingPath(random, true);
      break;
    case kUpdate:
    case kDelete:
      operation.path = GenerateExistingPath(random, false);
      break;
    case kRmdir:
    case kRemoveTree:
    case kTrashTree:
      operation.path = GenerateExistingPath(random, true);
      break;
    case kRestoreTree:
    case kPurgeTree:
      GenerateTrashPaths(random, operation);
      break;
    case kRename:
      GenerateRenamePaths(random, operation);
      break;
    default:
      operation.path = GenerateChildPath(random);
  }
  if (operation.kind == kLookup && !last_rename_.path.empty() && random.GenerateChance(0.5)) {
    operation.path = random.GenerateChance(0.5) ? last_rename_.path : last_rename_.destination;
    if (random.GenerateChance(0.4)) operation.path = JoinPath(operation.path, GenerateName(random));
  }
  if (operation.kind == kUpdate && random.GenerateChance(0.6)) {
    const ModelEntry* entry = estimate_.FindEntry(operation.path);
    operation.if_version = entry != nullptr ? entry->version : 1;
  }
  if (operation.is_write()) ++undecided_write_count_;
  return operation;
}

OperationKind ContendedTree::GenerateKind(Random& random) const {
  if (undecided_write_count_ >= kMaxUndecidedWriteCount) return kLookup;
  size_t index = 0;
  for (uint64_t rank = random.GenerateBelow(100); rank >= kPercentages[index]; ++index) {
    rank -= kPercentages[index];
  }
  const auto kind = static_cast<OperationKind>(index);
  if (kind >= kRestoreTree && estimate_.GetTrashedPaths().empty()) return kLookup;
  const bool destroys_tree = kind == kRemoveTree || kind == kPurgeTree;
  return destroys_tree && has_large_directory_ && random.GenerateChance(0.8) ? kRename : kind;
}

std::string ContendedTree::GenerateAnyPath(Random& random) const {
  std::string path = root_;
  for (uint64_t depth = 1 + random.GenerateBelow(kMaxDepth); depth > 0; --depth) {
    path = JoinPath(path, GenerateName(random));
  }
  return path;
}

std::string ContendedTree::GenerateExistingPath(Random& random, bool is_directory) const {
  const std::vector<std::string> paths = GetPaths(is_directory);
  if (paths.empty() || random.GenerateChance(kArbitraryPathProbability))
    return GenerateAnyPath(random);
  return paths[random.GenerateBelow(paths.size())];
}

std::string ContendedTree::GenerateChildPath(Random& random) const {
  if (random.GenerateChance(kArbitraryPathProbability)) return GenerateAnyPath(random);
  std::vector<std::string> parents = GetDirectoryPaths();
  std::erase_if(parents, [&](std::string_view path) {
    return static_cast<size_t>(std::ranges::count(path.substr(root_.size()), '/')) >= kMaxDepth;
  });
  const std::string& parent = parents[random.GenerateBelow(parents.size())];
  return JoinPath(parent, GenerateName(random));
}

void ContendedTree::GenerateRenamePaths(Random& random, OperationRecord& rename) {
  rename.replace = random.GenerateChance(0.5);
  const std::string_view last_parent = GetParentPath(last_rename_.destination);
  if (last_parent.size() > root_.size() && undecided_write_count_ > 0 &&
      random.GenerateChance(0.3)) {
    // Crosses the last rename: if both succeeded, each directory would be below the other.
    rename.path = last_parent;
    rename.destination = JoinPath(last_rename_.path, GenerateName(random));
  } else {
    rename.path = GenerateExistingPath(random, random.GenerateChance(0.6));
    rename.destination = GenerateChildPath(random);
  }
  last_rename_ = rename;
}

void ContendedTree::GenerateTrashPaths(Random& random, OperationRecord& operation) const {
  const std::vector<std::string> paths = estimate_.GetTrashedPaths();
  operation.path = paths[random.GenerateBelow(paths.size())];
  if (operation.kind != kRestoreTree) return;
  operation.destination = random.GenerateChance(0.5) ? operation.path : GenerateChildPath(random);
}

void ContendedTree::RecordResult(const OperationRecord& operation) {
  if (operation.is_write() && operation.error != ErrorCode::kOutcomeUnknown) {
    --undecided_write_count_;
  }
  if (operation.kind == kLookup && operation.entry) {
    AddEntry(operation.path, *operation.entry);
  } else if (operation.kind == kLookup && operation.error == ErrorCode::kNotFound) {
    estimate_.ReplaceSubtree(operation.path, std::nullopt);
  } else if (operation.is_write() && operation.error == ErrorCode::kOk &&
             estimate_.GetErrors(operation).IsEmpty()) {
    estimate_.Apply(operation);
  }
  estimate_.DiscardUndoLog();
}

void ContendedTree::AddEntry(const std::string& path, const Entry& entry) {
  const ModelEntry observed = ModelEntry::FromEntry(entry);
  const ModelEntry* estimated = estimate_.FindEntry(path);
  if (estimated == nullptr || *estimated != observed) estimate_.ReplaceSubtree(path, observed);
}

std::vector<std::string> ContendedTree::GetPaths(bool is_directory) const {
  std::vector<std::string> paths;
  for (const auto& [path, entry] : estimate_.entries()) {
    if (entry.is_directory == is_directory && path.starts_with('/')) paths.push_back(path);
  }
  return paths;
}

std::vector<std::string> ContendedTree::GetDirectoryPaths() const {
  std::vector<std::string> paths = GetPaths(true);
  paths.push_back(root_);
  return paths;
}

}  // namespace ridgeway::verify
