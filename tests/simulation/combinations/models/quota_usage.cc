#include "simulation/combinations/models/quota_usage.h"

namespace ridgeway::simulation {

namespace {

QuotaSample DescribeQuota(const pb::Partition& partition) {
  const pb::QuotaLimits& limits = partition.quota().limits();
  if (!limits.has_entry_count() && !limits.has_size_bytes()) return {};
  return {.directory = partition.route().directory_id(),
          .limits = {limits.has_entry_count() ? limits.entry_count() : UINT64_MAX,
                     limits.has_size_bytes() ? limits.size_bytes() : UINT64_MAX},
          .is_one_exact_partition = partition.quota().is_exact() &&
                                    partition.boundaries().empty() &&
                                    partition.route().last_hash() == kMaxNameHash};
}

// True if a committed intent may have taken the entry at `path` out of the quota.
bool MayHaveLeft(const StateObserver& observer, const ShardView& shard, std::string_view path,
                 std::string_view quota_path) {
  return std::ranges::any_of(shard.intents, [&](const auto& item) {
    const IntentView& view = item.second;
    return view.LocksPath(path) && !IsBelowQuota(view.intent.subtree().new_prefix(), quota_path) &&
           observer.IsCommitted(shard.id, view);
  });
}

// True if an intent may bring the entry at `path` into the quota with its partition.
bool MayEnter(const ShardView& shard, std::string_view path, std::string_view quota_path) {
  return std::ranges::any_of(shard.intents, [&](const auto& item) {
    return IsBelowQuota(item.second.intent.subtree().new_prefix(), quota_path) &&
           item.second.LocksPath(path);
  });
}

// True if a committed rename has put a partition below the quota, and `owner` has yet to resolve
// it.
bool HasUnrecordedPartition(const StateObserver& observer, const ShardView& owner,
                            std::string_view quota_path) {
  const auto has_partition_below = [&](std::string_view path) {
    return std::ranges::any_of(observer.shards(), [&](const auto& item) {
      return std::ranges::any_of(item.second.partitions, [&](const pb::Partition& partition) {
        return HasPathPrefix(partition.route().prefix(), path);
      });
    });
  };
  return std::ranges::any_of(owner.intents, [&](const auto& item) {
    const std::string& destination = item.second.intent.destination().path();
    return IsBelowQuota(destination, quota_path) && observer.IsCommitted(owner.id, item.second) &&
           has_partition_below(destination);
  });
}

}  // namespace

QuotaUsageModel::QuotaUsageModel(World& world) : world_(world) {
  world.observer().shard_changed.Subscribe(
      [this](const ShardView&, const ShardView&) { SampleQuotas(); });
  SamplePeriodically();
}

void QuotaUsageModel::SamplePeriodically() {
  if (world_.has_failed()) return;
  if (world_.GetStableSince() + kReactionTime < world_.Now() &&
      world_.observer().AreAllShardsServing()) {
    last_report_time_ = world_.Now() - kReactionTime;
  }
  SampleQuotas();
  world_.simulator().Schedule(100ms, [this] { SamplePeriodically(); });
}

void QuotaUsageModel::SampleQuotas() {
  const StateObserver& observer = world_.observer();
  std::map<std::string, QuotaSample> quotas;
  std::set<std::string> counted_paths;  // A read may sum their usage before they get limits.
  for (const auto& [id, shard] : observer.shards()) {
    const auto add_quota = [&,
                            is_serving = observer.IsServing(id)](const pb::Partition& partition) {
      QuotaSample sample = DescribeQuota(partition);
      const std::string& path = partition.route().prefix();
      if (partition.has_quota() && !IsTrashPath(path)) {
        counted_paths.insert(path);
        histories_.try_emplace(path);
      }
      if (sample.directory == 0 || IsTrashPath(path) || quotas[path].is_owner_serving) return;
      sample.is_owner_serving = is_serving;
      if (HasUnrecordedPartition(observer, shard, path)) sample.is_one_exact_partition = false;
      quotas[path] = sample;
    };
    std::ranges::for_each(shard.partitions, add_quota);
    for (const auto& [intent_id, intent] : shard.intents) {
      if (observer.IsCommitted(id, intent)) add_quota(intent.intent.staged().prepared());
    }
  }
  for (auto& [path, history] : histories_) {
    QuotaSample& sample = quotas[path];
    for (const auto& [id, shard] : observer.shards())
      sample.is_moving |= shard.HasLockOn(path) || shard.is_offline();
    const QuotaSample previous = history.samples.back().second;
    if (sample.directory != previous.directory || sample.is_one_exact_partition)
      history.polled_since = world_.Now();
    if (sample.directory != 0) {
      CountUsage(path, history, sample);
    } else if (counted_paths.contains(path)) {
      History unused_history;
      QuotaSample counted;
      CountUsage(path, unused_history, counted);
      sample.min_usage = counted.min_usage;
      sample.max_usage = counted.max_usage;
    }
    AddSample(history, sample);
  }
}

// One step of a shard can apply several writes, in an unknown order.
void QuotaUsageModel::AddSample(History& history, const QuotaSample& sample) {
  history.last_sample_time = world_.Now();
  const QuotaSample previous = history.samples.back().second;
  if (const UsageCount arrivals = std::exchange(history.arrivals, {});
      arrivals.entry_count > 0 && sample.directory == previous.directory) {
    QuotaSample transient = sample;
    UsageCount lower_bound;
    UsageCount upper_bound;
    for (const auto field : {&UsageCount::entry_count, &UsageCount::size_bytes}) {
      transient.min_known_usage.*field -=
          std::min(transient.min_known_usage.*field, arrivals.*field);
      transient.max_known_usage.*field = previous.max_known_usage.*field + arrivals.*field;
      lower_bound.*field =
          sample.min_usage.*field - std::min(sample.min_usage.*field, arrivals.*field);
      upper_bound.*field = previous.max_usage.*field + arrivals.*field;
    }
    if (upper_bound != sample.max_usage) transient.step_bounds.emplace(lower_bound, upper_bound);
    history.samples.emplace_back(world_.Now(), transient);
  }
  if (sample != history.samples.back().second) history.samples.emplace_back(world_.Now(), sample);
}

void QuotaUsageModel::CountUsage(const std::string& path, History& history, QuotaSample& sample) {
  const StateObserver& observer = world_.observer();
  uint64_t silent_shard_mask = 0;
  for (const auto& [shard_id, shard] : observer.shards()) {
    if (!observer.IsServing(shard_id)) silent_shard_mask |= uint64_t{1} << shard_id;
    for (const auto& [id, entry] : shard.entries) {
      const bool is_inside = IsBelowQuota(entry.path, path);
      if (!is_inside && !MayEnter(shard, entry.path, path)) continue;
      CountEntry(shard, id, entry, is_inside && !MayHaveLeft(observer, shard, entry.path, path),
                 history, sample);
    }
    for (const auto& [intent_id, intent] : shard.intents) {
      for (const auto& [id, entry] : intent.incoming_entries) {
        if (!HasPathPrefix(entry.path, path) || IsTrashPath(entry.path)) continue;
        if (observer.IsCommitted(shard_id, intent))
          CountEntry(shard, id, entry, /*is_certain=*/true, history, sample);
      }
    }
  }
  sample.max_known_usage = sample.max_usage;
  absl::erase_if(history.entries,
                 [&](const auto& item) { return item.second.last_seen_time < last_report_time_; });
  for (const auto& [id, entry] : history.entries) {
    // Each silent shard may have reported an entry that was since renamed, resized or removed.
    if (entry.last_seen_time == world_.Now() && entry.change_time < last_report_time_) continue;
    for (int count = std::popcount(entry.shard_mask & silent_shard_mask); count > 0; --count) {
      sample.max_known_usage.AddEntry(entry.max_size);
    }
  }
}

void QuotaUsageModel::CountEntry(const ShardView& shard, EntryId id, const EntryView& entry,
                                 bool is_certain, History& history, QuotaSample& sample) {
  CountedEntry& counted = history.entries[id];
  const bool is_stored = shard.entries.contains(id);
  if (counted.last_seen_time < history.last_sample_time || counted.size != entry.size)
    history.arrivals.AddEntry(entry.size);
  if (is_stored && (counted.path != entry.path || counted.size != entry.size)) {
    counted.path = entry.path;
    counted.size = entry.size;
    counted.change_time = world_.Now();
  }
  counted.max_size = std::max(counted.max_size, entry.size);
  counted.shard_mask |= uint64_t{1} << shard.id;
  counted.last_seen_time = world_.Now();
  sample.max_usage.AddEntry(entry.size);
  if (!is_certain) return;
  sample.min_usage.AddEntry(entry.size);
  if (is_stored && (world_.observer().IsServing(shard.id) ||
                    std::max(counted.change_time, history.polled_since) < last_report_time_)) {
    sample.min_known_usage.AddEntry(entry.size);
  }
}

std::vector<std::string> QuotaUsageModel::ListPaths() const {
  std::vector<std::string> paths;
  paths.reserve(histories_.size());
  for (const auto& [path, history] : histories_) paths.push_back(path);
  return paths;
}

std::span<const QuotaUsageModel::TimedSample> QuotaUsageModel::GetSamples(const std::string& path,
                                                                          TimePoint start) const {
  const std::vector<TimedSample>& samples =
      histories_.contains(path) ? histories_.at(path).samples : no_quota_;
  return {
      std::ranges::lower_bound(samples.begin() + 1, samples.end(), start, {}, &TimedSample::first) -
          1,
      samples.end()};
}

}  // namespace ridgeway::simulation
