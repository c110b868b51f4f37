#include "admin/garbage/location_sorter.h"

#include <algorithm>
#include <cstring>
#include <queue>

#include "admin/temporary_file.h"
#include "base/check.h"
#include "base/errors.h"

namespace ridgeway {
namespace {

constexpr uint64_t kKeysPerRead = 4096;

}  // namespace

Status LocationSorter::AddLocation(const Location& location, bool is_marked) {
  if (unsorted_keys_.size() == run_length_) {
    RIDGEWAY_RETURN_IF_ERROR(
        AddContext("comparing the locations needs 13 bytes for each in TMPDIR", WriteRun()));
  }
  unsorted_keys_.push_back({location.server, location.object, is_marked});
  return {};
}

Status LocationSorter::WriteRun() {
  if (!file_.IsOpen()) {
    RIDGEWAY_ASSIGN_OR_RETURN(file, CreateTemporaryFile("locations"));
    file_ = std::move(file.descriptor);
    file_path_ = std::move(file.path);
  }
  std::ranges::sort(unsorted_keys_);
  const std::string_view bytes(reinterpret_cast<const char*>(unsorted_keys_.data()),
                               unsorted_keys_.size() * sizeof(Key));
  const uint64_t offset = runs_.size() * bytes.size();
  RIDGEWAY_RETURN_IF_ERROR(WriteFully(file_.get(), offset, bytes, file_path_));
  runs_.push_back({.next_offset = offset, .end_offset = offset + bytes.size()});
  unsorted_keys_.clear();
  return {};
}

Status LocationSorter::RefillRun(Run& run) const {
  run.next_index = 0;
  run.keys.resize(std::min(kKeysPerRead, (run.end_offset - run.next_offset) / sizeof(Key)));
  if (run.keys.empty()) return {};
  const size_t byte_count = run.keys.size() * sizeof(Key);
  RIDGEWAY_ASSIGN_OR_RETURN(bytes, ReadFully(file_.get(), run.next_offset, byte_count, file_path_));
  if (bytes.size() < byte_count) return Status(ErrorCode::kIoError, file_path_ + " is truncated");
  std::memcpy(run.keys.data(), bytes.data(), byte_count);
  run.next_offset += byte_count;
  return {};
}

Status LocationSorter::VisitInOrder(absl::FunctionRef<void(const Location&, bool)> visit) {
  std::ranges::sort(unsorted_keys_);
  runs_.push_back({.keys = std::move(unsorted_keys_)});
  using Head = std::pair<Key, size_t>;  // With the index of its run.
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  const auto push_next_key = [&](size_t run_index) {
    Run& run = runs_[run_index];
    if (run.next_index == run.keys.size()) RIDGEWAY_RETURN_IF_ERROR(RefillRun(run));
    if (!run.keys.empty()) heads.emplace(run.keys[run.next_index++], run_index);
    return Status();
  };
  for (size_t index = 0; index < runs_.size(); ++index) {
    RIDGEWAY_RETURN_IF_ERROR(push_next_key(index));
  }
  while (!heads.empty()) {
    const auto [key, run_index] = heads.top();
    heads.pop();
    visit({key.server, key.object}, key.is_marked);
    RIDGEWAY_RETURN_IF_ERROR(push_next_key(run_index));
  }
  return {};
}

}  // namespace ridgeway
