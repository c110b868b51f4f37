#pragma once

#include <boost/circular_buffer.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "shard/coordination/conflict_queue.h"
#include "shard/coordination/emptiness_probe.h"
#include "shard/coordination/optimistic_renames.h"
#include "shard/coordination/participant_monitor.h"
#include "shard/coordination/rename_probe.h"
#include "shard/serving/leader_reachability.h"
#include "shard/serving/log_window.h"
#include "shard/serving/pending_writes.h"
#include "shard/serving/release_batcher.h"
#include "shard/serving/responder.h"
#include "shard/serving/write_queue.h"
#include "shard/state/apply_write.h"

namespace ridgeway {

// The leader's side of client writes: it proposes them in batches, and answers them when they are
// applied. A write waits in the WriteQueue while the LogWindow is full, and in the ConflictQueue if
// it meets a lock. The directory of a write is the parent of its path.
//
// Whatever a write waits for, its client gets a reply within 500 ms. If the write must go on, as it
// must once it is in the log, that reply is a refusal that is not final, and the answer follows.
class WriteService {
 public:
  // See UsageReporter::ExceedsGarbageShare.
  using GarbageShareCheck =
      std::function<bool(std::string_view path, std::string_view source_path)>;

  WriteService(const ShardContext& context, Responder& responder, ReadBarrier& read_barrier,
               ConflictQueue& conflicts, OptimisticRenames& renames, CommandRunner& commands,
               GarbageShareCheck exceeds_garbage_share);

  // `delay` is the time since `arrival`.
  void Enqueue(const ClientOrigin& origin, std::string_view frame, TimePoint arrival,
               Duration delay);

  // Proposes the collected writes as one log entry.
  void FlushBatch(raft::ProposalPriority priority = raft::ProposalPriority::kBatched);

  // Called for each applied write. They come in proposal order, since every entry that a leader
  // applies is its own.
  void OnWriteApplied(const Request& request, std::string_view encoded,
                      const AppliedWrite& applied);

  void OnEntryApplied() { queue_.OnLogSpace(); }

  void OnTransactionDecided(uint64_t number, const WriteResult& result);

  // Returns null unless a client's write waits for the transaction `number`.
  const Principal* FindPrincipal(uint64_t number) const;

  // Returns empty results unless a client's write waits for the transaction `number`.
  ProbeResults TakeProbeResults(uint64_t number);

  // Tells the clients of all unanswered writes to find the new leader.
  void RejectAll();

  // Gives the commands that start new work, such as prepares, the share of the log that one
  // directory has. `done` runs inside this call unless the command, which is for `path`, must wait.
  void AdmitCommand(std::string_view path, size_t bytes, WriteQueue::Callback done);

  // Keeps the writes of the directory `path` queued and unlogged until ResumeDirectory. Writes that
  // were admitted before, such as a prepared rename, still reach the log.
  void FreezeDirectory(std::string_view path) { queue_.Freeze(path); }

  // A queued write is then redirected if an applied fence covers it, and proposed otherwise.
  void ResumeDirectory(std::string_view path) { queue_.Resume(path); }

  // While `is_throttled`, keeps the writes of the partition that the transaction `number` exports
  // queued and unlogged.
  void ThrottleExport(uint64_t number, bool is_throttled);

  // While there are hot directories, only the replies to their writes state a send interval.
  void AddHotDirectory(const std::string& path) { hot_directories_.insert(path); }
  void RemoveHotDirectory(const std::string& path) { hot_directories_.erase(path); }

  Duration GetQueueDelay(std::string_view directory, TimePoint now) const {
    return queue_.GetDelay(directory, now);
  }
  Duration GetCommitLatency(TimePoint now) const { return window_.GetLatency(now); }

  ParticipantMonitor& participants() { return participants_; }
  RenameProbe& rename_probe() { return rename_probe_; }
  UnreachableLeaderHandover& handover() { return handover_; }

 private:
  bool IsLogBacklogged() const;
  void ReleaseResults(const Request& request);
  WriteResult CheckSpace(std::string_view path) const;
  bool ExceedsGarbageShare(const Request& request) const;
  bool TryReserveRemoval(const Request& request);
  bool MustDelayTransaction(const Request& request) const;
  // Returns the name of the queue in which a change of the entry `path` must wait, or null.
  const std::string* FindThrottledFlow(std::string_view path) const;
  const std::string* FindThrottledFlow(const Request& request) const;

  // In these, `request_` is the decoded form of the write.
  bool IsRedirectTooLate(const ClientOrigin& origin, TimePoint now) const;
  PendingWrite* AcceptWrite(const ClientOrigin& origin, TimePoint arrival);
  bool RedirectIfFenced(PendingWrite& write);
  void AdmitWrite(PendingWrite& write, std::string_view encoded, TimePoint now);
  void StartWrite(PendingWrite& write, std::string_view encoded);
  void StartRename(PendingWrite& write, std::string_view encoded);
  void ProposeRequest(PendingWrite& write, std::string_view encoded);
  void ProbeEmptiness(PendingWrite& write, std::string_view encoded, const EntrySlot& source);
  void ProposeDelegatedSource(PendingWrite& write, std::string_view encoded,
                              const EntrySlot& source);
  void ProbeRename(PendingWrite& write, std::string_view encoded, const EntrySlot& source);

  void RestoreRequest(const PendingWrite& write);
  bool RefusesAttributeLoss(const PendingWrite& write) const;
  void Propose(PendingWrite& write, std::string_view encoded, bool refuse_on_conflict,
               const PreparedDestination& destination = {}, bool has_remote_entries = false,
               ErrorCode probed_error = ErrorCode::kOk);
  void WaitForLock(PendingWrite& write, std::string_view encoded, std::optional<Conflict> conflict,
                   const Request& request);

  void RefuseOverdueWrites();
  void RefuseLastAttempt(const PendingWrite& write);
  void RecordEvent(const PendingWrite& write, const WriteResult& result) const;

  // Ends `write`. `request` is its decoded form, if that is at hand.
  void Answer(PendingWrite& write, const WriteResult& result, const Request& request = {},
              const Partition* partition = nullptr);

  const ShardContext& context_;
  const int64_t leadership_start_us_ = context_.node.time.GetIssueTimeUs(context_.loop.Now());
  UnreachableLeaderHandover handover_{context_};
  Responder& responder_;
  ConflictQueue& conflicts_;
  OptimisticRenames& renames_;
  GarbageShareCheck exceeds_garbage_share_;
  ParticipantMonitor participants_{context_};
  EmptinessProbe emptiness_probe_{context_};
  RenameProbe rename_probe_;
  ReleaseBatcher releases_;
  PendingWrites pending_;
  LogWindow window_;
  WriteQueue queue_;
  std::set<std::string, std::less<>> hot_directories_;
  std::map<uint64_t, std::string> throttled_flows_;  // By the number of the export.
  Request request_;
  Duration socket_delay_{};  // Of the last frame.
  std::string compressed_batch_;
  std::string batch_;
  size_t batch_write_count_ = 0;
  WriteBatchHeader batch_header_;
  boost::circular_buffer<PendingWrite*> proposed_;
  size_t bulk_bytes_ = 0;  // Of the bulk writes in `proposed_`. `window_` counts the others.
  size_t recent_entry_bytes_ = 0;  // A decaying maximum over the results of applied writes.
  size_t lock_waiter_bytes_ = 0;   // Includes the writes that wait for `rename_probe_`.
  TimePoint next_unreserved_removal_time_;
  std::map<uint64_t, PendingWrite*> in_transaction_;
  Timer overdue_timer_{context_.loop};
};

}  // namespace ridgeway
