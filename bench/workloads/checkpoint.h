#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "bench/generator/generator.h"

// What the writers and the coordinator of a checkpoint share. They may be on different machines,
// so they communicate only through the cluster: each writer process ends by creating a marker file
// in the checkpoint's directory, whose attributes summarize the files that it wrote.
namespace ridgeway::bench {

struct Checkpoint {
  std::string staging_path;
  std::string final_path;
  uint64_t token = 0;  // The attribute key of the directory.
  Period burst;
  uint64_t file_count = 0;        // Of all processes together.
  double temporary_fraction = 0;  // Of the files are created as ".tmp" and then renamed.

  // Checkpoint `index` of this run: a new subdirectory of a dataset that has background traffic.
  static Checkpoint Make(const Generator& generator, const NamespaceModel& model, uint64_t index);

  std::string GetMarkerPath(uint64_t first_client) const;

  // A write that is scheduled at `time`.
  Request MakeWrite(Duration time) const;
};

struct CheckpointMarker {
  NameSummary names;
  uint64_t next_client = 0;  // The first client of the next writer process.

  static bool IsMarkerName(std::string_view name);

  CreateOptions Encode(std::string_view path) const;
  static std::optional<CheckpointMarker> Decode(const Entry& entry);
};

// A write without which a checkpoint cannot go on, so it is repeated after a failure.
struct CheckpointStep {
  using Completion = std::function<void(ErrorCode)>;

  std::string operation;  // Also the name of the timing, after "checkpoint_".
  std::string path;
  ErrorCode code_if_repeated = ErrorCode::kOk;  // The answer if an attempt in doubt was applied.
  std::function<void(Completion)> send;
  std::function<void(bool has_succeeded)> done;
};

void RunCheckpointStep(Generator& generator, const Checkpoint& checkpoint, CheckpointStep step);

}  // namespace ridgeway::bench
