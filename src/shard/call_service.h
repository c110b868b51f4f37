#pragma once

#include <set>
#include <string>

#include "runtime/paced_queue.h"
#include "shard/coordination/prepare_queue.h"
#include "shard/cut/scan_cuts.h"
#include "shard/garbage/garbage_service.h"
#include "shard/garbage/verification_service.h"
#include "shard/quota/quota_service.h"
#include "shard/read_barrier.h"
#include "shard/transaction/coordinator.h"

namespace ridgeway {

// Answers the calls of other shards, the controller and operators on the leader. Only the prepares
// of optimistic renames wait with the client writes, and may be refused as overloaded.
class CallService {
 public:
  // Gets the destination of each rename that another shard prepares here.
  using RenameObserver = std::function<void(std::string_view destination)>;

  CallService(const ShardContext& context, ReadBarrier& read_barrier, CommandRunner& commands,
              ConflictQueue& conflicts, Coordinator& coordinator, const OptimisticRenames& renames,
              WriteService& writes, RenameObserver observe_rename)
      : context_(context),
        read_barrier_(read_barrier),
        commands_(commands),
        conflicts_(conflicts),
        coordinator_(coordinator),
        renames_(renames),
        writes_(writes),
        observe_rename_(std::move(observe_rename)),
        garbage_(context, read_barrier, commands),
        verification_(context, read_barrier, commands, garbage_),
        quotas_(context, read_barrier, commands) {}

  void HandleCall(pb::ShardRequest request, raft::CallCallback respond);

  QuotaService& quotas() { return quotas_; }
  VerificationService& verification() { return verification_; }

  const GarbageService& garbage() const { return garbage_; }

 private:
  ShardReplyCallback ToReplyCallback(raft::CallCallback respond) const;
  pb::ShardReply AnswerRead(const pb::ShardRequest& request) const;
  void HandleCommand(pb::ShardRequest request, ShardReplyCallback respond);
  void RouteCommand(std::unique_ptr<pb::ShardRequest> request, bool needs_admission,
                    ShardReplyCallback respond);
  void HandleAdminCommand(const pb::ShardAdminRequest& request, ShardReplyCallback respond);
  void RaiseChangeFeedEpoch(uint64_t epoch, ShardReplyCallback respond);
  void Migrate(const pb::MigrateRequest& request, const pb::ChangeStamp& stamp,
               ShardReplyCallback respond);
  void BeginCut(const pb::BeginCutRequest& request, ShardReplyCallback respond);

  const ShardContext& context_;
  ReadBarrier& read_barrier_;
  CommandRunner& commands_;
  ConflictQueue& conflicts_;
  Coordinator& coordinator_;
  const OptimisticRenames& renames_;
  WriteService& writes_;
  const RenameObserver observe_rename_;
  GarbageService garbage_;
  VerificationService verification_;
  QuotaService quotas_;
  PrepareQueue prepares_{context_, commands_};
  PacedQueue scan_cuts_{context_.loop, kScanCutInterval};
  std::multiset<std::string> waiting_scan_owners_;  // One for each task of `scan_cuts_`.
  CallbackGuard guard_;
};

}  // namespace ridgeway
