#include "bench/workloads/checkpoint.h"

#include <fmt/format.h>

namespace ridgeway::bench {
namespace {

constexpr std::string_view kMarkerPrefix = "writer-done-";
constexpr Duration kStartLength = 2s;
constexpr int kMaxAttemptCount = 4;

struct StepAttempt {
  Generator& generator;
  const Checkpoint& checkpoint;
  CheckpointStep step;
  Duration start_time;
  int attempt_count = 0;
  bool may_be_applied = false;
};

void SendAttempt(const std::shared_ptr<StepAttempt>& attempt) {
  Generator& generator = attempt->generator;
  const Request request = attempt->checkpoint.MakeWrite(generator.Now());
  if (++attempt->attempt_count > kMaxAttemptCount || !generator.BeginRequest(request)) {
    return attempt->step.done(false);
  }
  attempt->step.send([attempt, request, &generator](ErrorCode code) {
    const CheckpointStep& step = attempt->step;
    if (!generator.EndRequest(request, code)) {
      attempt->may_be_applied |= IsInDoubt(code);
      return SendAttempt(attempt);
    }
    if (attempt->may_be_applied && code == step.code_if_repeated) code = ErrorCode::kOk;
    generator.ReportViolation(step.operation, step.path, CheckCode(code, ErrorCode::kOk));
    generator.measurements().timings["checkpoint_" + step.operation].Record(generator.Now() -
                                                                            attempt->start_time);
    step.done(code == ErrorCode::kOk);
  });
}

}  // namespace

Checkpoint Checkpoint::Make(const Generator& generator, const NamespaceModel& model,
                            uint64_t index) {
  const uint64_t token = DeriveKey(~generator.options().run_key, index);
  const auto format_path = [&](uint32_t revision) {
    std::string path(model.GetDirectoryPath(model.GetActiveRegion().directories.begin));
    path += '/';
    AppendWriterName(token, revision, path);
    return path + "-checkpoint";
  };
  return {.staging_path = format_path(0), .final_path = format_path(1), .token = token};
}

std::string Checkpoint::GetMarkerPath(uint64_t first_client) const {
  return fmt::format("{}/{}{}", staging_path, kMarkerPrefix, first_client);
}

Request Checkpoint::MakeWrite(Duration time) const {
  const bool is_start = time < burst.begin + kStartLength;
  return {time, is_start ? TrafficClass::kCheckpointStart : TrafficClass::kCheckpoint,
          RequestKind::kWrite};
}

bool CheckpointMarker::IsMarkerName(std::string_view name) {
  return name.starts_with(kMarkerPrefix);
}

// User attributes would need feature version 6. The offset keeps each location unique.
CreateOptions CheckpointMarker::Encode(std::string_view path) const {
  const uint64_t offset = std::hash<std::string_view>()(path) >> 2;
  return {.size = names.count,
          .locations = {{0, offset + names.digest},
                        {1, offset + names.in_doubt_count},
                        {2, offset + next_client}},
          .mtime_ns = static_cast<int64_t>(offset)};
}

std::optional<CheckpointMarker> CheckpointMarker::Decode(const Entry& entry) {
  if (entry.locations.size() != 3) return std::nullopt;
  const auto get_field = [&](size_t index) {
    return entry.locations[index].object - entry.mtime_ns;
  };
  return CheckpointMarker{{entry.size, get_field(0), get_field(1)}, get_field(2)};
}

void RunCheckpointStep(Generator& generator, const Checkpoint& checkpoint, CheckpointStep step) {
  SendAttempt(std::make_shared<StepAttempt>(
      StepAttempt{generator, checkpoint, std::move(step), generator.Now()}));
}

}  // namespace ridgeway::bench
