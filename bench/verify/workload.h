#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "bench/verify/contended_tree.h"
#include "bench/verify/moving_directory.h"
#include "bench/verify/recorder.h"

namespace ridgeway::verify {

struct WorkloadOptions {
  uint64_t seed = 0;
  std::string directory = "/verify";  // Must be absent or empty. Nothing outside it is touched.

  // Independent small trees with heavy contention. A tree gets only reads while 8 of its writes are
  // in flight or have an unknown outcome, so long runs with many faults need many trees.
  size_t tree_count = 4;

  // This many of the trees start with a directory of `large_directory_size` files, which is then
  // renamed, listed and removed like any other.
  size_t large_tree_count = 0;
  size_t large_directory_size = 300;

  // Flat directories that only grow: each name is created once, and later at most renamed (also to
  // another of these directories), updated or deleted. They get `flat_fraction` of the operations.
  size_t flat_directory_count = 2;
  double flat_fraction = 0.3;

  // If positive, one more directory of `large_directory_size` files is renamed among the flat
  // directories, of which there must be at least two. It gets this fraction of the operations,
  // and `flat_fraction` applies to the others.
  double moving_fraction = 0;

  // The cluster may be short of memory, so a tree that leaves the trash by itself is no violation.
  bool may_purge_trash = false;
};

// A seeded workload that records its history. It has no I/O, threads or timers: the caller decides
// when each operation starts. Call Prepare; then StartOperation any number of times, concurrently
// too; then end the faults, call ReadEverything, and pass history() to CheckHistory.
//
// Use it on the clients' loop thread. For its lifetime, see Recorder.
class Workload {
 public:
  Workload(WorkloadOptions options, std::vector<AsyncClient*> clients, Clock clock);

  // Creates the initial directories. Fails if a request is still unavailable after a few attempts.
  void Prepare(StatusCallback done);

  // Starts one random operation on the client with `client_index`. `done` runs when it has
  // returned, and never inside this call.
  void StartOperation(size_t client_index, std::function<void()> done);

  // Restores the trash, and then lists every directory and looks up every entry. Fails like
  // Prepare.
  void ReadEverything(StatusCallback done);

  // The directories that probably exist now, to split, migrate and merge. Never empty.
  // The flat directories come first.
  std::vector<std::string> GetDirectoryPaths() const;

  // Returns true if `path` is a flat directory or below one. Operations there rarely conflict.
  static bool IsFlatPath(std::string_view path);

  History& history() { return recorder_.history(); }

 private:
  // One request of Prepare or ReadEverything.
  struct Task {
    OperationRecord operation;
    int attempt_count = 0;
  };

  void CreateRoot(size_t root_index, int attempt_count, StatusCallback done);
  void QueueLargeDirectory(const std::string& path);
  void QueueRestore(const std::string& path);
  void RunTasks(StatusCallback done);
  void StartTasks();
  void FinishTask(Task task, const OperationRecord& result);
  OperationRecord GenerateFlatOperation();

  WorkloadOptions options_;
  bench::Random random_;
  Recorder recorder_;
  std::vector<std::string> roots_;  // Those of the trees, then the flat directories.
  std::vector<ContendedTree> trees_;
  std::optional<MovingDirectory> moving_directory_;
  std::vector<std::string> flat_paths_;  // The latest path of each file in a flat directory.

  size_t queued_restore_count_ = 0;
  std::deque<Task> tasks_;
  size_t running_task_count_ = 0;
  Status task_status_;
  StatusCallback tasks_done_;
};

}  // namespace ridgeway::verify
