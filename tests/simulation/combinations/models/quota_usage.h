#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <vector>

#include "base/path.h"
#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

struct UsageCount {
  uint64_t entry_count = 0;
  uint64_t size_bytes = 0;

  void AddEntry(uint64_t size) {
    ++entry_count;
    size_bytes += size;
  }

  bool operator==(const UsageCount&) const = default;
};

// What the quota of one path has been, until the next sample.
struct QuotaSample {
  static constexpr UsageCount kUnlimited = {UINT64_MAX, UINT64_MAX};

  EntryId directory = 0;  // 0 if the path has no quota.
  UsageCount limits = kUnlimited;
  // They differ by the entries of unresolved transactions.
  UsageCount min_usage;
  UsageCount max_usage;
  // The same for what the quota's shard can know, if it counts the last report of a silent shard.
  UsageCount min_known_usage;
  UsageCount max_known_usage;
  // The bounds of the usage between the writes of one step that both added and removed some.
  std::optional<std::pair<UsageCount, UsageCount>> step_bounds;
  bool is_moving = false;  // A transaction may be renaming or removing the directory.
  bool is_owner_serving = false;
  bool is_one_exact_partition = false;

  bool operator==(const QuotaSample&) const = default;
};

// The history of each quota's limits and true usage, counted from the entries.
class QuotaUsageModel {
 public:
  using TimedSample = std::pair<TimePoint, QuotaSample>;

  // In this time, a stable cluster reports a change of the usage and acts on it. The manual
  // promises 2 s.
  static constexpr Duration kReactionTime = 2s;

  explicit QuotaUsageModel(World& world);

  // Those that have ever had a quota.
  std::vector<std::string> ListPaths() const;

  // Returns the samples from `start` until now, of which there is at least one.
  std::span<const TimedSample> GetSamples(const std::string& path, TimePoint start) const;

  // Every shard had reported all changes before this time.
  TimePoint last_report_time() const { return last_report_time_; }

 private:
  struct CountedEntry {
    std::string path;
    uint64_t size = 0;
    uint64_t max_size = 0;
    uint64_t shard_mask = 0;  // Of all that have held it.
    TimePoint change_time;
    TimePoint last_seen_time;
  };

  struct History {
    std::vector<TimedSample> samples = {{}};
    absl::flat_hash_map<EntryId, CountedEntry> entries;
    TimePoint last_sample_time;
    UsageCount arrivals;     // Since then.
    TimePoint polled_since;  // The quota has spanned partitions since then.
  };

  void SamplePeriodically();
  void SampleQuotas();
  void AddSample(History& history, const QuotaSample& sample);
  void CountUsage(const std::string& path, History& history, QuotaSample& sample);
  void CountEntry(const ShardView& shard, EntryId id, const EntryView& entry, bool is_certain,
                  History& history, QuotaSample& sample);

  World& world_;
  std::map<std::string, History> histories_;
  const std::vector<TimedSample> no_quota_ = {{}};
  TimePoint last_report_time_;
};

inline bool IsBelowQuota(std::string_view path, std::string_view quota_path) {
  return path.size() > quota_path.size() && HasPathPrefix(path, quota_path) && !IsTrashPath(path);
}

}  // namespace ridgeway::simulation
