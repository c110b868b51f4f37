#include "node/cluster_map/conflict_file.h"

#include <spdlog/spdlog.h>

#include <memory>

#include "base/coding.h"
#include "storage/atomic_file.h"
#include "storage/node_file_names.h"

namespace ridgeway {
namespace {

constexpr uint32_t kConflictFormatVersion = 1;

std::string FormatKey(const pb::LineageMessage& message) {
  return fmt::format("{} {} {}", message.address(), message.node(), message.may_expire());
}

Status ReplaceFile(FileSystem& file_system, const std::string& contents) {
  if (!contents.empty())
    return WriteAtomicFile(file_system, kMapConflictsFileName, kConflictFormatVersion, contents);
  for (const std::string& name : GetCopyNames(kMapConflictsFileName)) {
    Status status = file_system.Remove(name);
    if (!status.ok() && status.code() != ErrorCode::kNotFound) return status;
  }
  return file_system.SyncDirectory();
}

}  // namespace

std::vector<pb::LineageMessage> ConflictFile::Load() {
  const Result<std::string> contents =
      ReadAtomicFile(file_system_, kMapConflictsFileName, kConflictFormatVersion);
  if (!contents.ok()) {
    if (contents.code() != ErrorCode::kNotFound)
      spdlog::warn("event=map_conflicts_lost error=[{}]", contents.status().ToString());
    return {};
  }
  std::vector<pb::LineageMessage> messages;
  for (ByteReader reader(*contents); !reader.remaining().empty();) {
    const std::string_view bytes = reader.ReadBytes();
    pb::LineageMessage message;
    if (!reader.ok() || !message.ParseFromArray(bytes.data(), bytes.size())) break;
    keys_.push_back(FormatKey(message));
    messages.push_back(std::move(message));
  }
  return messages;
}

void ConflictFile::Store(const std::vector<pb::LineageMessage>& messages) {
  std::vector<std::string> keys;
  keys.reserve(messages.size());
  for (const pb::LineageMessage& message : messages) keys.push_back(FormatKey(message));
  if (!std::exchange(needs_retry_, false) && keys == keys_) return;
  keys_ = std::move(keys);
  std::string contents;
  for (const pb::LineageMessage& message : messages)
    AppendBytes(message.SerializeAsString(), contents);
  auto status = std::make_shared<Status>();
  loop_.RunInBackground(
      BackgroundExecutor::kRecovery,
      [&file_system = file_system_, contents = std::move(contents), status] {
        *status = ReplaceFile(file_system, contents);
      },
      guard_.Wrap([this, status] {
        if (!status->ok() && !has_failed_)
          spdlog::warn("event=map_conflicts_write_failed error=[{}]", status->ToString());
        has_failed_ = needs_retry_ = !status->ok();
      }));
}

}  // namespace ridgeway
