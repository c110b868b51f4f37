#include "bench/workloads/checkpoint_writer.h"

#include <utility>

#include "base/path.h"
#include "bench/workloads/write_traffic.h"

namespace ridgeway::bench {

CheckpointWriter::CheckpointWriter(Generator& generator, Checkpoint checkpoint)
    : generator_(generator),
      checkpoint_(std::move(checkpoint)),
      tokens_(MakeTokenSource(generator, TrafficClass::kCheckpoint, checkpoint_.token)),
      unfinished_count_(generator.GetCountShare(checkpoint_.file_count) + 1) {
  Schedule& schedule = generator.schedule();
  schedule.AddEvent(checkpoint_.burst.begin, [this](Duration) { CreateDirectory(); });
  schedule.AddCounted(checkpoint_.burst, generator.GetCountShare(checkpoint_.file_count),
                      [this](Duration time) { OnArrival(time); });
}

void CheckpointWriter::CreateDirectory() {
  const auto send = [this](const CheckpointStep::Completion& complete) {
    MkdirOptions options = MakeMkdirOptions(checkpoint_.token);
    options.exist_ok = true;
    generator_.GenerateClient().Mkdir(
        checkpoint_.staging_path, options,
        [complete](const Result<Entry>& result) { complete(result.code()); });
  };
  const auto done = [this](bool has_succeeded) {
    directory_state_ = has_succeeded ? DirectoryState::kCreated : DirectoryState::kFailed;
    for (const Request& request : std::exchange(waiting_requests_, {})) CreateFile(request);
    CreateMarkerIfDone();
  };
  RunCheckpointStep(generator_, checkpoint_,
                    {"mkdir", checkpoint_.staging_path, ErrorCode::kOk, send, done});
}

void CheckpointWriter::OnArrival(Duration time) {
  const Request request = checkpoint_.MakeWrite(time);
  if (!generator_.BeginRequest(request)) return FinishFile({});
  if (directory_state_ == DirectoryState::kPending) return waiting_requests_.push_back(request);
  CreateFile(request);
}

void CheckpointWriter::CreateFile(const Request& request) {
  if (directory_state_ == DirectoryState::kFailed) {
    generator_.EndRequest(request, ErrorCode::kUnavailable);
    return FinishFile({});
  }
  const uint64_t token = tokens_();
  const bool is_temporary = generator_.random().GenerateChance(checkpoint_.temporary_fraction);
  AsyncClient& client = generator_.GenerateClient();
  client.Create(FormatPath(token, is_temporary), MakeCreateOptions(token),
                [this, &client, request, token, is_temporary](const Result<Entry>& result) {
                  const std::string path = FormatPath(token, is_temporary);
                  if (generator_.EndRequest(request, result.code())) {
                    const ExpectedEntry expected{EntryType::kFile, token};
                    generator_.ReportViolation("create", path, CheckEntry(result, expected));
                  }
                  if (result.ok())
                    return is_temporary ? RenameFile(client, token) : FinishFile(path);
                  if (IsInDoubt(result.code())) ++names_.in_doubt_count;
                  FinishFile({});
                });
}

void CheckpointWriter::RenameFile(AsyncClient& client, uint64_t token) {
  const Request request = checkpoint_.MakeWrite(generator_.Now());
  if (!generator_.BeginRequest(request)) return FinishFile(FormatPath(token, true));
  client.Rename(FormatPath(token, true), FormatPath(token, false), {},
                [this, request, token](const Result<std::optional<Entry>>& result) {
                  const std::string path = FormatPath(token, !result.ok());
                  if (generator_.EndRequest(request, result.code())) {
                    generator_.ReportViolation("rename", path, CheckRenameResult(result));
                  }
                  if (!IsInDoubt(result.code())) return FinishFile(path);
                  ++names_.in_doubt_count;
                  FinishFile({});
                });
}

std::string CheckpointWriter::FormatPath(uint64_t token, bool is_temporary) const {
  std::string path = checkpoint_.staging_path + '/';
  AppendWriterName(token, 0, path);
  path += is_temporary ? ".ckpt.tmp" : ".ckpt";
  return path;
}

void CheckpointWriter::FinishFile(std::string_view path) {
  if (!path.empty()) names_.AddName(GetBaseName(path));
  CreateMarkerIfDone();
}

void CheckpointWriter::CreateMarkerIfDone() {
  if (--unfinished_count_ > 0 || directory_state_ == DirectoryState::kFailed) return;
  const std::string path = checkpoint_.GetMarkerPath(generator_.client_range().begin);
  const auto send = [this, path](const CheckpointStep::Completion& complete) {
    const CheckpointMarker marker{names_, generator_.client_range().end};
    generator_.GenerateClient().Create(
        path, marker.Encode(path), [complete](const Result<Entry>& result) {
          // The coordinator can see an attempt in doubt, and rename the directory before this one.
          complete(result.code() == ErrorCode::kNotFound ? ErrorCode::kExists : result.code());
        });
  };
  RunCheckpointStep(generator_, checkpoint_,
                    {"marker", path, ErrorCode::kExists, send, [](bool) {}});
}

}  // namespace ridgeway::bench
