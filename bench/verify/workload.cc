#include "bench/verify/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/path.h"

namespace ridgeway::verify {
namespace {

using enum OperationKind;

constexpr int kMaxAttemptCount = 5;
constexpr size_t kMaxRunningReadCount = 32;
constexpr size_t kMaxRunningWriteCount = 4;  // The search is exponential in this number.
constexpr size_t kRecentFileCount = 16;
constexpr std::string_view kFlatPrefix = "flat-";

// A listing of a flat directory costs as much as all of its names, so it gets rarer as they grow.
constexpr double kListedNamesPerOperation = 2;

bool IsRetryable(ErrorCode error) {
  return error == ErrorCode::kUnavailable || error == ErrorCode::kOutcomeUnknown ||
         error == ErrorCode::kNoSpace;
}

}  // namespace

Workload::Workload(WorkloadOptions options, std::vector<AsyncClient*> clients, Clock clock)
    : options_(std::move(options)),
      random_(options_.seed),
      recorder_(std::move(clients), std::move(clock)) {
  RIDGEWAY_CHECK(options_.tree_count > 0 && options_.large_tree_count <= options_.tree_count);
  for (size_t index = 0; index < options_.tree_count; ++index) {
    roots_.push_back(JoinPath(options_.directory, fmt::format("tree-{}", index)));
    trees_.emplace_back(history().roots, roots_.back(), index < options_.large_tree_count);
  }
  for (size_t index = 0; index < options_.flat_directory_count; ++index) {
    roots_.push_back(JoinPath(options_.directory, fmt::format("{}{}", kFlatPrefix, index)));
  }
  history().roots.insert(roots_.begin(), roots_.end());
  if (options_.moving_fraction > 0) {
    RIDGEWAY_CHECK(options_.flat_directory_count >= 2);
    std::vector<std::string> paths(roots_.begin() + trees_.size(), roots_.end());
    for (std::string& path : paths) path = JoinPath(path, "moving");
    moving_directory_.emplace(std::move(paths), options_.large_directory_size);
  }
}

bool Workload::IsFlatPath(std::string_view path) {
  return GetBaseName(path).starts_with(kFlatPrefix) ||
         GetBaseName(GetParentPath(path)).starts_with(kFlatPrefix);
}

void Workload::Prepare(StatusCallback done) { CreateRoot(0, 0, std::move(done)); }

void Workload::CreateRoot(size_t root_index, int attempt_count, StatusCallback done) {
  if (root_index == roots_.size()) {
    for (size_t index = 0; index < options_.large_tree_count; ++index) {
      tasks_.push_back({{.kind = kMkdir, .path = JoinPath(roots_[index], "a")}});
    }
    if (moving_directory_) {
      tasks_.push_back({{.kind = kMkdir, .path = moving_directory_->GetInitialPath()}});
    }
    return RunTasks(std::move(done));
  }
  recorder_.clients().front()->Mkdir(
      roots_[root_index], {.parents = true, .exist_ok = true},
      [this, root_index, attempt_count, done = std::move(done)](const Result<Entry>& root) {
        if (root.ok()) return CreateRoot(root_index + 1, 0, done);
        if (!IsRetryable(root.code()) || attempt_count + 1 == kMaxAttemptCount) {
          return done(root.status());
        }
        CreateRoot(root_index, attempt_count + 1, done);
      });
}

void Workload::QueueLargeDirectory(const std::string& path) {
  for (size_t index = 0; index < options_.large_directory_size; ++index) {
    tasks_.push_back({{.kind = kCreate, .path = GetInitialFilePath(path, index)}});
  }
}

void Workload::QueueRestore(const std::string& path) {
  const std::string& root = *std::ranges::find_if(
      roots_, [&](std::string_view root) { return HasPathPrefix(path, root); });
  const std::string name = fmt::format("restored-{}", queued_restore_count_++);
  tasks_.push_back({{.kind = kRestoreTree, .path = path, .destination = JoinPath(root, name)}});
}

void Workload::ReadEverything(StatusCallback done) {
  PathSet trashed_paths;
  for (const OperationRecord& operation : history().operations) {
    if (operation.kind == kTrashTree) trashed_paths.insert(operation.path);
  }
  for (const std::string& path : trashed_paths) QueueRestore(path);
  RunTasks([this, done = std::move(done)](const Status& status) {
    if (!status.ok()) return done(status);
    for (const std::string& root : roots_) tasks_.push_back({{.kind = kList, .path = root}});
    RunTasks(done);
  });
}

void Workload::RunTasks(StatusCallback done) {
  task_status_ = Status();
  tasks_done_ = std::move(done);
  StartTasks();
}

void Workload::StartTasks() {
  if (!task_status_.ok()) tasks_.clear();
  if (tasks_.empty() && running_task_count_ == 0) {
    return std::exchange(tasks_done_, nullptr)(task_status_);
  }
  while (!tasks_.empty() &&
         running_task_count_ <
             (tasks_.front().operation.is_write() ? kMaxRunningWriteCount : kMaxRunningReadCount)) {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    task.operation.client = random_.GenerateBelow(recorder_.clients().size());
    ++running_task_count_;
    recorder_.StartOperation(task.operation, [this, task](const OperationRecord& result) {
      --running_task_count_;
      FinishTask(task, result);
      StartTasks();
    });
  }
}

void Workload::FinishTask(Task task, const OperationRecord& result) {
  if (IsRetryable(result.error)) {
    if (++task.attempt_count < kMaxAttemptCount) return tasks_.push_back(std::move(task));
    task_status_ = Status(result.error, FormatOperation(result));
    return;
  }
  if (result.kind == kRestoreTree) {
    if (result.error == ErrorCode::kOk || result.error == ErrorCode::kExists) {
      return QueueRestore(result.path);
    }
    if (!options_.may_purge_trash) tasks_.push_back({{.kind = kFindInTrash, .path = result.path}});
  }
  if (result.kind == kMkdir) {
    QueueLargeDirectory(result.path);
    const auto root = std::ranges::find(roots_, GetParentPath(result.path));
    if (result.entry && !IsFlatPath(result.path)) {
      trees_[root - roots_.begin()].AddEntry(result.path, *result.entry);
    }
  }
  for (const NamedEntry& child : result.listing) {
    const std::string path = JoinPath(result.path, child.name);
    tasks_.push_back({{.kind = kLookup, .path = path}});
    if (child.entry.is_directory()) tasks_.push_back({{.kind = kList, .path = path}});
  }
}

void Workload::StartOperation(size_t client_index, std::function<void()> done) {
  MovingDirectory* directory = nullptr;
  ContendedTree* tree = nullptr;
  OperationRecord operation;
  if (moving_directory_ && random_.GenerateChance(options_.moving_fraction)) {
    directory = &*moving_directory_;
    operation = directory->GenerateOperation(random_);
  } else if (options_.flat_directory_count > 0 && random_.GenerateChance(options_.flat_fraction)) {
    operation = GenerateFlatOperation();
  } else {
    tree = &trees_[random_.GenerateBelow(trees_.size())];
    operation = tree->GenerateOperation(random_);
  }
  operation.client = client_index;
  recorder_.StartOperation(std::move(operation), [directory, tree, done = std::move(done)](
                                                     const OperationRecord& result) {
    if (directory != nullptr) directory->RecordResult(result);
    if (tree != nullptr) tree->RecordResult(result);
    done();
  });
}

OperationRecord Workload::GenerateFlatOperation() {
  const std::string& directory =
      roots_[trees_.size() + random_.GenerateBelow(options_.flat_directory_count)];
  const size_t file_count = flat_paths_.size();
  if (random_.GenerateChance(kListedNamesPerOperation / static_cast<double>(file_count + 50))) {
    return {.kind = kList, .path = directory};
  }
  if (file_count == 0 || random_.GenerateChance(0.4)) {
    flat_paths_.push_back(JoinPath(directory, fmt::format("file-{}.tmp", file_count)));
    return {.kind = kCreate, .path = flat_paths_.back()};
  }
  const size_t max_age =
      random_.GenerateChance(0.7) ? std::min(file_count, kRecentFileCount) : file_count;
  const size_t index = file_count - 1 - random_.GenerateBelow(max_age);
  std::string& path = flat_paths_[index];
  const double rank = random_.GenerateFraction();
  if (rank < 0.2 && path.ends_with(".tmp")) {
    const std::string destination = JoinPath(directory, fmt::format("file-{}", index));
    return {.kind = kRename, .path = std::exchange(path, destination), .destination = destination};
  }
  return {.kind = rank < 0.8 ? kLookup : rank < 0.95 ? kUpdate : kDelete, .path = path};
}

std::vector<std::string> Workload::GetDirectoryPaths() const {
  std::vector<std::string> paths(roots_.begin() + trees_.size(), roots_.end());
  for (const ContendedTree& tree : trees_) {
    std::ranges::move(tree.GetDirectoryPaths(), std::back_inserter(paths));
  }
  return paths;
}

}  // namespace ridgeway::verify
