#include "admin/garbage/sweep.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "admin/cut/cluster_cut.h"
#include "admin/cut/cut_retry.h"
#include "admin/garbage/live_locations.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "protocol/garbage_messages.h"
#include "protocol/scan_selector.h"

// See "Clones and the sweep" in docs/transactions.md.
namespace ridgeway {
namespace {

// With the flag, 16 bytes in the table. A pair of a Location and a flag would take 24.
struct LocationKey {
  uint32_t server = 0;
  uint32_t object_high = 0;
  uint32_t object_low = 0;

  uint64_t GetObject() const { return uint64_t{object_high} << 32 | object_low; }
  bool operator==(const LocationKey&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const LocationKey& key) {
    return State::combine(std::move(state), key.GetObject(), key.server);
  }
};

// Each location of the namespace costs a cache miss in the table. Those of one group overlap.
constexpr size_t kLookupGroupSize = 32;

LocationKey MakeKey(const Location& location) {
  return {location.server, static_cast<uint32_t>(location.object >> 32),
          static_cast<uint32_t>(location.object)};
}

// Receives a candidate's sequence and location.
using CandidateVisitor = absl::FunctionRef<void(uint64_t, const Location&)>;

void VisitCandidates(const pb::GarbageReply& page, uint64_t end, CandidateVisitor visit) {
  int index = 0;
  for (const pb::SequenceRange& range : page.ranges()) {
    for (uint64_t sequence = range.first(); sequence < std::min(range.end(), end); ++sequence) {
      visit(sequence, {page.locations().servers().at(index), page.locations().objects().at(index)});
      ++index;
    }
  }
}

// The candidates of one cut. All were released before it, so a file that has one is in the cut, or
// is a copy of a file in the cut.
class SweepRound {
 public:
  explicit SweepRound(Session& session) : session_(session) {}

  uint64_t candidate_count() const { return candidate_count_; }

  // Reads the candidates of `queue` from `first` on, until the round has about `max_count`. Returns
  // the first sequence that it has not read.
  Result<uint64_t> ReadCandidates(const pb::GarbageReply& queue, uint64_t first,
                                  uint64_t max_count) {
    const uint64_t end = queue.next_candidate_sequence();
    while (first < end && candidate_count_ < max_count) {
      RIDGEWAY_ASSIGN_OR_RETURN(page, ReadCandidatePage(session_, queue.shard(), first));
      if (page.ranges().empty() || page.ranges(0).first() >= end) return end;
      VisitCandidates(page, end, [&](uint64_t, const Location& location) {
        is_garbage_.emplace(MakeKey(location), true);
        ++candidate_count_;
      });
      first = std::min(end, page.ranges().rbegin()->end());
      pages_.push_back({&queue, page.ranges(0).first(), first});
    }
    return first;
  }

  // Files without the mark count too, as after the restore of a backup that predates a clone.
  Status FindOwners() {
    LocationFilter filter(is_garbage_.size());
    if (!filter.bytes().empty()) {
      for (const auto& [key, is_garbage] : is_garbage_)
        filter.AddLocation({key.server, key.GetObject()});
    }
    std::vector<LocationKey> owned_keys;
    const auto clear_flags = [&] {
      for (const LocationKey& key : owned_keys) is_garbage_.prefetch(key);
      for (const LocationKey& key : owned_keys) {
        const auto candidate = is_garbage_.find(key);
        if (candidate != is_garbage_.end()) candidate->second = false;
      }
      owned_keys.clear();
    };
    const auto visit_owner = [&](std::string_view directory, std::string_view,
                                 std::span<const Location> locations, bool is_marked) {
      if (IsBugInjected("sweep_ignores_trash") && IsTrashPath(directory)) return Status();
      if (IsBugInjected("sweep_ignores_unmarked_files") && !is_marked) return Status();
      std::ranges::transform(locations, std::back_inserter(owned_keys), MakeKey);
      if (owned_keys.size() >= kLookupGroupSize) clear_flags();
      return Status();
    };
    Status status = RetryIfReplicasMove(
        session_, [&] { return WalkOwners(session_, visit_owner, filter.bytes()); });
    clear_flags();
    return status;
  }

  Status RemoveCandidates(uint64_t& queued_count) {
    for (const Page& page : pages_) RIDGEWAY_RETURN_IF_ERROR(RemovePage(page, queued_count));
    return {};
  }

 private:
  struct Page {
    const pb::GarbageReply* queue = nullptr;  // The status from before the cut.
    uint64_t first = 0;
    uint64_t end = 0;
  };

  // Queues a location once. In a page that is its last candidate, because a concurrent sweep with
  // an earlier cut may drop the first ones.
  Status RemovePage(const Page& page, uint64_t& queued_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(listing,
                              ReadCandidatePage(session_, page.queue->shard(), page.first));
    std::vector<std::pair<uint64_t, Location>> candidates;
    VisitCandidates(listing, page.end, [&](uint64_t sequence, const Location& location) {
      candidates.emplace_back(sequence, location);
    });
    std::string bits((page.end - page.first + 7) / 8, '\0');
    std::vector<bool*> queued_flags;
    for (auto item = candidates.rbegin(); item != candidates.rend(); ++item) {
      const auto candidate = is_garbage_.find(MakeKey(item->second));
      if (candidate == is_garbage_.end() || !std::exchange(candidate->second, false)) continue;
      queued_flags.push_back(&candidate->second);
      const uint64_t index = item->first - page.first;
      bits[index / 8] = static_cast<char>(bits[index / 8] | 1 << index % 8);
    }
    pb::GarbageRequest request;
    request.set_shard(page.queue->shard());
    pb::SweepCommand& command = *request.mutable_command()->mutable_sweep();
    command.mutable_range()->set_first(page.first);
    command.mutable_range()->set_end(page.end);
    command.set_unreferenced_bits(std::move(bits));
    command.set_incarnation(page.queue->incarnation());
    command.set_suspension_count(page.queue->header().suspension_count());
    RIDGEWAY_ASSIGN_OR_RETURN(reply, SendToShard(session_, request));
    queued_count += reply.swept_count();
    if (reply.swept_count() != queued_flags.size()) {
      for (bool* is_garbage : queued_flags) *is_garbage = true;
    }
    return {};
  }

  Session& session_;
  absl::flat_hash_map<LocationKey, bool> is_garbage_;  // False if it is owned, or queued already.
  std::vector<Page> pages_;
  uint64_t candidate_count_ = 0;
};

// A restore or a recovery can bring back an owner after the cut.
Status CheckSweepIsSafe(const GarbageReplies& queues) {
  if (!GetNewestSettings(queues).enabled()) {
    return MakeArgumentError("the garbage queue is off; run 'ridgeway garbage enable' first");
  }
  const std::set<std::string> reasons = ListSuspensions(queues, /*prefix=*/"");
  if (reasons.empty() || IsBugInjected("sweep_ignores_suspension")) return {};
  return Status(ErrorCode::kUnavailable,
                fmt::format("no sweep runs while the garbage delivery is suspended, here by {}",
                            QuoteExcerpt(*reasons.begin())));
}

}  // namespace

Result<SweepSummary> SweepCandidates(Session& session, uint64_t max_round_candidate_count) {
  // A removal returns before its participants have resolved it. A cut waits for them.
  RIDGEWAY_RETURN_IF_ERROR(
      RetryIfReplicasMove(session, [&] { return ClusterCut::Begin(session).status(); }));
  RIDGEWAY_RETURN_IF_ERROR(WaitForQueueEnds(session).status());
  RIDGEWAY_ASSIGN_OR_RETURN(queues, DescribeGarbageQueues(session));
  SweepSummary summary;
  if (std::ranges::none_of(queues, &pb::GarbageReply::candidate_count)) return summary;
  RIDGEWAY_RETURN_IF_ERROR(CheckSweepIsSafe(queues));
  uint64_t first = 0;
  for (auto queue = queues.begin(); queue != queues.end();) {
    SweepRound round(session);
    while (queue != queues.end() && round.candidate_count() < max_round_candidate_count) {
      RIDGEWAY_ASSIGN_OR_RETURN(end,
                                round.ReadCandidates(*queue, first, max_round_candidate_count));
      first = end < queue->next_candidate_sequence() ? end : 0;
      if (first == 0) ++queue;
    }
    if (round.candidate_count() == 0) break;
    RIDGEWAY_RETURN_IF_ERROR(round.FindOwners());
    RIDGEWAY_RETURN_IF_ERROR(round.RemoveCandidates(summary.queued_count));
    summary.candidate_count += round.candidate_count();
  }
  return summary;
}

}  // namespace ridgeway
