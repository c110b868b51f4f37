#pragma once

#include <functional>
#include <string>
#include <vector>

#include "bench/generator/generator.h"

namespace ridgeway::bench {

std::string FormatWriterPath(std::string_view directory, uint64_t token);

// One directory of `publish`. A random client creates it, fills it and renames it, and another one
// then looks up a file at its new path. Every answer is checked.
class PublishedDirectory {
 public:
  using Callback = std::function<void(ErrorCode)>;

  struct Parents {
    std::string staging;
    std::string published;
  };

  // Sends the mkdir, which is scheduled at `time`. `parents` must outlive the object.
  PublishedDirectory(Generator& generator, const Parents& parents, uint64_t token,
                     uint32_t file_count, Duration time);

  // Call it until IsFull. The rename follows the last answer.
  void AddFile(Duration time);
  bool IsFull() const { return added_count_ == file_count_; }

  // After the run: lists both of the directory's paths.
  void Verify(const Callback& done);
  void Remove(const Callback& done);

  bool is_verified() const { return is_verified_; }
  uint64_t GetNameCount() const { return 2 + names_.count; }

 private:
  void CreateFile(const Request& request);
  void FinishFile();
  void Rename();
  void LookUpPublishedFile();
  void CheckListing(const std::string& path, const Callback& done);
  Violation CheckExistence(bool is_staged, bool is_published) const;

  std::string GetStagingPath() const { return FormatWriterPath(parents_.staging, token_); }
  std::string GetPublishedPath() const { return FormatWriterPath(parents_.published, token_); }

  Generator& generator_;
  AsyncClient& writer_;
  const Parents& parents_;
  const uint64_t token_;
  const uint32_t file_count_;
  Random file_tokens_;
  uint32_t added_count_ = 0;
  uint32_t finished_count_ = 0;
  std::optional<ErrorCode> mkdir_result_;
  ErrorCode rename_result_ = ErrorCode::kUnavailable;
  std::vector<Request> waiting_creates_;  // For the mkdir.
  NameSummary names_;
  std::optional<ExpectedEntry> last_file_;
  bool is_verified_ = false;
};

}  // namespace ridgeway::bench
