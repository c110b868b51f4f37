#include "storage/atomic_file_checker.h"

#include "base/check.h"
#include "base/errors.h"
#include "storage/atomic_file.h"

namespace ridgeway {

AtomicFileChecker::AtomicFileChecker(FileSystem& file_system, const std::string& name)
    : file_system_(file_system),
      copy_names_(GetCopyNames(name)),
      expected_checksums_(ReadChecksums()) {}

Status AtomicFileChecker::TrackWrite(absl::FunctionRef<Status()> write) {
  const Checksums old_checksums = ReadChecksums();
  Status status = write();
  const Checksums new_checksums = ReadChecksums();
  // A write that fails may have replaced one copy.
  for (size_t index = 0; index < copy_names_.size(); ++index) {
    if (status.ok() || new_checksums[index] != old_checksums[index])
      expected_checksums_[index] = new_checksums[index];
  }
  return status;
}

void AtomicFileChecker::AddChecks(
    const std::function<void(const std::string&, const Status&)>& report_failure,
    std::vector<FileCheck>& checks) {
  for (size_t index = 0; index < copy_names_.size(); ++index) {
    const auto verify_copy = [checker = shared_from_this(), index]() -> Result<bool> {
      RIDGEWAY_RETURN_IF_ERROR(checker->VerifyCopy(index));
      return false;
    };
    checks.push_back({0, verify_copy, std::bind_front(report_failure, copy_names_[index])});
  }
}

AtomicFileChecker::Checksums AtomicFileChecker::ReadChecksums() const {
  Checksums checksums;
  for (size_t index = 0; index < copy_names_.size(); ++index) {
    const Result<uint64_t> checksum = ReadStoredChecksum(file_system_, copy_names_[index]);
    if (checksum.ok()) checksums[index] = *checksum;
  }
  return checksums;
}

Status AtomicFileChecker::VerifyCopy(size_t copy_index) const {
  const std::string& name = copy_names_[copy_index];
  RIDGEWAY_RETURN_IF_ERROR(VerifyStoredChecksum(file_system_, name));
  RIDGEWAY_ASSIGN_OR_RETURN(checksum, ReadStoredChecksum(file_system_, name));
  if (checksum == expected_checksums_[copy_index].value_or(checksum)) return {};
  return Status(ErrorCode::kCorruption, name + ": another program has replaced the file");
}

}  // namespace ridgeway
