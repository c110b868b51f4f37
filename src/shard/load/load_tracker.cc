#include "shard/load/load_tracker.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "base/path.h"

namespace ridgeway {
namespace {

// A lightly loaded replica samples a larger part of its requests, so that its rates are as precise.
constexpr double kSamplesPerSecond = 500;
constexpr double kMinUnitsPerSample = 2;
constexpr double kMaxUnitsPerSample = 256;
constexpr size_t kMaxSamplesPerFrame = 4;
constexpr size_t kRequestsPerExtraSample = 16;
constexpr size_t kRecentRequestCount = 512;
constexpr double kDecaySeconds = 0.5;
constexpr Duration kDecayStep = 10ms;

// Fixed costs, unlike measured CPU time, do not depend on batching, on other processes of the host,
// or on whether the request was shed. The controller scales them to the measured CPU time.
constexpr double kFrameCpuSeconds = 8e-6;
constexpr double kLookupCpuSeconds = 1.5e-6;
constexpr double kScanCpuSeconds = 20e-6;
constexpr double kWriteCpuSeconds = 7e-6;
constexpr double kFollowerWriteCpuSeconds = 3e-6;

constexpr size_t kMaxReportedPartitionCount = 256;
constexpr size_t kMaxReportedKeyCount = 6;
constexpr size_t kMaxSizeSplitCount = 4;
constexpr size_t kMaxLoadSplitCount = 2;
constexpr size_t kLoadSplitPieceCount = 4;
constexpr size_t kMinLoadSplitSampleCount = 48;
constexpr double kMinReportedCpu = 1e-5;
constexpr Duration kMigrationRecordLifetime = 5min;  // BalancerOptions::return_delay.
constexpr size_t kMaxMigrationRecordCount = 256;

double GetCpuSeconds(Operation operation) {
  if (IsWrite(operation)) return kWriteCpuSeconds;
  return operation == Operation::kLookup ? kLookupCpuSeconds : kScanCpuSeconds;
}

int GetGrowth(Operation operation) {
  if (operation == Operation::kCreate || operation == Operation::kMkdir) return 1;
  return operation == Operation::kDelete || operation == Operation::kRmdir ? -1 : 0;
}

// Returns the directory and hash that `request` reads or writes, which `partition` serves.
RouteKey GetAccessedKey(uint64_t hash_seed, const Request& request, const Partition& partition) {
  if (request.operation == Operation::kList || request.operation == Operation::kWalk) {
    return {request.path, request.cursor.hash};
  }
  if (request.path == partition.prefix) return {request.path, 0};
  return GetEntryRouteKey(hash_seed, request.path);
}

// Keeps the size splits of the largest partitions.
void DropExcessSizeSplits(pb::ShardLoad& report) {
  std::vector<pb::PartitionLoad*> loads;
  for (pb::PartitionLoad& load : *report.mutable_partitions()) {
    if (!load.size_split().empty()) loads.push_back(&load);
  }
  std::ranges::stable_sort(loads, std::greater(), &pb::PartitionLoad::entry_count);
  for (; loads.size() > kMaxSizeSplitCount; loads.pop_back()) loads.back()->clear_size_split();
}

}  // namespace

void LoadTracker::SampleFrame(const ClientOrigin& origin, std::string_view frame,
                              double offered_ratio) {
  const double frame_count = -offered_ratio / std::expm1(-CountUnits(frame) / units_per_sample_);
  DecayRates();
  ScheduleNextSample(frame_count * CountUnits(frame));
  if (IsWrite(static_cast<Operation>(frame[0])) && !context_.group.IsLeader()) return;

  encoded_requests_.clear();
  for (ByteReader reader(frame); !reader.empty();) {
    const std::string_view encoded = reader.remaining();
    if (!DecodeRequest(reader, request_)) return;
    encoded_requests_.push_back(encoded);
  }
  const size_t request_count = encoded_requests_.size();
  const size_t sample_count =
      std::min(1 + request_count / kRequestsPerExtraSample, kMaxSamplesPerFrame);
  RequestRates rates;
  for (size_t index = 0; index < sample_count; ++index) {
    ByteReader reader(encoded_requests_[(2 * index + 1) * request_count / (2 * sample_count)]);
    request_.cursor = {};
    if (!DecodeRequest(reader, request_) || request_.operation == Operation::kControl ||
        request_.path.size() > kMaxPathBytes || !IsCanonicalPath(request_.path) ||
        !origin.principal->Permits(request_.path,
                                   IsWrite(request_.operation) ? Access::kWrite : Access::kRead)) {
      continue;
    }
    rates.Add(RecordRequest(request_, frame_count * request_count / sample_count,
                            frame_count / sample_count));
  }
  total_.Add(rates);
  const std::string address = origin.address.ToString();
  clients_.Add(origin.principal->name + '@' + address, rates);
  credentials_.Add(origin.principal->name, rates);
  hosts_.Add(std::string_view(address).substr(0, address.rfind(':')), rates);
}

void LoadTracker::ObserveIncomingRename(std::string_view destination) {
  if (--units_until_sample_ > 0) return;
  const double rename_count = -1 / std::expm1(-1 / units_per_sample_);
  DecayRates();
  ScheduleNextSample(rename_count);
  total_.Add(RecordRequest({.operation = Operation::kCreate, .path = destination}, rename_count,
                           rename_count));
}

void LoadTracker::ScheduleNextSample(double unit_count) {
  units_per_second_ += unit_count / kDecaySeconds;
  units_per_sample_ =
      std::clamp(units_per_second_ / kSamplesPerSecond, kMinUnitsPerSample, kMaxUnitsPerSample);
  // Exponential gaps give a frame the same probability wherever it is in a periodic pattern.
  const double uniform = (static_cast<double>(context_.loop.GenerateRandom() >> 11) + 1) * 0x1p-53;
  units_until_sample_ = 1 + static_cast<int64_t>(-std::log(uniform) * units_per_sample_);
}

RequestRates LoadTracker::RecordRequest(const Request& request, double request_count,
                                        double frame_count) {
  RequestRates rates{frame_count * kFrameCpuSeconds +
                     request_count * GetCpuSeconds(request.operation)};
  (IsWrite(request.operation) ? rates.writes_per_second : rates.reads_per_second) = request_count;
  rates.Scale(1 / kDecaySeconds);

  const Namespace& name_space = context_.state.name_space;
  const Resolution resolution = name_space.Resolve(GetRouteKey(name_space.hash_seed(), request));
  if (!resolution.owned()) return rates;
  const Partition& partition = *resolution.partition;
  const RouteKey key = GetAccessedKey(name_space.hash_seed(), request, partition);
  partitions_[GetPartitionKey(partition)].Add(rates);
  // A split can only name a directory that exists.
  if (!name_space.Resolve(key).found()) return rates;
  directories_.Add(key.directory, rates);
  RecordRecentRequest(partition, key, rates.cpu);
  if (const int growth = GetGrowth(request.operation); growth != 0) {
    sizer_.AddGrowth(partition, growth * request_count);
  }
  return rates;
}

void LoadTracker::RecordRecentRequest(const Partition& partition, const RouteKey& key, double cpu) {
  if (recent_requests_.size() < kRecentRequestCount) recent_requests_.emplace_back();
  RecentRequest& recent = recent_requests_[recent_request_count_++ % kRecentRequestCount];
  recent.partition = GetPartitionKey(partition);
  recent.version = partition.version;
  recent.key.directory.assign(key.directory);
  recent.key.hash = key.hash;
  recent.key.weight = cpu;
}

void LoadTracker::DecayRates() {
  const Duration elapsed = context_.loop.Now() - last_decay_;
  if (elapsed < kDecayStep) return;
  last_decay_ += elapsed;
  const double factor = std::exp(-ToSeconds(elapsed) / kDecaySeconds);
  units_per_second_ *= factor;
  total_.Scale(factor);
  if (total_.cpu < kMinReportedCpu) total_ = {};
  for (HeavyHitters* keys : {&directories_, &clients_, &credentials_, &hosts_}) keys->Scale(factor);
  for (auto& [key, rates] : partitions_) rates.Scale(factor);
  std::erase_if(partitions_, [](const auto& item) { return item.second.cpu < kMinReportedCpu; });
}

void LoadTracker::ObserveMigration(const pb::Route& route) {
  if (migration_records_.size() == kMaxMigrationRecordCount) migration_records_.pop_front();
  pb::DepartedPartition record;
  record.set_directory_id(route.directory_id());
  record.set_first_hash(route.first_hash());
  record.set_last_hash(route.last_hash());
  migration_records_.emplace_back(context_.loop.Now(), std::move(record));
}

void LoadTracker::SetHints(const pb::BalancerHints& hints) {
  pb::BalancerHints previous = std::exchange(hints_, hints);
  if (hints.max_partition_entry_count() != 0 && !hints.has_hot_directories()) {
    hints_.mutable_hot_directories()->Swap(previous.mutable_hot_directories());
  }
  sizer_.Update(context_.group.IsLeader() ? hints.max_partition_entry_count() : 0);
}

pb::ShardLoad LoadTracker::CreateReport() {
  DecayRates();
  pb::ShardLoad report;
  report.set_shard(context_.state.shard());
  if (total_.cpu > 0) total_.CopyTo(*report.mutable_total());
  AddPartitions(report);
  AddMigrationRecords(report);
  clients_.AppendTop(kMaxReportedKeyCount, kMinReportedCpu, *report.mutable_clients());
  credentials_.AppendTop(kMaxReportedKeyCount, kMinReportedCpu, *report.mutable_credentials());
  hosts_.AppendTop(kMaxReportedKeyCount, kMinReportedCpu, *report.mutable_hosts());
  directories_.AppendTop(kMaxReportedKeyCount, kMinReportedCpu, *report.mutable_directories());
  return report;
}

void LoadTracker::AddMigrationRecords(pb::ShardLoad& report) {
  const TimePoint now = context_.loop.Now();
  std::erase_if(migration_records_,
                [now](const auto& item) { return now - item.first >= kMigrationRecordLifetime; });
  if (!context_.group.IsLeader()) return;
  for (auto& [time, record] : migration_records_) {
    record.set_age_ms((now - time) / 1ms);
    *report.add_departures() = record;
  }
}

// A leader reports all of its partitions, and a follower those that have load.
std::vector<PartitionKey> LoadTracker::ListReportableKeys(PartitionKey last_key,
                                                          size_t max_count) const {
  std::vector<PartitionKey> keys;
  if (context_.group.IsLeader()) {
    for (const Partition* partition :
         context_.state.name_space.partitions().ListAfter(last_key, max_count)) {
      keys.push_back(GetPartitionKey(*partition));
    }
    return keys;
  }
  for (auto item = partitions_.upper_bound(last_key);
       item != partitions_.end() && keys.size() < max_count; ++item) {
    keys.push_back(item->first);
  }
  return keys;
}

// Returns the hottest partitions first. If not all of the others fit, they rotate in key order.
std::vector<PartitionKey> LoadTracker::SelectPartitions() {
  std::vector<std::pair<double, PartitionKey>> ranked;
  ranked.reserve(partitions_.size());
  for (const auto& [key, rates] : partitions_) ranked.emplace_back(-rates.cpu, key);
  const size_t hottest_count = std::min(ranked.size(), kMaxReportedPartitionCount / 2);
  std::ranges::partial_sort(ranked, ranked.begin() + hottest_count);
  ranked.resize(hottest_count);
  std::vector<PartitionKey> keys;
  for (const auto& [rank, key] : ranked) {
    if (context_.state.name_space.partitions().FindRouted(key) != nullptr) keys.push_back(key);
  }
  absl::flat_hash_set<PartitionKey> selected_keys(keys.begin(), keys.end());
  for (const PartitionKey& last_key : {last_rotated_key_, PartitionKey()}) {
    for (const PartitionKey& key : ListReportableKeys(last_key, kMaxReportedPartitionCount + 1)) {
      if (!selected_keys.insert(key).second) continue;
      if (keys.size() == kMaxReportedPartitionCount) {
        last_rotated_key_ = keys.back();
        return keys;
      }
      keys.push_back(key);
    }
  }
  return keys;
}

void LoadTracker::AddPartitions(pb::ShardLoad& report) {
  const bool is_leader = context_.group.IsLeader();
  for (const PartitionKey& key : SelectPartitions()) {
    const Partition* partition = context_.state.name_space.partitions().FindRouted(key);
    if (partition == nullptr) continue;
    const auto found = partitions_.find(key);
    const RequestRates rates = found == partitions_.end() ? RequestRates() : found->second;
    pb::PartitionLoad& load = *report.add_partitions();
    load.set_directory_id(partition->directory_id);
    load.set_first_hash(partition->range.first);
    load.set_version(partition->version);
    load.set_cpu(rates.cpu);
    if (!is_leader) continue;
    load.set_follower_cpu(rates.writes_per_second * kFollowerWriteCpuSeconds);
    // The balancer must keep the boundary of a seal, as it does that of a quota.
    load.set_has_quota(partition->HasQuotaLimits() || partition->IsSealRoot());
    sizer_.DescribePartition(*partition, load);
    if (report.partitions().size() <= int{kMaxLoadSplitCount}) AddLoadSplit(*partition, load);
  }
  DropExcessSizeSplits(report);
}

void LoadTracker::AddLoadSplit(const Partition& partition, pb::PartitionLoad& load) const {
  if (hints_.min_load_split_cpu() == 0 || load.cpu() < hints_.min_load_split_cpu()) return;
  const Namespace& name_space = context_.state.name_space;
  std::vector<WeightedKey> samples;
  for (const RecentRequest& recent : recent_requests_) {
    if (recent.partition != GetPartitionKey(partition) || recent.version != partition.version) {
      continue;
    }
    // A subdirectory may have become a boundary since, which does not change the version.
    const Resolution resolution = name_space.Resolve({recent.key.directory, recent.key.hash});
    if (resolution.found() && resolution.partition == &partition) samples.push_back(recent.key);
  }
  if (samples.size() < kMinLoadSplitSampleCount) return;
  const std::vector<pb::SplitPiece> pieces = PlanSplit(
      {name_space.hash_seed(), partition.prefix, partition.range, kLoadSplitPieceCount}, samples);
  load.mutable_load_split()->Assign(pieces.begin(), pieces.end());
}

}  // namespace ridgeway
