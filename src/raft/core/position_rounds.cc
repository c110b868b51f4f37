#include "raft/core/position_rounds.h"

#include "base/coverage.h"
#include "base/injected_bug.h"

namespace ridgeway::raft {
namespace {

// The state machine decodes all unapplied entries in one time slice.
constexpr size_t kMaxUnappliedBytes = 64 << 10;

}  // namespace

bool PositionRounds::CanServeReads() const {
  const EntryCache& cache = state_.log.GetCache();
  const LogIndex applied_index = state_.conditions.applied_index;
  return !state_.is_recovering && state_.IsVoter() && applied_index + 1 >= cache.GetFirstIndex() &&
         cache.GetBytesAfter(applied_index) <= kMaxUnappliedBytes;
}

// A replica that has recovered may once have acknowledged entries up to its vote floor.
LogPosition PositionRounds::GetReportedPosition() const {
  if (IsBugInjected("position_ignores_vote_floor")) return state_.log.GetLast();
  return std::max(state_.log.GetLast(), state_.metadata.vote_floor.position);
}

Message PositionRounds::MakeRequest() const {
  return {.type = MessageType::kPositionRequest,
          .position = state_.log.GetLast(),
          .sequence = requested_ticket_,
          .nonce = nonce_};
}

void PositionRounds::StartRound(ReadTicket ticket, bool is_retry) {
  if (!CanServeReads()) return;
  requested_ticket_ = ticket;
  for (auto& [voter, report] : reports_) report.has_requested_entries &= !is_retry;
  // A new leader confirms no read until its first entry is committed, but it does answer these.
  const bool asks_leader = state_.GetCommittedPosition().term < state_.term;
  for (const NodeId voter : state_.GetVoters()) {
    if (voter == state_.self || (voter == state_.leader && !asks_leader)) continue;
    state_.SendReadMessage(voter, MakeRequest(), is_retry);
  }
}

void PositionRounds::HandleRequest(NodeId sender, const Message& request) {
  if (state_.is_recovering && !IsBugInjected("position_from_recovering_replica")) return;
  const std::string entries = request.HasFlag(kNeedsEntries) ? EncodeMissingEntries(request) : "";
  state_.Send(sender, {.type = MessageType::kPositionReply,
                       .flags = request.GetDatagramFlag(),
                       .position = GetReportedPosition(),
                       .sequence = request.sequence,
                       .nonce = request.nonce,
                       .payload = entries});
}

// A log whose last entry has the term of `request` is a prefix of the log of that term's leader. So
// the result is a kAppend that the leader could have sent.
std::string PositionRounds::EncodeMissingEntries(const Message& request) const {
  const EntryCache& cache = state_.log.GetCache();
  if (state_.log.GetLast().term != request.term || !state_.log.Contains(request.position) ||
      request.position.index + 1 < cache.GetFirstIndex() ||
      cache.GetBytesAfter(request.position.index) > kMaxUnappliedBytes) {
    return {};
  }
  std::string entries;
  for (LogIndex index = request.position.index + 1; index <= cache.GetLastIndex(); ++index) {
    AppendEntry(cache.GetEntry(index), entries);
  }
  std::string append;
  AppendMessage({.term = request.term, .position = request.position, .payload = entries}, append);
  return append;
}

void PositionRounds::AppendMissingEntries(const Message& reply) {
  ByteReader reader(reply.payload);
  const Message append = ReadMessage(reader);
  if (!reader.ok() || append.type != MessageType::kAppend || append.term != state_.term ||
      append.position != state_.log.GetLast() || state_.role == Role::kLeader || !CanServeReads()) {
    return;
  }
  RIDGEWAY_COVER("raft.entries_from_follower");
  for (ByteReader entries(append.payload); !entries.empty();) {
    state_.AppendEntry(ReadEntry(entries));
  }
}

void PositionRounds::HandleReply(NodeId sender, const Message& reply) {
  if (reply.nonce != nonce_ || reply.sequence > requested_ticket_ ||
      !ContainsNode(state_.GetVoters(), sender)) {
    return;
  }
  if (!reply.payload.empty()) AppendMissingEntries(reply);
  const ReadTicket ticket =
      IsBugInjected("position_from_old_round") ? requested_ticket_ : reply.sequence;
  Report& report = reports_[sender];
  if (ticket < report.ticket) return;
  // While the leader sends entries, this log catches up without help.
  const LogPosition last = state_.log.GetLast();
  const bool is_stalled = reply.position > last && report.local_position == last;
  if (is_stalled && !report.has_requested_entries) {
    Message request = MakeRequest();
    request.flags = kNeedsEntries;
    state_.Send(sender, request);
  }
  report = {ticket, reply.position, last, is_stalled};
}

std::optional<ReadTicket> PositionRounds::TakeConfirmed() {
  const LogPosition last = state_.log.GetLast();
  if (reports_.empty() || !CanServeReads() || GetReportedPosition() > last) return std::nullopt;
  const ReadTicket ticket = GetQuorumValue(state_.GetMembership(), [&](NodeId voter) -> ReadTicket {
    if (voter == state_.self) return requested_ticket_;
    const auto found = reports_.find(voter);
    if (found == reports_.end()) return 0;
    const Report& report = found->second;
    if (IsBugInjected("position_ignores_term") && report.position.index <= last.index) {
      return report.ticket;
    }
    return report.position <= last || IsBugInjected("position_beyond_log") ? report.ticket : 0;
  });
  absl::erase_if(reports_, [&](const auto& entry) {
    return entry.second.ticket <= std::max(ticket, confirmed_ticket_);
  });
  if (ticket <= confirmed_ticket_) return std::nullopt;
  RIDGEWAY_COVER("raft.log_confirmed_without_leader");
  return confirmed_ticket_ = ticket;
}

}  // namespace ridgeway::raft
