#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "protocol/garbage.pb.h"
#include "storage/entry_tree.h"

namespace ridgeway {

// From this version on, a shard delivers only the entries below `verified_end`.
inline constexpr uint32_t kVerifiedGarbageFeatureVersion = 7;

// From this version on, the queues store locations of different widths in separate records.
inline constexpr uint32_t kRecordsByWidthFeatureVersion = 7;

// The locations that a shard's files have released, until a reader acknowledges them.
// Deterministic.
//
// Runs of consecutive locations are records in the shard's entry tree, so they share its snapshots,
// its compaction and its memory account. Each method takes that tree. Their directory keys are ids
// of shard 0 below 2^48, which no shard allocates with any id base.
class GarbageQueue {
 public:
  // Gets the sequence of `locations[0]`. Returning false ends the scan.
  using RunVisitor = absl::FunctionRef<bool(uint64_t first, std::span<const Location> locations)>;

  // A location is dated late by at most this part of the delay, or of its age.
  static constexpr int kTimestampsPerDelay = 64;

  // For the timestamps that feature versions before 5 logged.
  static constexpr int kMaxTimestampCount = 128;

  GarbageQueue() = default;
  explicit GarbageQueue(const pb::GarbageQueueState& state);

  static bool IsRecordKey(const EntryKey& key);

  pb::GarbageQueueState SaveState() const;

  const pb::GarbageQueueHeader& header() const { return header_; }
  bool is_enabled() const { return header_.settings().enabled(); }
  bool is_suspended() const { return !header_.suspensions().empty(); }

  // Ignores `settings` unless their version is higher than the present one. A longer delay covers
  // later writes, so new settings reset the verification.
  void Configure(const pb::GarbageSettings& settings);

  void InheritDeliveries(const pb::InheritedDeliveries& deliveries);

  // Returns false if `reason` is too long, or if there are too many others.
  // `fence_id` requires `records_start`. See pb::GarbageRequest.
  // Its command may give a queued location to a file, so it resets the verification.
  bool Suspend(std::string_view reason, bool records_start = false, uint64_t fence_id = 0);
  void Resume(std::string_view reason);
  void CountSuspension() { header_.set_suspension_count(header_.suspension_count() + 1); }

  // `fence` is the field of kGarbageFenceExtension.
  bool HasSuspensionWithFence(std::string_view fence) const;

  // Merges old timestamps, and drops the oldest at the limit, which can only postpone a delivery.
  void AddTimestamp(const pb::GarbageTimestamp& timestamp);
  void ClearTimestamps() { header_.clear_timestamps(); }

  // Returns the end of the sequences whose present delay has passed by both clocks.
  uint64_t GetDueEnd(int64_t issue_time_us, int64_t wall_time_us) const;

  // Does nothing while the queue is suspended.
  void RaiseDeliverableEnd(uint64_t end);

  // Requires a queue that is not suspended.
  void BeginVerification(uint64_t id, uint64_t due_end);
  // Requires a verification, and that it has found no holder for the remaining entries below `end`.
  void RaiseVerifiedEnd(uint64_t end);
  // Makes all entries unverified, and ends the present verification.
  void ResetVerification();

  // See kRecordsByWidthFeatureVersion. SaveState omits this setting.
  void EnableRecordsByWidth() { has_records_by_width_ = true; }

  // Appends `locations`, whether or not the queue is enabled.
  void Push(std::span<const Location> locations, EntryTree& tree);

  // Removes the locations that remain of the sequences from `first` to before `end`.
  void Remove(uint64_t first, uint64_t end, EntryTree& tree);

  // Removes those of them whose sequences `is_removed` accepts.
  void RemoveIf(uint64_t first, uint64_t end, absl::FunctionRef<bool(uint64_t)> is_removed,
                EntryTree& tree);

  // Visits those locations in order.
  void Scan(uint64_t first, uint64_t end, const EntryTree& tree, RunVisitor visitor) const;

  void SkipSequences(uint64_t count, EntryTree& tree);

  // The queue keeps the latest kMaxFreedLocationCount locations that readers have acknowledged.
  // With them, a recovery finds the files that it would bring back without their data.
  void RecordFreedLocations(uint64_t first, uint64_t end, int64_t release_time_us,
                            const EntryTree& tree);
  void RecordFreedLocations(std::span<const Location> locations, int64_t release_time_us);

  // See pb::GarbageQueueState::unrecorded_release_time_us.
  bool has_unrecorded_release_time() const { return unrecorded_release_time_us_.has_value(); }
  void ClearUnrecordedReleaseTime() { unrecorded_release_time_us_.reset(); }
  void DateUnrecordedLocations(int64_t now_us);

  // Returns an issue time before which all acknowledged locations that it no longer keeps were
  // released: 0 if there are none, and INT64_MAX if the time is unknown.
  int64_t GetForgottenReleaseTimeUs() const;

 private:
  // Visits the whole records that have one of those sequences.
  static bool ScanRecords(uint64_t first, uint64_t end, const EntryTree& tree, RunVisitor visitor);

  // Returns `default_time_us` if there may be unrecorded locations that have no date yet.
  int64_t GetUnrecordedReleaseTimeUs(int64_t default_time_us) const;

  uint64_t GetTailSequence() const { return header_.next_sequence() - tail_.size(); }
  void PutRecord(uint64_t first, std::span<const Location> locations, EntryTree& tree);
  void FlushTail(EntryTree& tree);

  pb::GarbageQueueHeader header_;
  std::vector<Location> tail_;  // Keeps the tree out of the cost of most deletes.
  bool has_records_by_width_ = false;
  std::deque<Location> freed_locations_;
  std::vector<pb::GarbageQueueState::FreedBlock> freed_blocks_;
  std::optional<int64_t> unrecorded_release_time_us_;
};

// Returns those of `locations` that `excluded` lacks.
std::vector<Location> SubtractLocations(std::span<const Location> locations,
                                        std::span<const Location> excluded);

}  // namespace ridgeway
