#include <absl/container/flat_hash_set.h>

#include <deque>

#include "simulation/combinations/combination_run.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/quota_usage.h"

namespace ridgeway::simulation {
namespace {

constexpr Duration kReactionTime = QuotaUsageModel::kReactionTime;
constexpr Duration kSilenceDetectionTime = 4500ms;
constexpr uint64_t kMinAllowance = 2;
// A shard checks its allowance four times a second. The rest is for the commits in progress.
constexpr Duration kAllowanceCheckInterval = 250ms + 20ms;

// A quota refuses growth when it is full, and only then: exactly within one partition, and
// otherwise within the documented time, as long as the cluster is stable.
class QuotaLimitChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    model_ = &world_.GetModel<QuotaUsageModel>();
    world_.clients().call_ended.Subscribe(this, &QuotaLimitChecker::CheckCall);
    world_.observer().shard_changed.Subscribe(this, &QuotaLimitChecker::CheckExactLimits);
  }

 private:
  // The successful calls that added an entry to one quota during one outage of its shard.
  struct OutageGrowth {
    uint64_t call_count = 0;
    // For each shard, the entries of the `kAllowanceCheckInterval` that ends with its last call.
    std::map<ShardId, std::deque<std::pair<TimePoint, EntryId>>> last_entries;
  };

  void CheckCall(const CallRecord& call) {
    const std::string& target = call.destination.empty() ? call.path : call.destination;
    if (call.status.code() == ErrorCode::kQuotaExceeded) return CheckRefusal(call, target);
    if (call.operation == "create" && call.status.code() == ErrorCode::kUnavailable &&
        (Now() < call.start_time + 100ms || WaitedForQuota(call)) &&
        call.status.message().find("remembers") == std::string::npos) {
      return CheckRefusal(call, target);
    }
    const bool is_move = call.operation == "rename" || call.operation == "restore_trash";
    if (!call.status.ok() || call.replaces ||
        (!is_move && call.operation != "create" && call.operation != "mkdir"))
      return;
    for (const std::string& path : model_->ListPaths()) {
      if (IsBelowQuota(target, path) && !(is_move && IsBelowQuota(call.path, path)))
        CheckGrowth(call, target, path);
    }
  }

  // The error has the same message after a wait for a lock.
  bool WaitedForQuota(const CallRecord& call) const {
    const auto is_unconfirmed = [&](const pb::Partition& partition) {
      return HasPathPrefix(call.path, partition.route().prefix()) &&
             std::ranges::any_of(partition.quota().restrictions(),
                                 &pb::QuotaRestriction::is_unconfirmed);
    };
    return call.status.message().find("quota's shard") != std::string::npos &&
           std::ranges::any_of(world_.observer().shards(), [&](const auto& item) {
             return std::ranges::any_of(item.second.partitions, is_unconfirmed);
           });
  }

  bool HasAlwaysHeld(const std::string& path, TimePoint start,
                     absl::FunctionRef<bool(const QuotaSample&)> condition) const {
    return std::ranges::all_of(model_->GetSamples(path, start), [&](const auto& item) {
      return !item.second.is_moving && condition(item.second);
    });
  }

  // A new leader, or a shard that has just fallen silent, takes a further poll.
  bool WasStable(const CallRecord& call) const {
    return world_.GetStableSince() + kReactionTime + 1s < call.start_time;
  }

  void CheckGrowth(const CallRecord& call, const std::string& target, const std::string& path) {
    const auto is_full = [&](const QuotaSample& sample) {
      return sample.is_owner_serving &&
             (sample.min_known_usage.entry_count >= sample.limits.entry_count ||
              sample.min_known_usage.size_bytes > sample.limits.size_bytes);
    };
    CheckAllowances(call, target, path);
    const auto is_exactly_full = [&](const QuotaSample& sample) {
      return sample.is_one_exact_partition && is_full(sample);
    };
    if (HasAlwaysHeld(path, call.start_time, is_exactly_full) ||
        (WasStable(call) && HasAlwaysHeld(path, call.start_time - kReactionTime, is_full))) {
      world_.Fail("{} {} {} succeeded, although the quota of {} was full", call.operation,
                  call.path, call.destination, path);
    }
  }

  void RecordGrowth(const std::string& target, OutageGrowth& growth) const {
    ++growth.call_count;
    world_.observer().VisitEntries([&](const ShardView& shard, EntryId id, const EntryView& entry) {
      if (entry.path != target) return;
      auto& entries = growth.last_entries[shard.id];
      entries.emplace_back(Now(), id);
      while (entries.front().first + kAllowanceCheckInterval < Now()) entries.pop_front();
    });
  }

  // Returns the number of entries below `path` that their shard may have accepted after the last
  // check that found allowance. Earlier intervals ended with such a check, so they are not exempt.
  uint64_t CountUncheckedEntries(const std::string& path, const OutageGrowth& growth) const {
    absl::flat_hash_set<EntryId> ids;
    for (const auto& [shard, entries] : growth.last_entries) {
      for (const auto& [time, id] : entries) ids.insert(id);
    }
    uint64_t entry_count = 0;
    world_.observer().VisitEntries([&](const ShardView&, EntryId id, const EntryView& entry) {
      if (IsBelowQuota(entry.path, path)) entry_count += ids.erase(id);
    });
    return entry_count;
  }

  // While the quota's shard is down, the other shards together grow by at most the limit, and each
  // by what it accepts between two checks of its allowance.
  void CheckAllowances(const CallRecord& call, const std::string& target, const std::string& path) {
    const TimePoint start = world_.GetStableSince() + kSilenceDetectionTime;
    const QuotaSample& first = model_->GetSamples(path, start).front().second;
    const QuotaSample& last = model_->GetSamples(path, Now()).back().second;
    if (call.start_time < start || last.is_owner_serving || last.limits.entry_count == UINT64_MAX ||
        !HasAlwaysHeld(path, model_->last_report_time(), [&](const QuotaSample& sample) {
          return sample.limits == last.limits && !sample.is_one_exact_partition;
        })) {
      return;
    }
    const uint64_t max_growth =
        last.limits.entry_count + kMinAllowance * world_.observer().shards().size();
    OutageGrowth& growth = outage_growths_[{path, start}];
    RecordGrowth(target, growth);
    if (growth.call_count > max_growth &&
        last.min_usage.entry_count >
            first.max_usage.entry_count + max_growth + CountUncheckedEntries(path, growth)) {
      world_.Fail("{} grew to {} entries while its shard was down, with a limit of {}", path,
                  last.min_usage.entry_count, last.limits.entry_count);
    }
  }

  void CheckRefusal(const CallRecord& call, const std::string& target) {
    RIDGEWAY_COVER("combination.quota_exceeded");
    const auto has_room = [](const QuotaSample& sample) {
      return sample.max_known_usage.entry_count < sample.limits.entry_count &&
             sample.max_known_usage.size_bytes < sample.limits.size_bytes;
    };
    if (!WasStable(call)) return;
    // A quota that was full when a shard fell silent, or whose own shard is, may answer
    // unavailable.
    const bool is_final = call.status.code() == ErrorCode::kQuotaExceeded;
    const TimePoint start =
        (is_final ? call.start_time : model_->last_report_time()) - kReactionTime;

    for (const std::string& path : model_->ListPaths()) {
      if (!IsBelowQuota(target, path)) continue;
      const QuotaSample& last = model_->GetSamples(path, Now()).back().second;
      const bool knows_of_silence =
          world_.GetStableSince() + kSilenceDetectionTime < call.start_time;
      if (last.directory != 0 && !last.is_owner_serving && !(is_final && knows_of_silence)) return;
      if (!HasAlwaysHeld(path, start, has_room)) return;
    }
    world_.Fail("{} {} {} returned {}, although no quota was full", call.operation, call.path,
                call.destination, GetErrorName(call.status.code()));
  }

  // Concurrent calls may each have found room. Only the rename of a directory may pass the limit.
  void CheckExactLimits(const ShardView& before, const ShardView& after) {
    if (before.is_offline() || after.is_offline()) return;
    for (const std::string& path : model_->ListPaths()) {
      const auto samples = model_->GetSamples(path, Now());
      const QuotaSample& last = samples.back().second;
      if (last.min_usage.entry_count <= last.limits.entry_count) continue;
      if (std::ranges::none_of(before.partitions, [&](const pb::Partition& partition) {
            return partition.route().prefix() == path;
          }))
        continue;
      const auto has_same_limits = [&](const QuotaSample& sample) {
        return sample.is_one_exact_partition && sample.limits == last.limits;
      };
      if (!HasAlwaysHeld(path, before.GetEarliestDecisionTime(Now()), has_same_limits)) continue;
      const auto count_entries = [&](const ShardView& shard) -> uint64_t {
        return std::ranges::count_if(
            shard.entries, [&](const auto& item) { return IsBelowQuota(item.second.path, path); });
      };
      if (count_entries(after) <= std::max(count_entries(before), last.limits.entry_count))
        continue;
      if (std::ranges::any_of(after.entries, [&](const auto& item) {
            const auto old_entry = before.entries.find(item.first);
            return item.second.is_directory && (old_entry == before.entries.end() ||
                                                old_entry->second.path != item.second.path);
          })) {
        directory_arrival_time_ = Now();
      }
      if (directory_arrival_time_ >= before.GetEarliestDecisionTime(Now())) continue;
      world_.Fail("files took {} to {} entries, with an exact limit of {}", path,
                  count_entries(after), last.limits.entry_count);
    }
  }

  QuotaUsageModel* model_ = nullptr;
  TimePoint directory_arrival_time_;
  std::map<std::pair<std::string, TimePoint>, OutageGrowth> outage_growths_;
};

const FeatureRegistration<QuotaLimitChecker> kRegistration("check_quota_limits", 1);

}  // namespace
}  // namespace ridgeway::simulation
