#include "shard/serving/in_doubt_reads.h"

#include <algorithm>

#include "base/check.h"
#include "base/coverage.h"
#include "base/injected_bug.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxTotalBytes = 2 << 20;
constexpr Duration kNoticeDelay = 20ms;

size_t GetMemoryBytes(const InDoubtReads::Read& read) {
  return sizeof(read) + read.request.size() + read.reply.size() +
         read.intent_ids.size() * sizeof(uint64_t);
}

// A local decision resolves the local intents in the same log entry.
bool IsInDoubt(const pb::Intent& intent, ShardId local_shard) {
  return intent.transaction().coordinator() != local_shard &&
         intent.subtree().action() != pb::SubtreeIntent::PIN;
}

}  // namespace

InDoubtReads::InDoubtReads(const ShardContext& context, StatusResolver& resolver,
                           Responder& responder, RetryCallback retry)
    : context_(context), resolver_(resolver), responder_(responder), retry_(std::move(retry)) {}

void InDoubtReads::VisitIntents(const Request& request, IntentVisitor visitor) const {
  const ShardState& state = context_.state;
  const auto visit_lock = [&](const pb::Intent& intent, std::string_view lock_path) {
    if (!IsInDoubt(intent, state.shard())) return;
    if (lock_path.size() <= request.path.size()) return visitor(intent, std::nullopt);
    visitor(intent, GetFragmentHash(state.name_space.hash_seed(), {lock_path}, request.path));
  };
  const bool is_lookup = request.operation == Operation::kLookup;
  state.intents.VisitLocks(request.path, is_lookup ? LockScope::kPath : LockScope::kChildren,
                           visit_lock);
}

std::vector<NameHash> InDoubtReads::FindDeferredHashes(const Request& request) const {
  const ShardState& state = context_.state;
  std::vector<NameHash> hashes;
  if (request.operation != Operation::kWalk || IsBugInjected("walk_ignores_nested_intents")) {
    return hashes;
  }
  const auto visit_lock = [&](const pb::Intent& intent, std::string_view lock_path) {
    if (IsInDoubt(intent, state.shard()) && lock_path.size() > request.path.size()) {
      hashes.push_back(GetFragmentHash(state.name_space.hash_seed(), {lock_path}, request.path));
    }
  };
  state.intents.VisitLocks(request.path, LockScope::kSubtree, visit_lock);
  std::ranges::sort(hashes);
  return hashes;
}

NameHash InDoubtReads::FindLastPageHash(const Request& request) const {
  NameHash last_hash = kMaxNameHash;
  VisitIntents(request, [&](const pb::Intent&, std::optional<NameHash> hash) {
    if (hash && *hash > request.cursor.hash) last_hash = std::min(last_hash, *hash - 1);
  });
  return last_hash;
}

std::vector<uint64_t> InDoubtReads::FindIntents(const Request& request, bool is_owned,
                                                std::optional<HashRange> page_hashes) const {
  const ShardState& state = context_.state;
  std::vector<uint64_t> intent_ids;
  if (IsBugInjected("read_ignores_intents")) return intent_ids;
  VisitIntents(request, [&](const pb::Intent& intent, std::optional<NameHash> hash) {
    if (!hash || (page_hashes && page_hashes->Contains(*hash))) intent_ids.push_back(intent.id());
  });
  if (!is_owned) {
    const uint64_t hash_seed = state.name_space.hash_seed();
    if (const auto* import =
            state.intents.FindPreparedImport(hash_seed, GetRouteKey(hash_seed, request))) {
      intent_ids.push_back(import->id());
    }
  }
  return intent_ids;
}

void InDoubtReads::Add(Read read) {
  RIDGEWAY_COVER("shard.read_meets_intent");
  // The client of a dropped read retransmits it.
  total_bytes_ += GetMemoryBytes(read);
  while (!reads_.empty() && (total_bytes_ > kMaxTotalBytes ||
                             reads_.begin()->second.read.deadline < context_.loop.Now())) {
    RemoveRead(reads_.begin());
  }
  const uint64_t read_id = ++last_read_id_;
  for (const uint64_t intent_id : read.intent_ids) {
    resolver_.Query(context_.state.intents.intents().at(intent_id).transaction(),
                    [this, read_id] { OnPending(read_id); });
  }
  const size_t intent_count = read.intent_ids.size();
  // A status query, its read confirmation and the commit of a resolve each take a round trip.
  const Duration notice_delay = kNoticeDelay + 3 * context_.node.caller.GetRoundTrip();
  reads_[read_id] = {std::move(read), intent_count, context_.loop.Now() + notice_delay};
  NotifyLateReads();
}

// While one read is late, new ones get their notice at once. A large batch would otherwise take the
// delay for each of its windows.
void InDoubtReads::NotifyLateReads() {
  if (reads_.empty()) return;
  const Duration delay = reads_.begin()->second.notice_time - context_.loop.Now();
  if (delay > 0ns && reads_.begin()->first > last_notified_id_) {
    if (!notice_timer_.IsRunning()) notice_timer_.Start(delay, [this] { NotifyLateReads(); });
    return;
  }
  for (auto next = reads_.upper_bound(last_notified_id_); next != reads_.end(); ++next) {
    SendNotice(next->second.read);
  }
  last_notified_id_ = last_read_id_;
}

void InDoubtReads::SendNotice(const Read& read) {
  ByteReader reader(read.request);
  Request request;
  RIDGEWAY_CHECK(DecodeRequest(reader, request));
  responder_.Send(read.origin, request,
                  {.disposition = Disposition::kOverloaded, .error = ErrorCode::kUnavailable});
}

void InDoubtReads::OnPending(uint64_t read_id) {
  const auto found = reads_.find(read_id);
  if (found == reads_.end() || --found->second.unconfirmed_count > 0) return;
  RIDGEWAY_COVER("shard.read_before_pending_transaction");
  const Read read = RemoveRead(found);
  responder_.SendEncoded(read.origin, read.reply);
}

InDoubtReads::Read InDoubtReads::RemoveRead(ReadMap::iterator iterator) {
  total_bytes_ -= GetMemoryBytes(iterator->second.read);
  return std::move(reads_.extract(iterator).mapped().read);
}

void InDoubtReads::OnIntentsResolved() {
  std::vector<Read> retried;
  for (auto iterator = reads_.begin(); iterator != reads_.end();) {
    const Read& read = iterator->second.read;
    if (std::ranges::all_of(read.intent_ids,
                            [&](uint64_t id) { return context_.state.intents.Contains(id); })) {
      ++iterator;
    } else {
      retried.push_back(RemoveRead(iterator++));
    }
  }
  for (const Read& read : retried) retry_(read.origin, read.request, read.arrival);
}

}  // namespace ridgeway
