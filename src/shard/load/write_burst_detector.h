#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/name_hash.h"
#include "base/time.h"

namespace ridgeway {

// Finds the directories of one shard whose writes justify a split.
//
// A burst must be found within a few hundred writes. Over so few, a network that delivers packets
// in bunches makes any rate look high, but it does not change a directory's share of the requests.
// So a burst needs both a high rate and a large share. A high rate alone must last for most of a
// second, and so must a large share that causes a standing queue at a lower rate.
class WriteBurstDetector {
 public:
  // Each sample stands for this number of writes.
  static constexpr uint64_t kSamplePeriod = 4;

  struct Sample {
    std::string_view directory;
    NameHash hash = 0;  // Of the written name.
    TimePoint arrival;
    TimePoint now;
    uint64_t request_count = 0;  // All reads and writes of this replica so far.
    bool is_spread = false;  // The shard has a small part of the directory, so of any burst too.
    Duration log_delay{};    // How long writes wait for the log, after they were read at `now`.
    // The previous write of its frame has the same directory. A backlog arrives in batches, so it
    // is no sign of a burst.
    bool is_batched = false;
  };

  struct Estimate {
    double writes_per_second = 0;
    double total_writes_per_second = 0;  // Of all current bursts.
    bool has_many_names = false;         // Otherwise no split can spread the writes.
    bool is_sustained = false;           // The directory has been hot for most of a second.
    bool causes_queue = false;           // Many of its writes were queued during all that time.
  };

  // Returns an estimate if the directory is hot. A rate is high from `hot_writes_per_second` on.
  // For a burst, an eighth of that is enough if all bursts together have twice as much.
  std::optional<Estimate> AddSample(const Sample& sample, double hot_writes_per_second);

  // Forgets the writes of `directory`. Each recent split raises the number of writes that a later
  // burst needs, so a series of bursts that end before a split can help stops causing splits.
  void RecordSplit(std::string_view directory, TimePoint now);

 private:
  // The running totals at one sample of a directory.
  struct Position {
    TimePoint time;
    uint64_t write_count = 0;
    uint64_t request_count = 0;
    uint64_t batched_count = 0;  // Not a part of `write_count`.
  };

  struct Interval {
    double writes_per_second = 0;
    bool causes_queue = false;
  };

  struct Directory {
    std::string path;
    // A sliding window, which drops its older half when it is full, and restarts after a gap.
    Position start;
    Position midpoint;
    Position last;
    std::array<uint64_t, 2> hash_masks{};  // Of each half: one bit for each hash modulo 64.
    double min_write_count = 0;  // Of a half. The splits of concurrent bursts do not raise it.
    // Consecutive intervals, which include the gaps.
    Position interval_start;
    Duration min_delay = Duration::max();  // Since `interval_start`.
    std::array<Interval, 2> intervals{};

    void AddSample(const Sample& sample, Duration max_gap, double new_min_write_count);
    double CountWindowWrites() const { return last.write_count - start.write_count; }
    double GetWindowRate() const;
    double GetWindowRateWithBatches() const;
    // Of the replica's requests since `begin`.
    double GetShare(const Position& begin) const;
  };

  Directory& AcquireDirectory(const Sample& sample);
  double CountRecentSplits(TimePoint now) const;
  double SumWindowRates(TimePoint now, double min_writes_per_second) const;

  std::vector<Directory> directories_;
  double recent_split_count_ = 0;  // As of `last_split_`.
  TimePoint last_split_;
};

}  // namespace ridgeway
