#include <algorithm>

#include "base/path.h"
#include "controller/balancer/planning_round.h"

// Keeps the records of the shards that each partition's entries have left.
namespace ridgeway {
namespace {

using Partition = ClusterModel::Partition;

// A bulk import adds this many times the size cap within one interval.
constexpr double kMinImportGrowth = 10;
constexpr Duration kGrowthInterval = 5s;

void DetectImport(PlanningRound& round) {
  double entry_count = 0;
  for (const ClusterModel::Shard& shard : round.model().shards()) {
    if (shard.summary == nullptr) return;
    entry_count += shard.summary->entry_count();
  }
  GrowthHistory& growth = round.history().growth;
  if (!growth.sample_time || round.now() - *growth.sample_time > kGrowthInterval) {
    growth.sample_time = round.now();
    growth.sampled_entry_count = entry_count;
  }
  const double size_cap = round.model().ComputeSizeCap(entry_count / round.model().shards().size());
  if (entry_count - growth.sampled_entry_count < kMinImportGrowth * size_cap) return;
  if (growth.import_end_time < *growth.sample_time) growth.import_start_time = *growth.sample_time;
  growth.import_end_time = round.now() + kGrowthInterval;
}

// Returns the records of `directory_id` that overlap `range`.
std::vector<MigrationRecord> FindRecords(const BalancerHistory& history, EntryId directory_id,
                                         HashRange range) {
  std::vector<MigrationRecord> records;
  const auto found = history.migration_records.find(directory_id);
  if (found == history.migration_records.end()) return records;
  std::ranges::copy_if(found->second, std::back_inserter(records),
                       [&](const MigrationRecord& record) { return record.range.Overlaps(range); });
  return records;
}

// The entries of a new boundary have been wherever its parent has.
void InheritDepartures(PlanningRound& round, const Partition& partition) {
  const auto is_new = [&](const Partition& fragment) {
    return fragment.history->first_seen == round.now();
  };
  if (!is_new(partition) ||
      !std::ranges::all_of(round.model().FindFragments(partition.path()), is_new)) {
    return;
  }
  const bool is_size_split = std::ranges::any_of(round.history().moves, [&](const auto& move) {
    return move.origin == PartitionOrigin::kSizeSplit && move.path == partition.path();
  });
  const GrowthHistory& growth = round.history().growth;
  const Partition* parent = round.model().FindParent(partition.path());
  // Every boundary is new in the first round. One that has moved since its split has had an event.
  if (parent == nullptr ||
      (round.history().first_round == round.now() && parent->shard != partition.shard)) {
    return;
  }
  const std::string_view path = GetRelativePath(partition.path(), parent->path());
  const NameHash hash = HashName(round.input().hash_seed, path.substr(0, path.find('/')));
  for (const MigrationRecord& record :
       FindRecords(round.history(), parent->route->directory_id(), {hash, hash})) {
    // A whole import descends from a few partitions of one shard, by size splits. If their pieces
    // inherited its records, that shard would stay nearly empty.
    if (is_size_split && record.time >= growth.import_start_time &&
        record.time <= growth.import_end_time)
      continue;
    RecordDeparture(round.history(), partition.route->directory_id(),
                    {HashRange(), record.shard, record.time});
  }
}

}  // namespace

void RecordDeparture(BalancerHistory& history, EntryId directory_id,
                     const MigrationRecord& record) {
  std::vector<MigrationRecord>& records = history.migration_records[directory_id];
  const auto known = std::ranges::find_if(records, [&](const MigrationRecord& other) {
    return other.shard == record.shard && other.range == record.range;
  });
  if (known == records.end()) return records.push_back(record);
  known->time = std::max(known->time, record.time);
}

void RecordMerge(BalancerHistory& history, const pb::MergedDirectory& merged) {
  for (const MigrationRecord& record : FindRecords(history, merged.directory_id(), HashRange())) {
    RecordDeparture(
        history, merged.parent_directory_id(),
        {{merged.hash(), merged.hash()}, record.shard, record.time, /*is_from_merge=*/true});
  }
}

void TrackDepartures(PlanningRound& round) {
  BalancerHistory& history = round.history();
  DetectImport(round);
  // The shards also report the moves that the balancer did not make, and forget them in a restart.
  for (const ClusterModel::Shard& shard : round.model().shards()) {
    if (shard.report == nullptr) continue;
    for (const pb::DepartedPartition& report : shard.report->departures()) {
      RecordDeparture(history, report.directory_id(),
                      {{report.first_hash(), report.last_hash()},
                       shard.id,
                       round.now() - report.age_ms() * 1ms});
    }
  }
  for (auto& [directory_id, records] : history.migration_records) {
    std::erase_if(records, [&](const MigrationRecord& record) {
      return round.now() - record.time >= round.options().return_delay;
    });
  }
  std::erase_if(history.migration_records, [](const auto& item) { return item.second.empty(); });
  if (history.migration_records.empty()) return;
  // A parent precedes its descendants.
  for (const Partition& partition : round.model().partitions()) InheritDepartures(round, partition);
}

pb::Departure MakeDeparture(EntryId directory_id, HashRange range, ShardId shard, Duration age) {
  pb::Departure departure;
  departure.set_directory_id(directory_id);
  departure.set_first_hash(range.first);
  departure.set_last_hash(range.last);
  departure.set_shard(shard);
  departure.set_age_ms(age / 1ms);
  return departure;
}

std::vector<pb::Departure> ListDepartures(PlanningRound& round, const Partition& partition) {
  const EntryId directory_id = partition.route->directory_id();
  std::map<ShardId, TimePoint> times = {{partition.shard->id, round.now()}};
  for (const MigrationRecord& record :
       FindRecords(round.history(), directory_id, partition.range())) {
    if (record.is_from_merge) continue;  // The event of the merge has it, with its exact range.
    TimePoint& time = times.try_emplace(record.shard, record.time).first->second;
    time = std::max(time, record.time);
  }
  std::vector<pb::Departure> departures;
  departures.reserve(times.size());
  for (const auto& [shard, time] : times) {
    departures.push_back(MakeDeparture(directory_id, partition.range(), shard, round.now() - time));
  }
  return departures;
}

}  // namespace ridgeway
