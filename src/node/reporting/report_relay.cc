#include "node/reporting/report_relay.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "controller/report_table.h"
#include "node/rpc/controller_call.h"

namespace ridgeway {
namespace {

// A relay delays a report by at most this part of an interval. A sender waits a whole interval.
constexpr int kBatchesPerInterval = 5;
constexpr int kIntervalsPerControllerTimeout = 2;
constexpr size_t kMaxQueuedBytes = 1 << 20;
// Nodes with different versions of the map may form a cycle.
constexpr uint32_t kMaxHopCount = 6;
// After this time without a failure, the node returns to its parent.
constexpr Duration kFailureLifetime = 30s;

}  // namespace

ReportRelay::ReportRelay(EventLoop& loop, PeerMessenger& messenger, raft::GroupCaller& caller,
                         MapCopy& copy)
    : loop_(loop),
      messenger_(messenger),
      caller_(caller),
      copy_(copy),
      flush_timer_(loop),
      next_batch_id_(loop.GenerateRandom() >> 1),
      failure_expiry_timer_(loop) {}

void ReportRelay::Submit(pb::ReportBatch batch, ReplyCallback done) {
  queued_bytes_ += batch.ByteSizeLong() + sizeof(done);
  queued_callbacks_.push_back(std::move(done));
  batch.set_hop_count(std::max(batch.hop_count(), queued_batch_.hop_count()));
  queued_batch_.MergeFrom(batch);
  if (queued_bytes_ >= kMaxQueuedBytes) return Flush();
  const TimePoint due_time =
      last_flush_ +
      GetInterval() / (queued_batch_.is_urgent() ? kUrgentReportsPerInterval : kBatchesPerInterval);
  flush_timer_.Start(std::max(due_time - loop_.Now(), Duration(0)), [this] { Flush(); });
}

void ReportRelay::SendToController(pb::ReportBatch batch, ReplyCallback done) {
  pb::ControllerRequest request;
  *request.mutable_report() = std::move(batch);
  CallController(caller_, request, kIntervalsPerControllerTimeout * GetInterval(),
                 [done = std::move(done)](const Result<pb::ControllerReply>& reply) mutable {
                   if (!reply.ok()) return done(reply.status());
                   done(reply->report());
                 });
}

void ReportRelay::HandleBatch(NodeId sender, const pb::ReportBatch& batch) {
  Submit(batch, [this, sender, batch_id = batch.id()](const Result<pb::ReportReply>& reply) {
    if (!reply.ok()) return;
    pb::NodeMessage message;
    pb::ReportBatchReply& answer = *message.mutable_report_batch_reply();
    answer.set_batch_id(batch_id);
    *answer.mutable_reply() = *reply;
    answer.mutable_reply()->set_map_holder(messenger_.local_node());
    messenger_.SendNodeMessage(sender, message);
  });
}

void ReportRelay::HandleReply(const pb::ReportBatchReply& reply) {
  if (auto entry = sent_batches_.extract(reply.batch_id())) entry.mapped().done(reply.reply());
}

void ReportRelay::HandlePeerDisconnected(NodeId peer) {
  for (const auto& [batch_id, batch] : sent_batches_) {
    if (batch.target == peer) StartTimeout(batch_id, {});
  }
}

Duration ReportRelay::GetInterval() const { return GetReportInterval(copy_.map().nodes().size()); }

NodeId ReportRelay::GetTarget() const {
  const pb::GroupRecord* controller = copy_.map().FindGroup(kControllerGroup);
  if (controller != nullptr && controller->observed().leader() == messenger_.local_node()) {
    return kNoNode;
  }
  return copy_.relay_tree().GetReportTarget(messenger_.local_node(), failure_count_);
}

void ReportRelay::Flush() {
  flush_timer_.Cancel();
  last_flush_ = loop_.Now();
  queued_bytes_ = 0;
  pb::ReportBatch batch = std::exchange(queued_batch_, {});
  ReplyCallback done = [callbacks = std::exchange(queued_callbacks_, {})](
                           const Result<pb::ReportReply>& reply) mutable {
    for (ReplyCallback& callback : callbacks) callback(reply);
  };
  const NodeId target = GetTarget();
  if (target == kNoNode || batch.hop_count() >= kMaxHopCount) {
    return SendToController(std::move(batch), std::move(done));
  }
  SendToRelay(target, std::move(batch), std::move(done));
}

void ReportRelay::SendToRelay(NodeId target, pb::ReportBatch batch, ReplyCallback done) {
  const uint64_t batch_id = next_batch_id_++;
  SentBatch& sent = sent_batches_.try_emplace(batch_id, loop_).first->second;
  sent.target = target;
  sent.done = std::move(done);
  StartTimeout(batch_id, GetInterval());
  batch.set_id(batch_id);
  batch.set_hop_count(batch.hop_count() + 1);
  pb::NodeMessage message;
  *message.mutable_report_batch() = std::move(batch);
  messenger_.SendNodeMessage(target, message);
}

void ReportRelay::StartTimeout(uint64_t batch_id, Duration timeout) {
  sent_batches_.at(batch_id).timer.Start(timeout, [this, batch_id] {
    auto entry = sent_batches_.extract(batch_id);
    const NodeId target = entry.mapped().target;
    if (target == GetTarget()) {
      RIDGEWAY_COVER("report.relay_changed");
      ++failure_count_;
      failure_expiry_timer_.Start(kFailureLifetime, [this] { failure_count_ = 0; });
    }
    entry.mapped().done(Status(ErrorCode::kUnavailable,
                               fmt::format("no reply to a report came through node {}", target)));
  });
}

}  // namespace ridgeway
