#include "namespace/garbage_queue.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "base/coding.h"
#include "base/ids.h"
#include "base/injected_bug.h"
#include "namespace/location_runs.h"
#include "namespace/timestamp_list.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

// With smaller records, the locations of large files would take more space than the files did.
constexpr size_t kRecordLocationCount = kMaxLocationCount;
constexpr int kMaxMergedTimestampCount = 2048;  // Enough for a year.
constexpr int kMaxSuspensionCount = 64;
constexpr size_t kMaxReasonBytes = 256;
constexpr uint32_t kMinFreedBlockSize = 1024;

// A record has the key of its last sequence, so a scan from any of its sequences finds it.
EntryKey MakeRecordKey(uint64_t sequence, std::string_view name = "g") {
  return {MakeEntryId(kControllerGroup, sequence >> 32), static_cast<NameHash>(sequence), name};
}

uint64_t GetSequence(const EntryKey& key) { return key.directory >> 16 << 32 | key.hash; }

bool IsLess(const Location& left, const Location& right) {
  return std::tie(left.object, left.server) < std::tie(right.object, right.server);
}

}  // namespace

GarbageQueue::GarbageQueue(const pb::GarbageQueueState& state)
    : header_(state.header()),
      tail_(ToLocations(state.tail())),
      freed_blocks_(state.freed_blocks().begin(), state.freed_blocks().end()) {
  absl::c_copy(ToLocations(state.freed_locations()), std::back_inserter(freed_locations_));
  if (state.has_unrecorded_release_time_us()) {
    unrecorded_release_time_us_ = state.unrecorded_release_time_us();
  }
}

bool GarbageQueue::IsRecordKey(const EntryKey& key) {
  return key.directory == MakeRecordKey(GetSequence(key)).directory;
}

pb::GarbageQueueState GarbageQueue::SaveState() const {
  pb::GarbageQueueState state;
  *state.mutable_header() = header_;
  AppendLocations(tail_, *state.mutable_tail());
  for (const Location& location : freed_locations_) {
    AppendLocations({&location, 1}, *state.mutable_freed_locations());
  }
  state.mutable_freed_blocks()->Add(freed_blocks_.begin(), freed_blocks_.end());
  if (unrecorded_release_time_us_) {
    state.set_unrecorded_release_time_us(*unrecorded_release_time_us_);
  }
  return state;
}

void GarbageQueue::Configure(const pb::GarbageSettings& settings) {
  if (settings.version() <= header_.settings().version()) return;
  *header_.mutable_settings() = settings;
  if (!IsBugInjected("garbage_settings_keep_verification") &&
      !IsBugInjected("backlog_keeps_old_garbage_delay")) {
    ResetVerification();
  }
}

void GarbageQueue::InheritDeliveries(const pb::InheritedDeliveries& deliveries) {
  if (deliveries.release_time_us() > header_.inherited_deliveries().release_time_us())
    *header_.mutable_inherited_deliveries() = deliveries;
}

bool GarbageQueue::Suspend(std::string_view reason, bool records_start, uint64_t fence_id) {
  if (!IsBugInjected("suspension_keeps_verification") &&
      !IsBugInjected("garbage_ignores_suspension")) {
    ResetVerification();
  }
  const bool is_new = !absl::c_linear_search(header_.suspensions(), reason);
  if (is_new) {
    if (reason.size() > kMaxReasonBytes || header_.suspensions_size() >= kMaxSuspensionCount) {
      return false;
    }
    header_.add_suspensions(std::string(reason));
  }
  if (!records_start || (!is_new && fence_id == 0)) return true;
  auto& starts = *header_.mutable_suspension_starts();
  auto start = absl::c_find_if(starts, [&](const auto& item) { return item.reason() == reason; });
  if (start == starts.end()) {
    starts.Add()->set_reason(std::string(reason));
    start = starts.end() - 1;
    // An inherited suspension is older than the shard's first location.
    if (is_new) start->set_next_sequence(header_.next_sequence());
  }
  if (start->fence_id() == 0) start->set_fence_id(fence_id);
  return true;
}

bool GarbageQueue::HasSuspensionWithFence(std::string_view fence) const {
  for (ByteReader reader(fence); reader.remaining().size() >= sizeof(uint64_t);) {
    const auto id = reader.ReadFixed<uint64_t>();
    const auto has_id = [id](const auto& start) { return start.fence_id() == id; };
    if (id != 0 && absl::c_any_of(header_.suspension_starts(), has_id)) return true;
  }
  return false;
}

void GarbageQueue::Resume(std::string_view reason) {
  const auto position = absl::c_find(header_.suspensions(), reason);
  if (position != header_.suspensions().end()) header_.mutable_suspensions()->erase(position);
  auto& starts = *header_.mutable_suspension_starts();
  const auto start =
      absl::c_find_if(starts, [&](const auto& item) { return item.reason() == reason; });
  if (start != starts.end()) starts.erase(start);
}

void GarbageQueue::AddTimestamp(const pb::GarbageTimestamp& timestamp) {
  TimestampList& list = *header_.mutable_timestamps();
  if (timestamp.wall_time_us() == 0) return AppendTimestamp(timestamp, kMaxTimestampCount, list);
  AppendTimestamp(timestamp, kMaxMergedTimestampCount, list);
  for (int index = list.size() - 2; index > 0; --index) {
    const int64_t next_time_us = list[index + 1].time_us();
    const int64_t max_error_us = next_time_us - list[index - 1].time_us();
    if (max_error_us * kTimestampsPerDelay <= timestamp.time_us() - next_time_us) {
      list.DeleteSubrange(index, 1);
    }
  }
}

uint64_t GarbageQueue::GetDueEnd(int64_t issue_time_us, int64_t wall_time_us) const {
  const auto delay_us = static_cast<int64_t>(header_.settings().delay_s() * 1'000'000);
  if (delay_us == 0 || IsBugInjected("garbage_ignores_delay")) return header_.next_sequence();
  return FindExpiredEnd(header_.timestamps(), issue_time_us - delay_us, wall_time_us - delay_us);
}

void GarbageQueue::RaiseDeliverableEnd(uint64_t end) {
  RIDGEWAY_CHECK(end <= header_.next_sequence());
  if (!is_suspended()) header_.set_deliverable_end(std::max(header_.deliverable_end(), end));
}

void GarbageQueue::BeginVerification(uint64_t id, uint64_t due_end) {
  RIDGEWAY_CHECK(id != 0 && !is_suspended() && due_end <= header_.next_sequence());
  header_.set_verification_id(id);
  header_.set_max_due_end(std::max(header_.max_due_end(), due_end));
}

void GarbageQueue::RaiseVerifiedEnd(uint64_t end) {
  RIDGEWAY_CHECK(header_.verification_id() != 0 && end <= header_.max_due_end());
  header_.set_verified_end(std::max(header_.verified_end(), end));
}

void GarbageQueue::ResetVerification() {
  header_.clear_verified_end();
  header_.clear_verification_id();
}

void GarbageQueue::Push(std::span<const Location> locations, EntryTree& tree) {
  header_.set_location_count(header_.location_count() + locations.size());
  for (const Location& location : locations) {
    tail_.push_back(location);
    header_.set_next_sequence(header_.next_sequence() + 1);
    if (tail_.size() == kRecordLocationCount) FlushTail(tree);
  }
}

void GarbageQueue::Remove(uint64_t first, uint64_t end, EntryTree& tree) {
  RemoveIf(
      first, end, [](uint64_t) { return true; }, tree);
}

void GarbageQueue::RemoveIf(uint64_t first, uint64_t end,
                            absl::FunctionRef<bool(uint64_t)> is_removed, EntryTree& tree) {
  end = std::min(end, header_.next_sequence());
  if (end > GetTailSequence()) FlushTail(tree);
  std::vector<std::pair<uint64_t, std::vector<Location>>> records;
  ScanRecords(first, end, tree, [&](uint64_t sequence, std::span<const Location> locations) {
    records.emplace_back(sequence, std::vector(locations.begin(), locations.end()));
    return true;
  });
  for (const auto& [record_first, locations] : records) {
    const uint64_t record_end = record_first + locations.size();
    RIDGEWAY_CHECK(tree.Erase(MakeRecordKey(record_end - 1)).has_value());
    header_.set_record_count(header_.record_count() - 1);
    uint64_t run_first = record_first;
    for (uint64_t sequence = std::max(first, record_first); sequence < std::min(end, record_end);
         ++sequence) {
      if (!is_removed(sequence)) continue;
      PutRecord(run_first,
                std::span(locations).subspan(run_first - record_first, sequence - run_first), tree);
      header_.set_location_count(header_.location_count() - 1);
      run_first = sequence + 1;
    }
    PutRecord(run_first, std::span(locations).subspan(run_first - record_first), tree);
  }
}

void GarbageQueue::Scan(uint64_t first, uint64_t end, const EntryTree& tree,
                        RunVisitor visitor) const {
  end = std::min(end, header_.next_sequence());
  const auto visit_overlap = [&](uint64_t sequence, std::span<const Location> locations) {
    const uint64_t overlap_first = std::max(first, sequence);
    const uint64_t overlap_end = std::min(end, sequence + locations.size());
    return overlap_first >= overlap_end ||
           visitor(overlap_first,
                   locations.subspan(overlap_first - sequence, overlap_end - overlap_first));
  };
  if (ScanRecords(first, end, tree, visit_overlap)) visit_overlap(GetTailSequence(), tail_);
}

void GarbageQueue::SkipSequences(uint64_t count, EntryTree& tree) {
  if (IsBugInjected("recovery_loses_garbage_state")) return;
  FlushTail(tree);
  header_.set_next_sequence(header_.next_sequence() + count);
}

void GarbageQueue::RecordFreedLocations(uint64_t first, uint64_t end, int64_t release_time_us,
                                        const EntryTree& tree) {
  std::vector<Location> freed;
  Scan(first, end, tree, [&](uint64_t, std::span<const Location> locations) {
    freed.insert(freed.end(), locations.begin(), locations.end());
    return true;
  });
  RecordFreedLocations(freed, release_time_us);
}

void GarbageQueue::RecordFreedLocations(std::span<const Location> locations,
                                        int64_t release_time_us) {
  freed_locations_.insert(freed_locations_.end(), locations.begin(), locations.end());
  while (freed_locations_.size() > kMaxFreedLocationCount) freed_locations_.pop_front();
  if (release_time_us == 0 || locations.empty()) return;
  if (!freed_blocks_.empty()) {
    release_time_us = std::max(release_time_us, freed_blocks_.back().release_time_us());
  }
  if (freed_blocks_.empty() || freed_blocks_.back().location_count() >= kMinFreedBlockSize) {
    freed_blocks_.emplace_back();
  }
  freed_blocks_.back().set_location_count(freed_blocks_.back().location_count() + locations.size());
  freed_blocks_.back().set_release_time_us(release_time_us);
  auto oldest = freed_blocks_.end();
  for (size_t count = 0; count <= kMaxFreedLocationCount && oldest != freed_blocks_.begin();) {
    count += (--oldest)->location_count();
  }
  freed_blocks_.erase(freed_blocks_.begin(), oldest);
}

void GarbageQueue::DateUnrecordedLocations(int64_t now_us) {
  unrecorded_release_time_us_ = GetUnrecordedReleaseTimeUs(now_us);
}

int64_t GarbageQueue::GetUnrecordedReleaseTimeUs(int64_t default_time_us) const {
  const uint64_t max_acknowledged_count =
      std::min(header_.deliverable_end(), header_.next_sequence() - header_.location_count());
  // The oldest block of a full list dates all earlier locations.
  const bool needs_date = freed_locations_.size() < kMaxFreedLocationCount &&
                          freed_locations_.size() < max_acknowledged_count;
  return unrecorded_release_time_us_.value_or(needs_date ? default_time_us : 0);
}

int64_t GarbageQueue::GetForgottenReleaseTimeUs() const {
  const int64_t unrecorded_time_us = GetUnrecordedReleaseTimeUs(INT64_MAX);
  if (freed_locations_.size() < kMaxFreedLocationCount) return unrecorded_time_us;
  if (freed_blocks_.empty()) return INT64_MAX;
  return std::max(unrecorded_time_us, freed_blocks_.front().release_time_us());
}

bool GarbageQueue::ScanRecords(uint64_t first, uint64_t end, const EntryTree& tree,
                               RunVisitor visitor) {
  bool continues = first < end;
  // Each iteration scans the records that share a directory key.
  for (uint64_t start = first; continues && start < end + kRecordLocationCount;
       start = (start | kMaxNameHash) + 1) {
    tree.Scan(MakeRecordKey(start, ""), kMaxNameHash,
              [&](const EntryKey& key, const StoredEntry& record) {
                const std::vector<Location>& locations = record.attributes.locations;
                const uint64_t sequence = GetSequence(key) + 1 - locations.size();
                return continues = sequence < end && visitor(sequence, locations);
              });
  }
  return continues;
}

void GarbageQueue::PutRecord(uint64_t first, std::span<const Location> locations, EntryTree& tree) {
  if (locations.empty()) return;
  StoredEntry record;
  record.attributes.locations.assign(locations.begin(), locations.end());
  tree.Put(MakeRecordKey(first + locations.size() - 1), record);
  header_.set_record_count(header_.record_count() + 1);
}

void GarbageQueue::FlushTail(EntryTree& tree) {
  const std::vector<size_t> run_ends =
      has_records_by_width_ ? DivideLocationsByWidth(tail_) : std::vector{tail_.size()};
  size_t start = 0;
  for (const size_t end : run_ends) {
    PutRecord(GetTailSequence() + start, std::span(tail_).subspan(start, end - start), tree);
    start = end;
  }
  tail_.clear();
}

std::vector<Location> SubtractLocations(std::span<const Location> locations,
                                        std::span<const Location> excluded) {
  std::vector<Location> sorted(excluded.begin(), excluded.end());
  absl::c_sort(sorted, IsLess);
  std::vector<Location> difference;
  for (const Location& location : locations) {
    if (!absl::c_binary_search(sorted, location, IsLess)) difference.push_back(location);
  }
  return difference;
}

}  // namespace ridgeway
