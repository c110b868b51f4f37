#pragma once

#include <memory>

#include "raft/core/message.h"
#include "raft/options.h"
#include "raft/snapshot/background_steps.h"
#include "raft/snapshot/snapshot_image.h"
#include "storage/shared_log.h"

namespace ridgeway::raft {

// Blocks. Returns the size of the snapshot file of `group`, or 0 if it is missing or unreadable.
uint64_t MeasureSnapshotFile(FileSystem& file_system, GroupId group);

// The snapshot file of one replica. Runs at most one job at a time: the load at start-up, the write
// of the local state, or the reception of the leader's state, which cancels a write.
class SnapshotStore {
 public:
  // Never called from inside a method of the store, except for SendSnapshotReply.
  class Handler {
   public:
    virtual ~Handler() = default;

    // `image` is complete if `status` is ok. Its loader is not installed yet.
    virtual void OnSnapshotLoaded(const Status& status, SnapshotImage& image) = 0;

    // Returns the loader that gets the blocks of a reception as they arrive, or null to only store
    // them.
    virtual std::unique_ptr<SnapshotLoader> CreateReceptionLoader() = 0;

    // The file is durable.
    virtual void OnSnapshotWritten(const SnapshotHeader& header) = 0;
    virtual Status OnSnapshotReceived(SnapshotImage& image) = 0;

    virtual void OnSnapshotFailed(const Status& error) = 0;
    virtual void SendSnapshotReply(NodeId peer, const Message& reply) = 0;
  };

  SnapshotStore(EventLoop& loop, FileSystem& file_system, const SharedLog& log,
                const Options& options, GroupId group, Handler& handler)
      : loop_(loop),
        file_system_(file_system),
        log_(log),
        options_(options),
        group_(group),
        handler_(handler) {}

  bool IsIdle() const { return job_ == Job::kNone; }
  bool IsLoading() const { return job_ == Job::kLoad; }
  bool IsWriting() const { return job_ == Job::kWrite; }
  bool HasReceptionLoader() const { return job_ == Job::kReceive && image_->HasLoader(); }
  uint64_t GetFileBytes() const { return file_bytes_; }

  // True from a cancellation until a job succeeds. A step that was queued may have replaced the
  // file.
  bool HasCancelledJob() const { return has_cancelled_job_; }

  // The size of the unfinished file that will replace the present one.
  uint64_t GetPartialBytes() const { return IsIdle() || IsLoading() ? 0 : image_->GetSizeBytes(); }

  // The size in memory of the state that a sender has announced, until it is installed.
  uint64_t GetIncomingStateBytes() const {
    return IsIdle() || IsWriting() ? 0 : reception_.state_bytes;
  }

  // Returns the header of the snapshot that is being received, or null.
  const SnapshotHeader* FindIncomingHeader() const {
    return job_ == Job::kReceive ? &image_->GetHeader() : nullptr;
  }

  // True if `block` belongs to the present reception, or to the last one.
  bool IsKnownTransfer(NodeId sender, const Message& block) const {
    return sender == reception_.sender && block.nonce == reception_.nonce;
  }

  // Each requires FindIncomingHeader. A reception is stalled while it waits for its sender.
  NodeId GetIncomingSender() const { return reception_.sender; }
  bool IsReceptionStalled(int election_timeout_count) const;

  // For the start-up, since it blocks. Takes the file's size for GetIncomingStateBytes.
  void MeasureFile();

  // Each requires IsIdle.
  void Load(std::unique_ptr<SnapshotLoader> loader, BackgroundExecutor executor);
  void Write(const SnapshotHeader& header, std::unique_ptr<SnapshotSource> source);

  // Accepts a kSnapshotBlock. Rejects a transfer whose index is below `min_index`.
  void HandleBlock(NodeId sender, const Message& block, LogIndex min_index);

  // Cancels a reception that makes no progress.
  void Tick();

  void CancelJob();

  // Cancels the job and removes the file.
  void RemoveFile();

 private:
  enum class Job : uint8_t { kNone, kLoad, kWrite, kReceive };

  // Outlives its job, so that a lost final reply can be repeated.
  struct Reception {
    NodeId sender = kNoNode;
    uint64_t nonce = 0;
    uint64_t state_bytes = 0;
    uint64_t stored_count = 0;  // Blocks, the header included.
    uint64_t queued_count = 0;  // The following blocks, which wait for the background thread.
    bool has_last_block = false;
    TimePoint block_time;
  };

  void StartJob(Job job, BackgroundExecutor executor, const SnapshotHeader& header,
                std::unique_ptr<SnapshotLoader> loader);
  std::shared_ptr<SnapshotImage> EndJob();
  void LoadBlocks();
  void StartReception(NodeId sender, const Message& block, LogIndex min_index);
  void StoreBlock(const Message& block);
  void FinishBlock(Status status, bool is_last);
  void SendAcknowledgement(uint64_t probe_number = 0);
  void SendRejection(NodeId peer, uint64_t nonce, uint64_t sequence);

  EventLoop& loop_;
  FileSystem& file_system_;
  const SharedLog& log_;
  const Options& options_;
  const GroupId group_;
  Handler& handler_;
  Job job_ = Job::kNone;
  std::shared_ptr<SnapshotImage> image_;
  std::unique_ptr<BackgroundSteps> steps_;
  Reception reception_;
  uint64_t file_bytes_ = 0;
  bool has_cancelled_job_ = false;
};

}  // namespace ridgeway::raft
