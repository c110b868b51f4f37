#include "controller/partition_executor.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/backoff.h"
#include "base/coverage.h"
#include "base/errors.h"
#include "base/path.h"
#include "controller/call_reply.h"
#include "controller/events.h"
#include "protocol/change_history.h"
#include "protocol/route_range.h"
#include "protocol/shard.pb.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxMigrationCount = 16;  // Concurrent ones, for each change.
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;
constexpr Duration kRoutePollInterval = 2ms;
constexpr Duration kMaxRouteWait = 2s;
constexpr Duration kSearchTimeout = 2s;  // For each shard, so that a failed one hides no other.

}  // namespace

// One ApplyLayout call. An attempt cuts and lists the fragments shard by shard, migrates those that
// are misplaced, and joins them. A retryable failure starts a new attempt from what the shards say.
class PartitionExecutor::Change {
 public:
  Change(PartitionExecutor& executor, std::string path, LayoutFunction get_layout,
         pb::ChangeStamp stamp, Duration timeout, ChangeCallback done)
      : executor_(executor),
        loop_(executor.loop_),
        path_(std::move(path)),
        get_layout_(std::move(get_layout)),
        stamp_(std::move(stamp)),
        deadline_(loop_.Now() + timeout),
        done_(std::move(done)),
        timer_(loop_) {
    stamp_.set_subject(GetLayoutSubject(path_));
    timer_.Start({}, [this] { StartAttempt(); });
  }

 private:
  using Step = absl::AnyInvocable<void(const pb::ShardAdminReply&)>;

  void StartAttempt() {
    Result<DirectoryLayout> layout = get_layout_();
    if (!layout.ok()) return Fail(layout.status());
    layout_ = *std::move(layout);
    fragments_.clear();
    DiscoverFragments();
  }

  // Returns the lowest hash that no known fragment holds, or a value above kMaxNameHash.
  uint64_t FindFirstGap() const {
    uint64_t next_hash = 0;
    for (const auto& [first_hash, route] : fragments_) {
      if (first_hash > next_hash) break;
      next_hash = uint64_t{route.last_hash()} + 1;
    }
    return next_hash;
  }

  // A shard of a dispute has entries that another shard has too, so an import could overwrite them.
  // Other shards may still exchange directories, which the choice of a witness's history needs.
  Status CheckNoDisputeIsAffected(ShardId shard) const {
    for (const pb::OwnershipDispute& dispute : executor_.map_.settings().disputes()) {
      const auto is_disputed = [&](ShardId id) {
        return absl::c_linear_search(dispute.shards(), id);
      };
      if (HasPathPrefix(path_, dispute.path()) || HasPathPrefix(dispute.path(), path_) ||
          is_disputed(shard) || absl::c_any_of(layout_.targets, [&](const FragmentTarget& target) {
            return is_disputed(target.shard);
          })) {
        return MakeArgumentError(
            "its layout cannot change while the owners of {} are disputed; see `ridgeway status`",
            QuoteText(dispute.path()));
      }
    }
    return {};
  }

  void DiscoverFragments() {
    const uint64_t gap = FindFirstGap();
    if (gap > kMaxNameHash) return StartMigrationRound();
    if (!IsRouted()) return SearchShards(kFirstShard, /*has_silent_shard=*/false);
    const Result<ShardId> shard = executor_.FindOwner({path_, static_cast<NameHash>(gap)});
    if (!shard.ok()) return Fail(shard.status());
    if (const Status status = CheckNoDisputeIsAffected(*shard); !status.ok()) return Fail(status);

    pb::ShardAdminRequest request;
    pb::SplitRequest& split = *request.mutable_split();
    split.set_path(path_);
    for (const FragmentTarget& target : layout_.targets) {
      for (const NameHash cut : {target.range.first, target.range.last + 1}) {
        if (cut != 0 && !absl::c_linear_search(split.cut_hashes(), cut)) split.add_cut_hashes(cut);
      }
    }
    RunStep(*shard, request, [this, shard = *shard, gap](const pb::ShardAdminReply&) {
      ListFragments(shard, [this, gap] {
        if (FindFirstGap() > gap) return DiscoverFragments();
        Fail(Status(ErrorCode::kUnavailable, "the route table is behind the shards"));
      });
    });
  }

  // The cluster map omits the routes of longer paths.
  bool IsRouted() const { return path_.size() <= kMaxPathBytes; }

  // Asks `shard` and then each later one for the fragment at the first gap.
  void SearchShards(ShardId shard, bool has_silent_shard) {
    if (shard > executor_.map_.GetShardCount() || loop_.Now() >= deadline_) {
      const bool may_exist = has_silent_shard || !fragments_.empty() || loop_.Now() >= deadline_;
      return Fail(Status(may_exist ? ErrorCode::kUnavailable : ErrorCode::kNotFound,
                         "no shard that answers has its partition"));
    }
    pb::ShardAdminRequest request;
    request.mutable_describe()->set_path(path_);
    auto on_reply = [this, shard, has_silent_shard](const Result<pb::ShardAdminReply>& reply) {
      if (!reply.ok() || reply->error() != 0) return SearchShards(shard + 1, true);
      const auto covers_gap = [gap = FindFirstGap()](const pb::Route& route) {
        return GetRange(route).Contains(static_cast<NameHash>(gap));
      };
      if (absl::c_none_of(reply->routes(), covers_gap))
        return SearchShards(shard + 1, has_silent_shard);
      if (const Status status = CheckNoDisputeIsAffected(shard); !status.ok()) return Fail(status);
      ListFragments(shard, [this] { DiscoverFragments(); });
    };
    executor_.CallShard(shard, request, std::min(kSearchTimeout, deadline_ - loop_.Now()),
                        guard_.Wrap(std::move(on_reply)));
  }

  // Replaces the known fragments of `shard` with those that it has now.
  void ListFragments(ShardId shard, Task next) {
    pb::ShardAdminRequest request;
    request.mutable_describe()->set_path(path_);
    // A migration that an earlier command has begun would move the fragment after this one's end.
    request.mutable_describe()->set_requires_no_export(pending_migration_count_ == 0);
    RunStep(shard, request, [this, shard, next = std::move(next)](const auto& reply) mutable {
      std::erase_if(fragments_, [&](const auto& known) { return known.second.shard() == shard; });
      for (const pb::Route& route : reply.routes()) fragments_[route.first_hash()] = route;
      next();
    });
  }

  // A shard imports one partition at a time, so a round has one migration for each destination.
  void StartMigrationRound() {
    std::set<ShardId> destinations;
    for (const FragmentTarget& target : layout_.targets) {
      for (auto found = fragments_.lower_bound(target.range.first);
           found != fragments_.end() && found->first <= target.range.last; ++found) {
        if (found->second.shard() != target.shard && destinations.size() < kMaxMigrationCount &&
            destinations.insert(target.shard).second) {
          Migrate(found->second, target.shard);
        }
      }
    }
    pending_migration_count_ = destinations.size();
    if (destinations.empty()) JoinTargets(0);
  }

  void Migrate(const pb::Route& fragment, ShardId destination) {
    pb::ShardAdminRequest request;
    pb::MigrateRequest& migrate = *request.mutable_migrate();
    migrate.set_directory_id(fragment.directory_id());
    migrate.set_first_hash(fragment.first_hash());
    migrate.set_last_hash(fragment.last_hash());
    migrate.set_destination(destination);
    RunStep(fragment.shard(), request, [this, fragment, destination](const auto& reply) {
      result_.set_max_write_pause_ms(
          std::max(result_.max_write_pause_ms(), reply.write_pause_ms()));
      first_failure_time_.reset();
      fragments_.erase(fragment.first_hash());
      AddDeparture(fragment, *result_.mutable_departures());
      ListFragments(destination, [this] { FinishMigration(Status()); });
    });
  }

  // A round ends only after all its calls, so that none of them completes in a later attempt.
  void FinishMigration(const Status& status) {
    if (round_status_.ok()) round_status_ = status;
    if (--pending_migration_count_ > 0) return;
    if (!round_status_.ok()) return Fail(std::exchange(round_status_, Status()));
    DiscoverFragments();
  }

  void JoinTargets(size_t first_target_index) {
    for (size_t index = first_target_index; index < layout_.targets.size(); ++index) {
      const FragmentTarget& target = layout_.targets[index];
      const auto first = fragments_.find(target.range.first);
      if (first == fragments_.end()) {
        return Fail(Status(ErrorCode::kUnavailable, "the fragments changed concurrently"));
      }
      if (!layout_.into_parent && (!target.join || GetRange(first->second) == target.range)) {
        continue;
      }
      pb::ShardAdminRequest request;
      pb::MergeRequest& merge = *request.mutable_merge();
      merge.set_directory_id(first->second.directory_id());
      merge.set_first_hash(target.range.first);
      merge.set_last_hash(target.range.last);
      merge.set_into_parent(layout_.into_parent);
      if (layout_.into_parent) DescribeMergedDirectory(merge.directory_id());
      return RunStep(target.shard, request, [this, index](const pb::ShardAdminReply&) {
        ListFragments(layout_.targets[index].shard, [this, index] { JoinTargets(index + 1); });
      });
    }
    WaitForRoutes(std::min(deadline_, loop_.Now() + kMaxRouteWait));
  }

  void DescribeMergedDirectory(EntryId directory_id) {
    const RouteKey key = GetEntryRouteKey(executor_.hash_seed_, path_);
    const std::optional<pb::Route> parent = executor_.view_.FindRoute(key);
    if (!parent || result_.departures_size() > 1) return;
    *result_.mutable_merged_directory() =
        MakeMergedDirectory(executor_.hash_seed_, path_, directory_id, *parent);
  }

  bool IsRouteTableCurrent() const {
    if (fragments_.empty()) {
      const std::optional<pb::Route> route = executor_.view_.FindRoute({path_, 0});
      return route && route->prefix() != path_;
    }
    return absl::c_all_of(fragments_, [this](const auto& known) {
      const std::optional<pb::Route> route = executor_.view_.FindRoute({path_, known.first});
      return route && route->prefix() == path_ && route->version() >= known.second.version();
    });
  }

  // The change is done. Waiting for its routes lets the caller's next request see it.
  void WaitForRoutes(TimePoint limit) {
    if (IsRouted() && loop_.Now() + 2 * kRoutePollInterval < limit && !IsRouteTableCurrent()) {
      return timer_.Start(kRoutePollInterval, [this, limit] { WaitForRoutes(limit); });
    }
    for (const auto& [first_hash, route] : fragments_) *result_.add_routes() = route;
    Finish(std::move(result_));
  }

  void RunStep(ShardId shard, pb::ShardAdminRequest request, Step next) {
    *request.mutable_stamp() = stamp_;
    executor_.CallShard(
        shard, request, deadline_ - loop_.Now(),
        guard_.Wrap([this, next = std::move(next)](Result<pb::ShardAdminReply> reply) mutable {
          if (!reply.ok()) return Fail(reply.status());
          if (reply->error() == 0) return next(*reply);
          Fail(Status(static_cast<ErrorCode>(reply->error()), reply->message()));
        }));
  }

  void Fail(const Status& error) {
    if (pending_migration_count_ > 0) return FinishMigration(error);
    if (!first_failure_time_) first_failure_time_ = loop_.Now();
    const Duration delay = GetBackoffDelay(loop_.Now() - *first_failure_time_, kMinRetryDelay,
                                           kMaxRetryDelay, loop_.GenerateRandom(), /*divisor=*/1);
    if (error.code() != ErrorCode::kUnavailable || loop_.Now() + delay >= deadline_) {
      return Finish(Status(error.code(), fmt::format("{}: {}", QuoteText(path_), error.message())));
    }
    RIDGEWAY_COVER("executor.attempt_retried");
    timer_.Start(delay, [this] { StartAttempt(); });
  }

  // `done_` destroys this object.
  void Finish(Result<pb::PartitionChangeReply> result) {
    ChangeCallback done = std::move(done_);
    done(std::move(result));
  }

  PartitionExecutor& executor_;
  EventLoop& loop_;
  const std::string path_;
  const LayoutFunction get_layout_;
  pb::ChangeStamp stamp_;
  const TimePoint deadline_;
  ChangeCallback done_;
  DirectoryLayout layout_;
  std::map<NameHash, pb::Route> fragments_;  // By first hash.
  size_t pending_migration_count_ = 0;
  Status round_status_;
  pb::PartitionChangeReply result_;
  std::optional<TimePoint> first_failure_time_;
  Timer timer_;
  CallbackGuard guard_;
};

PartitionExecutor::PartitionExecutor(EventLoop& loop, raft::GroupCaller& caller,
                                     const ClusterView& view, const ClusterMap& map,
                                     uint64_t hash_seed)
    : loop_(loop), caller_(caller), view_(view), map_(map), hash_seed_(hash_seed) {}

PartitionExecutor::~PartitionExecutor() = default;

void PartitionExecutor::CallShard(ShardId shard, const pb::ShardAdminRequest& request,
                                  Duration timeout, AdminCallback done) {
  pb::ShardRequest call;
  *call.mutable_admin() = request;
  caller_.Call(shard, call.SerializeAsString(), PeerPriority::kUrgent, timeout,
               [done = std::move(done)](const Result<std::string_view>& bytes) mutable {
                 Result<pb::ShardReply> reply = ParseCallReply<pb::ShardReply>(bytes);
                 if (!reply.ok()) return done(reply.status());
                 done(std::move(*reply->mutable_admin()));
               });
}

void PartitionExecutor::ApplyLayout(std::string path, LayoutFunction get_layout,
                                    const pb::ChangeStamp& stamp, Duration timeout,
                                    ChangeCallback done) {
  const uint64_t id = next_change_id_++;
  changes_[id] = std::make_unique<Change>(
      *this, std::move(path), std::move(get_layout), stamp, timeout,
      [this, id, done = std::move(done)](Result<pb::PartitionChangeReply> result) mutable {
        changes_.erase(id);
        done(std::move(result));
      });
}

void AddDeparture(const pb::Route& fragment,
                  google::protobuf::RepeatedPtrField<pb::Departure>& departures) {
  const auto known = std::ranges::find(departures, fragment.shard(), &pb::Departure::shard);
  const bool is_new = known == departures.end();
  pb::Departure& departure = is_new ? *departures.Add() : *known;
  departure.set_directory_id(fragment.directory_id());
  departure.set_shard(fragment.shard());
  if (is_new || fragment.first_hash() < departure.first_hash())
    departure.set_first_hash(fragment.first_hash());
  departure.set_last_hash(std::max(departure.last_hash(), fragment.last_hash()));
}

Status MakeDestinationError(ShardId destination, ShardId shard_count) {
  return Status(
      ErrorCode::kInvalidArgument,
      fmt::format("destination shard {} is not between 1 and {}", destination, shard_count));
}

void PartitionExecutor::Migrate(std::string path, ShardId destination, const pb::ChangeStamp& stamp,
                                Duration timeout, ChangeCallback done) {
  const auto get_layout = [this, destination]() -> Result<DirectoryLayout> {
    if (destination < kFirstShard || destination > map_.GetShardCount()) {
      return MakeDestinationError(destination, map_.GetShardCount());
    }
    return DirectoryLayout{.targets = {{.shard = destination, .join = false}}};
  };
  ApplyLayout(std::move(path), get_layout, stamp, timeout, std::move(done));
}

void PartitionExecutor::Split(const std::string& path, uint32_t fragment_count,
                              const pb::ChangeStamp& stamp, Duration timeout, ChangeCallback done) {
  const auto get_layout = [this, path, fragment_count]() -> Result<DirectoryLayout> {
    if (fragment_count < 1 || fragment_count > kMaxFragmentsPerDirectory) {
      return Status(ErrorCode::kInvalidArgument,
                    fmt::format("fragment count {} is not between 1 and {}", fragment_count,
                                kMaxFragmentsPerDirectory));
    }
    // The first fragment stays where it is, so every attempt computes the same layout.
    const Result<ShardId> owner = FindOwner({path, 0});
    if (!owner.ok()) return owner.status();
    const auto get_cut = [&](uint64_t index) { return (index << 32) / fragment_count; };
    DirectoryLayout layout;
    for (uint32_t index = 0; index < fragment_count; ++index) {
      layout.targets.push_back(
          {{static_cast<NameHash>(get_cut(index)), static_cast<NameHash>(get_cut(index + 1) - 1)},
           (*owner - 1 + index) % map_.GetShardCount() + 1});
    }
    return layout;
  };
  ApplyLayout(path, get_layout, stamp, timeout, std::move(done));
}

void PartitionExecutor::Merge(const std::string& path, const pb::ChangeStamp& stamp,
                              Duration timeout, ChangeCallback done) {
  const auto get_layout = [this, path]() -> Result<DirectoryLayout> {
    const bool has_parent = !IsRootPath(path);
    const Result<ShardId> owner =
        FindOwner(has_parent ? GetEntryRouteKey(hash_seed_, path) : RouteKey{path, 0});
    if (!owner.ok()) return owner.status();
    return DirectoryLayout{.targets = {{.shard = *owner}}, .into_parent = has_parent};
  };
  ApplyLayout(path, get_layout, stamp, timeout, std::move(done));
}

Result<ShardId> PartitionExecutor::FindOwner(const RouteKey& key) const {
  if (const std::optional<pb::Route> route = view_.FindRoute(key)) return route->shard();
  return Status(ErrorCode::kUnavailable, "the route table has no route for it yet");
}

}  // namespace ridgeway
