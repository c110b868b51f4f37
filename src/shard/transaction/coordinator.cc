#include "shard/transaction/coordinator.h"

#include "base/coverage.h"
#include "shard/transaction/namespace_preparation.h"

namespace ridgeway {
namespace {

// Nobody waits for the removal of a write's record, so one log entry removes many.
constexpr Duration kFinishDelay = 10ms;

// A cut yields to handovers for this long, plus the commits of one handover on slow disks.
constexpr Duration kMinCutYieldTime = 1s;
constexpr int kHandoverCommitCount = 8;

}  // namespace

Coordinator::Coordinator(const ShardContext& context, CommandRunner& commands, WriteService& writes)
    : context_(context),
      commands_(commands),
      writes_(writes),
      caller_(context),
      delegator_(context, commands),
      commits_(context,
               [this](uint64_t number) {
                 if (--transactions_.at(number).unresolved_count == 0) Finish(number);
               }),
      finish_timer_(context.loop) {
  for (const auto& [number, record] : context.state.transactions) {
    transactions_[number].id = record.id();
    if (record.committed()) {
      RIDGEWAY_COVER("shard.new_leader_completes_transaction");
      ResolveParticipants(number);
    } else {
      RIDGEWAY_COVER("shard.new_leader_aborts_transaction");
      pb::Decide decide;
      decide.set_number(number);
      decide.set_refused(true);
      Decide(decide);
    }
  }
}

Preparation::DecideCallback Coordinator::MakeDecideCallback() {
  return [this](const pb::Decide& decide) { Decide(decide); };
}

void Coordinator::StartWrite(uint64_t number, const Request& request, DecisionCallback on_decided) {
  const pb::Intent& source_intent = context_.state.intents.intents().rbegin()->second;
  transactions_[number] = {source_intent.transaction(),
                           std::make_unique<NamespacePreparation>(
                               context_, source_intent, request, writes_.FindPrincipal(number),
                               writes_.TakeProbeResults(number), delegator_, writes_.participants(),
                               MakeDecideCallback())};
  transactions_.at(number).on_decided = std::move(on_decided);
}

void Coordinator::CompleteCommitted(uint64_t number, bool expects_more) {
  expects_more |= commits_.HasQueuedCommits();
  QueueCommit(context_.state.transactions.at(number));
  if (!expects_more) commits_.Flush();
}

void Coordinator::JoinMigration(uint64_t number, AdminCallback done) {
  const auto [transaction, is_new] = transactions_.try_emplace(number);
  transaction->second.waiters.push_back(std::move(done));
  if (!is_new) return;
  const pb::Transaction& record = context_.state.transactions.at(number);
  auto migration =
      std::make_unique<Migration>(context_, record, commands_, writes_, MakeDecideCallback());
  migrations_[number] = migration.get();
  transaction->second.id = record.id();
  pb::Route& route = *transaction->second.reply.add_routes();
  route = record.migration();
  route.set_version(route.version() + 1);
  transaction->second.preparation = std::move(migration);
}

void Coordinator::StartMigration(uint64_t number, DecisionCallback on_decided) {
  JoinMigration(number, [](const pb::ShardAdminReply&) {});
  transactions_.at(number).on_decided = std::move(on_decided);
}

void Coordinator::StartCut(uint64_t number, const pb::BeginCutRequest& request,
                           AdminCallback done) {
  Transaction& transaction = transactions_[number];
  transaction.id = context_.state.transactions.at(number).id();
  transaction.waiters.push_back(std::move(done));
  // Scans and change cursors may run in a loop. Backups and checks are rare, and the participants
  // refuse a verification by themselves.
  const bool may_yield =
      (request.has_scan_owner() || request.keeps_no_image()) && !request.verifies_garbage();
  const bool yields_to_handovers =
      may_yield && cut_priority_.ShouldYield(request.subtree_path(), context_.loop.Now());
  transaction.preparation = std::make_unique<NamespacePreparation>(
      context_, transaction.id, request, yields_to_handovers, delegator_, writes_.participants(),
      [this, &transaction, may_yield, path = request.subtree_path(),
       has_all_shards = request.skipped_shards().empty() &&
                        request.subtree_path().empty()](const pb::Decide& decide) {
        if (may_yield) {
          cut_priority_.RecordDecision(
              path, decide.commit(), context_.loop.Now(),
              kMinCutYieldTime + kHandoverCommitCount * commands_.commit_latency());
        }
        if (decide.commit() && has_all_shards) {
          const auto& cut = static_cast<const NamespacePreparation&>(*transaction.preparation);
          transaction.reply.set_change_cursor(cut.change_cursor().SerializeAsString());
        }
        for (const pb::Participant& participant : decide.participants()) {
          transaction.reply.add_cut_ids(participant.intent_ids(0));
          transaction.reply.add_cut_shards(participant.shard());
        }
        const std::set<ShardId>& shards = writes_.participants().suspected_shards();
        transaction.reply.mutable_silent_shards()->Add(shards.begin(), shards.end());
        Decide(decide);
      });
}

std::string* Coordinator::GetEffectBuffer(uint64_t number, bool may_start_chunk) {
  const auto found = migrations_.find(number);
  return found == migrations_.end() ? nullptr : found->second->GetEffectBuffer(may_start_chunk);
}

void Coordinator::AdvanceMigrations() {
  for (const auto& [number, migration] : migrations_) migration->Advance();
}

void Coordinator::Decide(const pb::Decide& decide) {
  pb::ShardCommand command;
  *command.mutable_decide() = decide;
  commands_.Run(command, [this, decide](const pb::ShardReply& reply) {
    OnDecided(decide, reply.outcome() == pb::ShardReply::OK);
  });
}

void Coordinator::OnDecided(const pb::Decide& decide, bool committed) {
  const uint64_t number = decide.number();
  Transaction& transaction = transactions_.at(number);
  if (const auto node = migrations_.extract(number)) transaction.held_at = node.mapped()->held_at();
  const std::unique_ptr<Preparation> preparation = std::move(transaction.preparation);
  writes_.OnTransactionDecided(number, GetWriteResult(decide));
  if (committed && transaction.on_decided) transaction.on_decided(Status());
  if (committed) return ResolveParticipants(number);

  Status failure(ErrorCode::kUnavailable,
                 "the partition or its leader changed during the handover");
  if (preparation) {
    if (!preparation->failure().ok()) failure = preparation->failure();
    for (const auto& [shard, intent_ids] : preparation->participants()) {
      if (shard != context_.state.shard()) caller_.SendAbort(shard, transaction.id);
    }
  }
  if (transaction.on_decided) transaction.on_decided(failure);
  transaction.reply.set_error(static_cast<uint32_t>(failure.code()));
  transaction.reply.set_message(failure.message());
  for (AdminCallback& waiter : transaction.waiters) waiter(transaction.reply);
  transactions_.erase(number);
}

void Coordinator::ResolveParticipants(uint64_t number) {
  const auto record = context_.state.transactions.find(number);
  // A transaction without other participants has no record after its decision.
  if (record == context_.state.transactions.end()) return Finish(number);
  QueueCommit(record->second);
  commits_.Flush();
}

void Coordinator::QueueCommit(const pb::Transaction& record) {
  transactions_[record.id().number()].unresolved_count = record.participants_size();
  commits_.Add(record);
}

void Coordinator::Finish(uint64_t number) {
  Transaction transaction = std::move(transactions_.extract(number).mapped());
  finished_.add_numbers(number);
  if (transaction.held_at) {
    const Duration write_pause = context_.loop.Now() - *transaction.held_at;
    ProposeFinish(write_pause / 1us);
    transaction.reply.set_write_pause_ms(ToMilliseconds(write_pause));
  } else if (!finish_timer_.IsRunning()) {
    finish_timer_.Start(kFinishDelay + 2 * context_.node.caller.GetRoundTrip(),
                        [this] { ProposeFinish(0); });
  }
  for (AdminCallback& waiter : transaction.waiters) waiter(transaction.reply);
}

void Coordinator::ProposeFinish(uint64_t write_pause_us) {
  finish_timer_.Cancel();
  pb::ShardCommand command;
  command.mutable_finish()->Swap(&finished_);
  command.mutable_finish()->set_write_pause_us(write_pause_us);
  commands_.Run(command, nullptr);
}

}  // namespace ridgeway
