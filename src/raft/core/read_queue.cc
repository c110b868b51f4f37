#include "raft/core/read_queue.h"

#include "base/coverage.h"

namespace ridgeway::raft {

ReadQueue::ReadQueue(ReplicaState& state)
    : state_(state), nonce_(state.environment.GenerateRandom()), retry_timer_(state.options) {}

std::optional<ReadQueue::Request> ReadQueue::TakeRequest() {
  const bool has_work = issued_ticket_ > indexed_ticket_;
  if (!has_work || request_term_ != state_.term || request_leader_ != state_.leader) {
    retry_timer_.Cancel();
  }
  if (!has_work) return std::nullopt;
  const TimePoint now = state_.environment.Now();
  // After a change of term or leader, the newest ticket is requested again.
  const bool is_unrequested = issued_ticket_ > requested_ticket_ || retry_timer_.IsIdle();
  const bool is_retry = retry_timer_.IsOverdue(now);
  if (!is_retry && (!is_unrequested || state_.conditions.is_read_batch_open)) return std::nullopt;
  retry_timer_.RecordSend(issued_ticket_, now);
  request_term_ = state_.term;
  requested_ticket_ = issued_ticket_;
  request_leader_ = state_.leader;
  is_leader_unresponsive_ |= is_retry || state_.leader == kNoNode;
  return Request{requested_ticket_, is_retry, is_leader_unresponsive_};
}

void ReadQueue::HandleReadIndex(ReadTicket ticket, LogIndex read_index) {
  if (ticket <= indexed_ticket_ || ticket > requested_ticket_) return;
  is_leader_unresponsive_ = false;
  indexed_ticket_ = ticket;
  unapplied_reads_.push_back({ticket, read_index});
  retry_timer_.RecordReply(ticket, state_.environment.Now());
}

std::optional<ReadTicket> ReadQueue::TakeConfirmed() {
  std::optional<ReadTicket> ticket;
  while (!unapplied_reads_.empty() &&
         unapplied_reads_.front().read_index <= state_.conditions.applied_index) {
    ticket = finished_ticket_ = unapplied_reads_.front().ticket;
    unapplied_reads_.pop_front();
  }
  return ticket;
}

std::optional<ReadTicket> ReadQueue::TakeFailed(bool can_serve_reads) {
  // A removed replica gets no confirmation from the other followers, so its clients must not wait.
  const bool is_member = IsMember(state_.log.GetLatestMembership().membership, state_.self);
  ReadTicket ticket = can_serve_reads && is_member ? 0 : issued_ticket_;
  if (const TimePoint now = state_.environment.Now();
      now >= expiry_time_ + 2 * state_.conditions.network_delay) {
    ticket = std::max(ticket, std::exchange(expiring_ticket_, issued_ticket_));
    expiry_time_ = now + state_.options.read_timeout;
  }
  if (ticket <= finished_ticket_) return std::nullopt;
  RIDGEWAY_COVER("raft.reads_failed");
  requested_ticket_ = std::max(requested_ticket_, ticket);
  indexed_ticket_ = std::max(indexed_ticket_, ticket);
  std::erase_if(unapplied_reads_, [&](const IndexedRead& read) { return read.ticket <= ticket; });
  return finished_ticket_ = ticket;
}

}  // namespace ridgeway::raft
