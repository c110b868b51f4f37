#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/name_hash.h"
#include "base/time.h"

namespace ridgeway {

// Finds the directories of one shard whose writes justify a split, within a few hundred writes. The
// averages of LoadTracker need several times as long.
class WriteBurstDetector {
 public:
  // Each sample stands for this number of writes.
  static constexpr uint64_t kSamplePeriod = 4;

  struct Estimate {
    double writes_per_second = 0;        // 0 until the directory has had enough writes.
    double total_writes_per_second = 0;  // Of all current bursts.
    bool is_hot = false;
    bool has_many_names = false;  // Otherwise no split can spread the writes.
  };

  // Records a write to the child of `directory` with `hash`. A directory is hot from
  // `hot_writes_per_second` on, or from an eighth of that if all bursts together have twice as
  // much.
  Estimate AddSample(std::string_view directory, NameHash hash, TimePoint arrival, TimePoint now,
                     double hot_writes_per_second);

  // Forgets the writes of `directory`. Each recent split raises the number of writes that the next
  // estimate needs, so a series of bursts that end before a split can help stops causing splits.
  void RecordSplit(std::string_view directory, TimePoint now);

 private:
  // A sliding window of samples, which drops its older half when it is full.
  struct Burst {
    std::string directory;
    TimePoint start;
    TimePoint midpoint;
    TimePoint last_arrival;
    double sample_count = 0;
    double older_sample_count = 0;  // Up to `midpoint`.
    uint64_t hash_mask = 0;         // One bit for each hash modulo 64, after `midpoint`.
    uint64_t older_hash_mask = 0;

    double GetWritesPerSecond() const;
    void DropOlderHalf();
  };

  Burst& AcquireBurst(std::string_view directory, TimePoint arrival, Duration max_gap);
  double CountRecentSplits(TimePoint now) const;
  double SumWritesPerSecond(TimePoint now, double min_writes_per_second) const;

  std::vector<Burst> bursts_;
  double recent_split_count_ = 0;  // As of `last_split_`.
  TimePoint last_split_;
};

}  // namespace ridgeway
