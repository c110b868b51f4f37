#include "node/issue_time_file.h"

#include <spdlog/spdlog.h>

#include <memory>

#include "base/coding.h"
#include "storage/atomic_file.h"
#include "storage/node_file_names.h"

namespace ridgeway {
namespace {

constexpr uint32_t kIssueTimeFormatVersion = 1;

}  // namespace

void IssueTimeFile::Load() {
  const Result<std::string> contents =
      ReadAtomicFile(file_system_, kIssueTimeFileName, kIssueTimeFormatVersion);
  if (!contents.ok()) {
    if (contents.code() == ErrorCode::kNotFound) return;
    return spdlog::warn("event=issue_time_lost error=[{}]", contents.status().ToString());
  }
  ByteReader reader(*contents);
  const auto cluster_id = reader.ReadFixed<uint64_t>();
  const auto time_us = reader.ReadFixed<int64_t>();
  if (reader.ok() && cluster_id == cluster_id_) time_us_ = time_us;
}

void IssueTimeFile::Store(int64_t time_us) {
  if (std::exchange(is_writing_, true)) return;
  std::string contents;
  AppendFixed(cluster_id_, contents);
  AppendFixed(time_us, contents);
  auto status = std::make_shared<Status>();
  loop_.RunInBackground(
      BackgroundExecutor::kRecovery,
      [&file_system = file_system_, contents = std::move(contents), status] {
        *status =
            WriteAtomicFile(file_system, kIssueTimeFileName, kIssueTimeFormatVersion, contents);
      },
      guard_.Wrap([this, status, time_us] {
        is_writing_ = false;
        if (status->ok()) {
          time_us_ = time_us;
        } else if (!has_failed_) {
          spdlog::warn("event=issue_time_write_failed error=[{}]", status->ToString());
        }
        has_failed_ = !status->ok();
      }));
}

}  // namespace ridgeway
