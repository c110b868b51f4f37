#include "simulation/faults/duplicate_writer.h"

#include <fmt/format.h>

namespace ridgeway::simulation {
namespace {

constexpr int kDirectoryCount = 3;
constexpr size_t kMaxFileCount = 3;

}  // namespace

DuplicateWriter::DuplicateWriter(EventLoop& loop, AsyncClient& client, Random& random)
    : loop_(loop), client_(client), random_(random) {
  loop_.StartTimer({}, [this] { CreateDirectory(0); });
}

void DuplicateWriter::CreateDirectory(int index) {
  if (index == kDirectoryCount) return ScheduleStep();
  client_.Mkdir(fmt::format("/duplicates-{}", index), {},
                [this, index](const auto&) { CreateDirectory(index + 1); });
}

void DuplicateWriter::ScheduleStep() {
  loop_.StartTimer(random_.GenerateDuration({}, 40ms), [this] { RunStep(); });
}

void DuplicateWriter::RunStep() {
  is_stopped_ = is_stopping_ && paths_.empty();
  if (is_stopped_) return;
  if (paths_.empty()) {
    objects_[++object_] = ObjectState::kHeld;
    return CreateFile();
  }
  const size_t index = random_.GenerateBelow(paths_.size());
  if (is_stopping_) return DeleteFile(index);
  if (paths_.size() < kMaxFileCount && random_.GenerateBool(paths_.size() == 1 ? 0.6 : 0.2))
    return CreateFile();
  random_.GenerateBool(0.5) ? RenameFile(index) : DeleteFile(index);
}

void DuplicateWriter::CreateFile() {
  client_.Create(paths_.emplace_back(GeneratePath()), {.locations = {{kServer, object_}}},
                 [this](const auto& result) { FinishStep(result.status()); });
}

void DuplicateWriter::RenameFile(size_t index) {
  const std::string source = std::exchange(paths_[index], GeneratePath());
  client_.Rename(source, paths_[index], {},
                 [this](const auto& result) { FinishStep(result.status()); });
}

void DuplicateWriter::DeleteFile(size_t index) {
  const std::string path = paths_[index];
  paths_.erase(paths_.begin() + static_cast<ptrdiff_t>(index));
  if (paths_.empty()) objects_[object_] = ObjectState::kReleasing;
  ++max_queued_count_;
  client_.Delete(path, [this](const auto& result) {
    if (result.ok()) ++min_queued_count_;
    if (result.ok() && objects_[object_] == ObjectState::kReleasing)
      objects_[object_] = ObjectState::kReleased;
    FinishStep(result.status());
  });
}

void DuplicateWriter::FinishStep(const Status& status) {
  if (!status.ok()) paths_.clear();
  ScheduleStep();
}

std::string DuplicateWriter::GeneratePath() {
  const uint64_t index = random_.GenerateBelow(kDirectoryCount);
  return fmt::format("/duplicates-{}/{}", index, ++path_count_);
}

void DuplicateWriter::RecordDelivery(uint64_t object) {
  if (std::exchange(objects_.at(object), ObjectState::kDelivered) == ObjectState::kHeld)
    violation_ = fmt::format("object {}:{} was delivered, but a file had it", kServer, object);
}

std::string DuplicateWriter::FindViolation() const {
  for (const auto& [object, state] : objects_) {
    if (state == ObjectState::kReleased)
      return fmt::format("object {}:{} has leaked", kServer, object);
  }
  return violation_;
}

}  // namespace ridgeway::simulation
