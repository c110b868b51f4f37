#include "bench/workloads/checkpoint_coordinator.h"

#include <utility>

namespace ridgeway::bench {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr int kMaxListAttemptCount = 3;

// A writer's last create, its rename and the attempts at its marker can each take one timeout.
constexpr int kMarkerTimeoutCount = 6;

struct Listing {
  NameSummary names;
  Violation violation;

  void AddPage(const EntryPage& page) {
    for (const NamedEntry& listed : page) {
      if (CheckpointMarker::IsMarkerName(listed.name)) continue;
      names.AddName(listed.name);
      if (!violation) violation = CheckWriterEntry(listed);
    }
  }
};

}  // namespace

CheckpointCoordinator::CheckpointCoordinator(Generator& generator, Checkpoint checkpoint,
                                             std::deque<Action> actions,
                                             CheckpointCoordinator* previous)
    : generator_(generator),
      checkpoint_(std::move(checkpoint)),
      actions_(std::move(actions)),
      previous_(previous),
      path_(checkpoint_.staging_path) {
  generator.schedule().AddEvent(checkpoint_.burst.end, [this](Duration) {
    generator_.BeginTask();
    ReadNextMarker();
  });
}

void CheckpointCoordinator::ReadNextMarker() {
  if (next_marker_client_ >= generator_.options().client_count) return RunNextAction();
  if (generator_.Now() > checkpoint_.burst.end + kMarkerTimeoutCount * generator_.timeout()) {
    return Abandon();
  }
  const std::string path = checkpoint_.GetMarkerPath(next_marker_client_);
  GetClient().Lookup(path, {}, [this, path](const Result<Entry>& result) {
    if (!result.ok()) {
      return generator_.schedule().AddEvent(generator_.Now() + kPollInterval,
                                            [this](Duration) { ReadNextMarker(); });
    }
    const std::optional<CheckpointMarker> marker = CheckpointMarker::Decode(*result);
    if (!marker || marker->next_client <= next_marker_client_) {
      generator_.ReportViolation("lookup", path, "wrong attributes");
      return Abandon();
    }
    written_names_.Merge(marker->names);
    next_marker_client_ = marker->next_client;
    ReadNextMarker();
  });
}

void CheckpointCoordinator::RunNextAction() {
  if (actions_.empty()) {
    is_finished_ = true;
    return generator_.EndTask();
  }
  const Action action = actions_.front();
  actions_.pop_front();
  if (action == Action::kRename) return RenameDirectory();
  if (action == Action::kList) return ListDirectory(1);
  if (action == Action::kRemove) return RemoveDirectory(*this);
  if (previous_ != nullptr && previous_->is_finished_) return RemoveDirectory(*previous_);
  RunNextAction();
}

void CheckpointCoordinator::RenameDirectory() {
  const auto send = [this](const CheckpointStep::Completion& complete) {
    GetClient().Rename(path_, checkpoint_.final_path, {},
                       [complete](const auto& result) { complete(result.code()); });
  };
  const auto done = [this](bool has_succeeded) {
    if (!has_succeeded) return Abandon();
    path_ = checkpoint_.final_path;
    RunNextAction();
  };
  RunCheckpointStep(generator_, checkpoint_, {"rename", path_, ErrorCode::kNotFound, send, done});
}

void CheckpointCoordinator::ListDirectory(int attempt) {
  const Request request{generator_.Now(), TrafficClass::kCheckpoint, RequestKind::kList};
  if (attempt > kMaxListAttemptCount || !generator_.BeginRequest(request)) return Abandon();
  const auto listing = std::make_shared<Listing>();
  generator_.ListInBackground(
      path_, [listing](const EntryPage& page) { listing->AddPage(page); },
      [this, listing, request, attempt](ErrorCode code) {
        if (!generator_.EndRequest(request, code)) return ListDirectory(attempt + 1);
        Violation violation = CheckCode(code, ErrorCode::kOk);
        if (!violation) violation = listing->violation;
        if (!violation) violation = CheckNameSummary(listing->names, written_names_);
        generator_.ReportViolation("list", path_, violation);
        Measurements& measurements = generator_.measurements();
        measurements.timings["checkpoint_list"].Record(generator_.Now() - request.scheduled_time);
        measurements.counters["checkpoint_files"] += listing->names.count;
        measurements.counters["verified_names"] += written_names_.count;
        RunNextAction();
      });
}

void CheckpointCoordinator::RemoveDirectory(CheckpointCoordinator& owner) {
  const auto send = [this, &owner](const CheckpointStep::Completion& complete) {
    GetClient().RemoveTree(owner.path_,
                           [complete](const Status& status) { complete(status.code()); });
  };
  const auto done = [this, &owner](bool has_succeeded) {
    if (has_succeeded) owner.path_.clear();
    RunNextAction();
  };
  RunCheckpointStep(generator_, checkpoint_,
                    {"remove", owner.path_, ErrorCode::kNotFound, send, done});
}

void CheckpointCoordinator::Abandon() {
  ++generator_.measurements().counters["abandoned_checkpoints"];
  generator_.EndTask();
}

void CheckpointCoordinator::CleanUp() {
  // The writers of an abandoned checkpoint may still be running on another machine.
  if (!is_finished_ || path_.empty()) return;
  generator_.RunTasks(1, 1, [this](uint64_t) {
    GetClient().RemoveTree(path_, {.permanent = true},
                           [this](const Status&) { generator_.EndTask(); });
  });
}

}  // namespace ridgeway::bench
