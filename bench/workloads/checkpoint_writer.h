#pragma once

#include <vector>

#include "bench/workloads/checkpoint.h"

namespace ridgeway::bench {

// One process's part of a checkpoint: mkdir of the shared directory, its share of the burst, and
// its marker. Files that arrive before the directory exists wait, and the wait is latency.
class CheckpointWriter {
 public:
  CheckpointWriter(Generator& generator, Checkpoint checkpoint);

 private:
  enum class DirectoryState : uint8_t { kPending, kCreated, kFailed };

  void CreateDirectory();
  void OnArrival(Duration time);
  void CreateFile(const Request& request);
  void RenameFile(AsyncClient& client, uint64_t token);
  std::string FormatPath(uint64_t token, bool is_temporary) const;

  // `path` is the file's final path, or empty if it does not exist or is in doubt.
  void FinishFile(std::string_view path);
  void CreateMarkerIfDone();

  Generator& generator_;
  Checkpoint checkpoint_;
  Random tokens_;
  DirectoryState directory_state_ = DirectoryState::kPending;
  std::vector<Request> waiting_requests_;
  uint64_t unfinished_count_;  // The files, and one for the directory.
  NameSummary names_;
};

}  // namespace ridgeway::bench
