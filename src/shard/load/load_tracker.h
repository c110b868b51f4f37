#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "shard/load/heavy_hitters.h"
#include "shard/load/partition_sizer.h"
#include "shard/load/split_planner.h"

namespace ridgeway {

// Measures the load that clients offer to one replica, from a sample of their frames. It sees a
// frame before admission control does, so shed requests count, and it runs on followers too.
class LoadTracker {
 public:
  explicit LoadTracker(const ShardContext& context) : context_(context), sizer_(context) {}

  // `frame` is not empty, and may be malformed. A batch is sampled in proportion to its size.
  // While a queue grows, each frame that leaves it stands for `offered_ratio` that arrive.
  void ObserveFrame(const ClientOrigin& origin, std::string_view frame, double offered_ratio) {
    units_until_sample_ -= CountUnits(frame);
    if (units_until_sample_ <= 0) [[unlikely]] {
      SampleFrame(origin, frame, offered_ratio);
    }
  }

  // For a rename whose source is on another shard. It counts as a frame with one write.
  void ObserveIncomingRename(std::string_view destination);

  // Called on every replica when the partition of `route` has migrated away. The reports repeat it
  // for 5 minutes, so that a new leader of the controller does not send the partition back.
  void ObserveMigration(const pb::Route& route);

  // Keeps the last `hot_directories` if the balancer is on and `hints` omits them.
  // Also starts the next size measurement, so call it periodically.
  void SetHints(const pb::BalancerHints& hints);
  const pb::BalancerHints& hints() const { return hints_; }

  pb::ShardLoad CreateReport();

  const PartitionSizer& sizer() const { return sizer_; }

 private:
  struct RecentRequest {
    PartitionKey partition;
    uint64_t version = 0;
    WeightedKey key;
  };

  // A unit is about one request.
  static int64_t CountUnits(std::string_view frame) { return 1 + frame.size() / 256; }

  void SampleFrame(const ClientOrigin& origin, std::string_view frame, double offered_ratio);

  // The current sample stands for `unit_count` units.
  void ScheduleNextSample(double unit_count);

  // `request` stands for `request_count` requests in `frame_count` frames. Returns their rates.
  RequestRates RecordRequest(const Request& request, double request_count, double frame_count);
  void RecordRecentRequest(const Partition& partition, const RouteKey& key, double cpu);
  void DecayRates();
  std::vector<PartitionKey> ListReportableKeys(PartitionKey last_key, size_t max_count) const;
  std::vector<PartitionKey> SelectPartitions();
  void AddPartitions(pb::ShardLoad& report);
  void AddMigrationRecords(pb::ShardLoad& report);
  void AddLoadSplit(const Partition& partition, pb::PartitionLoad& load) const;

  const ShardContext& context_;
  int64_t units_until_sample_ = 0;
  double units_per_sample_ = 1;  // The mean of the current gap.
  double units_per_second_ = 0;
  Request request_;
  std::vector<std::string_view> encoded_requests_;

  TimePoint last_decay_;
  RequestRates total_;
  std::map<PartitionKey, RequestRates> partitions_;
  HeavyHitters directories_;
  HeavyHitters clients_;
  HeavyHitters credentials_;
  HeavyHitters hosts_;
  std::vector<RecentRequest> recent_requests_;  // A ring.
  uint64_t recent_request_count_ = 0;

  pb::BalancerHints hints_;
  std::deque<std::pair<TimePoint, pb::DepartedPartition>> migration_records_;
  PartitionKey last_rotated_key_;
  PartitionSizer sizer_;
};

}  // namespace ridgeway
