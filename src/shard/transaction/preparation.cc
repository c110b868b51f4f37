#include "shard/transaction/preparation.h"

namespace ridgeway {

pb::ShardRequest Preparation::MakePrepareRequest() const {
  pb::ShardRequest request;
  *request.mutable_command()->mutable_prepare()->mutable_transaction() = id_;
  return request;
}

void Preparation::Commit(pb::Decide decide) {
  decide.set_commit(true);
  for (const auto& [shard, intent_ids] : participants_) {
    pb::Participant& participant = *decide.add_participants();
    participant.set_shard(shard);
    participant.mutable_intent_ids()->Add(intent_ids.begin(), intent_ids.end());
  }
  Decide(std::move(decide));
}

void Preparation::Abort(pb::Decide decide, Status failure) {
  if (!is_decided_) failure_ = std::move(failure);
  Decide(std::move(decide));
}

void Preparation::Decide(pb::Decide decide) {
  if (std::exchange(is_decided_, true)) return;
  decide.set_number(id_.number());
  decide_(std::move(decide));
}

}  // namespace ridgeway
