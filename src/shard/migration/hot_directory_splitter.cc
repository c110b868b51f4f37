#include "shard/migration/hot_directory_splitter.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "base/path.h"
#include "protocol/request_id.h"
#include "routing/packed_routes.h"
#include "shard/coordination/memory_reservation.h"
#include "shard/serving/bulk_write.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxHandoverCount = 32;
constexpr Duration kReplanDelay = 100ms;
constexpr Duration kInlineRetryDelay = 30s;
// Several reports and status requests fall into this time.
constexpr Duration kReportLifetime = 4s;
// From this multiple of the hot rate on, a directory overloads its node.
constexpr double kOverloadRateFactor = 3;
constexpr uint64_t kRouteGapStep = uint64_t{1} << 26;
constexpr NameHash kMaxSpreadHashCount = kMaxNameHash / 8;

// A repeated split, as after a failed handover, finds its partitions and adds no route.
uint64_t CountNewRoutes(const PartitionTable& partitions, std::string_view path,
                        const FragmentPlan& plan) {
  return std::ranges::count_if(plan.fragments, [&](const Fragment& fragment) {
    const Partition* partition = partitions.FindByKey({path, fragment.range.first});
    return partition == nullptr || partition->prefix != path || partition->range != fragment.range;
  });
}

}  // namespace

void HotDirectorySplitter::SampleFrame(const ClientOrigin& origin, std::string_view frame,
                                       TimePoint arrival) {
  ScheduleNextSample();
  const auto is_writable = [&](std::string_view path) {
    return path.size() <= kMaxPathBytes && IsCanonicalPath(path) && !IsRootPath(path) &&
           origin.principal->Permits(path, Access::kWrite);
  };
  std::string_view previous_directory;
  std::string_view previous_destination;
  const auto sample_write = [&](std::string_view path, std::string_view& previous) {
    const std::string_view directory = GetParentPath(path);
    SampleWrite(path, arrival, /*is_batched=*/std::exchange(previous, directory) == directory);
  };
  for (ByteReader reader(frame); !reader.empty();) {
    if (!DecodeRequest(reader, request_) || !IsWrite(request_.operation)) return;
    // A bulk client adapts to the shard's speed, and the size cap spreads its directories.
    if (IsBulkWrite(request_.write_id, reader.empty() ? 0 : frame.size())) return;
    if (IsRetryId(request_.request_id) || !is_writable(request_.path)) continue;
    sample_write(request_.path, previous_directory);
    if (request_.operation == Operation::kRename && is_writable(request_.destination) &&
        GetParentPath(request_.destination) != GetParentPath(request_.path)) {
      sample_write(request_.destination, previous_destination);
    }
  }
}

void HotDirectorySplitter::ObserveIncomingRename(std::string_view destination) {
  ++incoming_rename_count_;
  if (--frames_until_sample_ > 0) return;
  ScheduleNextSample();
  SampleWrite(destination, context_.loop.Now(), /*is_batched=*/false);
}

void HotDirectorySplitter::ScheduleNextSample() {
  frames_until_sample_ =
      1 + context_.loop.GenerateRandom() % (2 * WriteBurstDetector::kSamplePeriod - 1);
}

void HotDirectorySplitter::SampleWrite(std::string_view path, TimePoint arrival, bool is_batched) {
  const double hot_rate = hints_.hot_directories().hot_writes_per_second();
  // Resolving a cold directory takes several cache misses, and its one sample shows no burst.
  if (hot_rate <= 0 || !sampled_directories_.AddKey(GetParentPath(path))) return;
  const Namespace& name_space = context_.state.name_space;
  const RouteKey key = GetEntryRouteKey(name_space.hash_seed(), path);
  const Resolution resolution = name_space.Resolve(key);
  if (!resolution.found()) return;
  const Partition& partition = *resolution.partition;
  const ReplicaMetrics& metrics = context_.metrics;
  const TimePoint now = context_.loop.Now();
  const bool is_small_fragment = partition.range.last - partition.range.first < kMaxSpreadHashCount;
  const WriteBurstDetector::Sample sample{
      .directory = key.directory,
      .hash = key.hash,
      .arrival = arrival,
      .now = now,
      .request_count =
          metrics.lookup_count + metrics.page_count + metrics.write_count + incoming_rename_count_,
      .is_spread = partition.prefix == key.directory && is_small_fragment,
      .log_delay = dependencies_.writes.GetQueueDelay(key.directory, now),
      .is_batched = is_batched};
  const auto estimate = detector_.AddSample(sample, hot_rate);
  if (estimate && CanStartHandover(key.directory)) PlanSplit(key.directory, *estimate);
}

bool HotDirectorySplitter::CanStartHandover(std::string_view path) const {
  return handovers_.size() < kMaxHandoverCount && !handovers_.contains(path);
}

void HotDirectorySplitter::PlanSplit(std::string_view path,
                                     const WriteBurstDetector::Estimate& estimate) {
  const double rate = estimate.writes_per_second;
  const pb::HotDirectoryHints& hints = hints_.hot_directories();
  const double overload_rate = kOverloadRateFactor * hints.hot_writes_per_second();
  if (estimate.has_many_names) {
    const auto known_rate = estimate.is_sustained ? std::optional(rate) : std::nullopt;
    FragmentPlan plan = PlanFragments(
        {FindLocalRanges(path), FindOwners(path), known_rate, HashPrefix(path)}, hints);
    const bool is_urgent =
        estimate.causes_queue || estimate.total_writes_per_second >= overload_rate;
    if (!plan.fragments.empty() &&
        (is_urgent || IsHoldJustified(path, plan, estimate.is_sustained))) {
      return SplitDirectory(std::string(path), std::move(plan), rate);
    }
  }
  if (estimate.causes_queue || rate >= overload_rate) {
    ReportOverload(path, estimate.has_many_names ? "no other shard has spare capacity for them"
                                                 : "they go to only a few names");
  }
  AddHandover(std::string(path), nullptr);
  AllowNextHandover(std::string(path), kReplanDelay);
}

// For a directory that does not overload its node.
bool HotDirectorySplitter::IsHoldJustified(std::string_view path, const FragmentPlan& plan,
                                           bool is_sustained) const {
  // An open rename needs a commit on each of its shards, and the fragment then needs a third.
  const bool is_commit_slow =
      3 * dependencies_.writes.GetCommitLatency(context_.loop.Now()) > Migration::kMaxHoldTime;
  // An early split saves a large directory no copy, and its burst may be the backlog of a
  // migration.
  if (!is_commit_slow && (is_sustained || FragmentHandover::CanMoveInline(context_.state.name_space,
                                                                          path, plan.fragments))) {
    return true;
  }
  RIDGEWAY_COVER("migration.split_postponed");
  return false;
}

std::vector<HashRange> HotDirectorySplitter::FindLocalRanges(std::string_view path) const {
  std::vector<HashRange> ranges;
  for (const Partition* partition : context_.state.name_space.partitions().FindBelow(path)) {
    if (partition->prefix != path) continue;
    if (!ranges.empty() && ranges.back().last + 1 == partition->range.first) {
      ranges.back().last = partition->range.last;
    } else {
      ranges.push_back(partition->range);
    }
  }
  if (ranges.empty()) ranges.emplace_back();  // The directory is no boundary.
  return ranges;
}

std::set<ShardId> HotDirectorySplitter::FindOwners(std::string_view path) const {
  std::set<ShardId> owners{context_.state.shard()};
  for (uint64_t hash = 0; hash <= kMaxNameHash;) {
    const auto route = context_.node.cluster.FindRoute({path, static_cast<NameHash>(hash)});
    const bool is_fragment = route && route->prefix() == path;
    if (is_fragment) owners.insert(route->shard());
    hash = is_fragment ? uint64_t{route->last_hash()} + 1 : hash + kRouteGapStep;
  }
  return owners;
}

void HotDirectorySplitter::SplitDirectory(const std::string& path, FragmentPlan plan,
                                          double writes_per_second) {
  if (plan.fragments.empty() || !CanStartHandover(path)) return;
  // The other fragments relieve this shard at once, so the split does not wait for the quota.
  std::erase_if(plan.fragments, [&](const Fragment& fragment) {
    return fragment.range.first == 0 && has_pending_restriction_(path);
  });
  if (plan.fragments.empty()) return;
  const uint64_t route_count = CountNewRoutes(context_.state.name_space.partitions(), path, plan);
  if (!TryReserveRouteMemory(context_.node, route_count * path.size())) {
    ReportOverload(path, "a node has no memory for more routes with this prefix");
    AddHandover(path, nullptr);
    return AllowNextHandover(path, kReplanDelay);
  }
  std::erase_if(timeout_times_, [this](const auto& item) {
    return context_.loop.Now() - item.second > kInlineRetryDelay;
  });
  AddHandover(
      path,
      std::make_unique<FragmentHandover>(
          dependencies_, path, std::move(plan), /*may_move_inline=*/!timeout_times_.contains(path),
          std::bind_front(&HotDirectorySplitter::OnHandoverDone, this, path, writes_per_second)));
}

void HotDirectorySplitter::AddHandover(const std::string& path,
                                       std::unique_ptr<FragmentHandover> handover) {
  handovers_[path] = std::move(handover);
  dependencies_.writes.AddHotDirectory(path);
}

void HotDirectorySplitter::OnHandoverDone(const std::string& path, double writes_per_second,
                                          const FragmentHandover::Outcome& outcome) {
  spdlog::info(
      "event=hot_directory_split shard={} path={} writes_per_second={:.0f} moved_fragment_count={} "
      "duration_ms={} error=[{}]",
      context_.state.shard(), QuoteText(path), writes_per_second, outcome.moved_count,
      outcome.duration / 1ms, outcome.error);
  detector_.RecordSplit(path, context_.loop.Now());
  if (!outcome.error.empty() && outcome.duration >= Migration::kMaxHoldTime) {
    timeout_times_[path] = context_.loop.Now();
  }
  // Attempts that keep failing hold the writes for a third of the time at most.
  AllowNextHandover(path, outcome.error.empty() ? kReplanDelay : 2 * outcome.duration);
  if (outcome.moved_count == 0) return ReportOverload(path, outcome.error);

  if (recent_splits_.size() == kMaxHandoverCount) recent_splits_.pop_front();
  pb::HotDirectorySplit& split =
      recent_splits_.emplace_back(context_.loop.Now(), pb::HotDirectorySplit()).second;
  split.set_path(path);
  split.set_directory_id(outcome.directory_id);
  split.set_transaction_number(outcome.first_transaction_number);
  split.set_moved_fragment_count(outcome.moved_count);
  split.set_writes_per_second(writes_per_second);
  split.set_duration_ms(outcome.duration / 1ms);
  context_.node.request_report();
}

void HotDirectorySplitter::AllowNextHandover(const std::string& path, Duration delay) {
  context_.loop.StartTimer(delay, guard_.Wrap([this, path] {
    handovers_.erase(path);
    dependencies_.writes.RemoveHotDirectory(path);
  }));
}

void HotDirectorySplitter::AddRecentSplits(pb::ShardLoad& report) {
  std::erase_if(recent_splits_, [this](const auto& item) {
    return context_.loop.Now() - item.first > kReportLifetime;
  });
  for (const auto& [time, split] : recent_splits_) *report.add_hot_splits() = split;
}

void HotDirectorySplitter::ReportOverload(std::string_view path, std::string_view cause) {
  overload_ = fmt::format("the writes to {} cannot be spread: {}", QuoteText(path), cause);
  overload_time_ = context_.loop.Now();
}

std::string HotDirectorySplitter::DescribeUnrelievedOverload() const {
  if (!overload_.empty() && context_.loop.Now() - overload_time_ <= kReportLifetime) {
    return overload_;
  }
  if (std::ranges::count(hints_.unrelieved_nodes(), context_.node.id) == 0) return {};
  return "no split or move of its partitions would help; see `ridgeway top`";
}

}  // namespace ridgeway
