#pragma once

#include <deque>
#include <vector>

#include "bench/workloads/checkpoint.h"

namespace ridgeway::bench {

// Runs in the process that has client 0. After the burst it waits for every writer's marker, and
// then performs `actions` in order. The listing verifies the acknowledged files.
class CheckpointCoordinator {
 public:
  enum class Action : uint8_t { kRename, kList, kRemove, kRemovePrevious };

  // `previous` may be null, and must outlive this object.
  CheckpointCoordinator(Generator& generator, Checkpoint checkpoint, std::deque<Action> actions,
                        CheckpointCoordinator* previous);

  // After the run: removes the directory, if the run has not.
  void CleanUp();

 private:
  void ReadNextMarker();
  void RunNextAction();
  void RenameDirectory();
  void ListDirectory(int attempt);
  void RemoveDirectory(CheckpointCoordinator& owner);
  void Abandon();
  AsyncClient& GetClient() { return generator_.clients().GetClient(0); }

  Generator& generator_;
  Checkpoint checkpoint_;
  std::deque<Action> actions_;
  CheckpointCoordinator* previous_;
  std::string path_;  // The directory's current path. Empty once it is removed.
  bool is_finished_ = false;
  uint64_t next_marker_client_ = 0;
  NameSummary written_names_;
};

}  // namespace ridgeway::bench
