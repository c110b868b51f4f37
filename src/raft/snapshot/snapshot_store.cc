#include "raft/snapshot/snapshot_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/coverage.h"
#include "base/errors.h"
#include "raft/snapshot/block_interval.h"

namespace ridgeway::raft {
namespace {

// Each write waits behind the syncs of a bulk load, so shorter ones fall behind its log.
constexpr size_t kBulkLoadWriteBytes = 4 << 20;
constexpr Duration kFreeingPollInterval = 2ms;

// A write's buffers take up to three times its size.
size_t GetLargeWriteBytes(const Options& options) {
  return std::clamp<uint64_t>(std::bit_floor(options.max_state_bytes / 128), kSnapshotWriteBytes,
                              kBulkLoadWriteBytes);
}

// Copies the blocks for one write to the file. Returns false after publishing it.
Result<bool> CopyBlocks(SnapshotSource& source, SnapshotImage& image) {
  std::string block;
  for (const uint64_t size_bytes = image.GetSizeBytes(); image.GetSizeBytes() == size_bytes;) {
    RIDGEWAY_ASSIGN_OR_RETURN(has_block, source.ReadBlock(block));
    RIDGEWAY_RETURN_IF_ERROR(has_block ? image.AppendBlock(block) : image.Publish());
    if (!has_block) return false;
  }
  return true;
}

}  // namespace

// The load reports any error.
uint64_t MeasureSnapshotFile(FileSystem& file_system, GroupId group) {
  const auto file = file_system.Open(GetSnapshotFileName(group), FileSystem::OpenMode::kExisting);
  if (!file.ok()) return 0;
  const Result<uint64_t> size_bytes = (*file)->GetSize();
  return size_bytes.ok() ? *size_bytes : 0;
}

void SnapshotStore::MeasureFile() {
  reception_.state_bytes = MeasureSnapshotFile(file_system_, group_);
}

void SnapshotStore::Load(std::unique_ptr<SnapshotLoader> loader, BackgroundExecutor executor) {
  StartJob(Job::kLoad, executor, {.group = group_}, std::move(loader));
  if (!image_->GetLoader().IsFreeingState()) return LoadBlocks();
  steps_->Run([image = image_]() -> Result<bool> { return image->GetLoader().IsFreeingState(); },
              [this](const Status&) { LoadBlocks(); }, [] { return kFreeingPollInterval; });
}

void SnapshotStore::LoadBlocks() {
  steps_->Run([image = image_] { return image->LoadNextBlock(); },
              [this](const Status& status) { handler_.OnSnapshotLoaded(status, *EndJob()); });
}

void SnapshotStore::Write(const SnapshotHeader& header, std::unique_ptr<SnapshotSource> source) {
  StartJob(Job::kWrite, BackgroundExecutor::kBulk, header, nullptr);
  const SnapshotSource* const pinned_state = source.get();
  steps_->Run([image = image_, source = std::move(source)] { return CopyBlocks(*source, *image); },
              [this](const Status& status) {
                if (status.ok()) return handler_.OnSnapshotWritten(EndJob()->GetHeader());
                CancelJob();
                handler_.OnSnapshotFailed(status);
              },
              [this, pinned_state] {
                // An aborted write would let the log fill the disk, so it runs at full speed
                // instead.
                const bool is_urgent = pinned_state->ApproachesMemoryLimit();
                image_->SetWriteBytes(is_urgent || log_.IsBulkLoading()
                                          ? GetLargeWriteBytes(options_)
                                          : kSnapshotWriteBytes);
                return is_urgent ? 0ns : log_.GetBulkIoDelay();
              });
}

void SnapshotStore::HandleBlock(NodeId sender, const Message& block, LogIndex min_index) {
  const bool is_known = IsKnownTransfer(sender, block);
  if (!is_known && block.sequence == 0) {
    StartReception(sender, block, min_index);
  } else if (!is_known || (job_ != Job::kReceive && block.sequence >= reception_.stored_count)) {
    SendRejection(sender, block.nonce, block.sequence);
  } else if (block.HasFlag(kReplyRequested) || block.sequence < reception_.stored_count) {
    SendAcknowledgement(block.index);
  } else if (block.sequence == reception_.stored_count + reception_.queued_count &&
             reception_.queued_count < kMaxInflightSnapshotBlocks && !reception_.has_last_block) {
    StoreBlock(block);
  }
}

bool SnapshotStore::IsReceptionStalled(int election_timeout_count) const {
  return reception_.queued_count == 0 &&
         loop_.Now() > reception_.block_time + election_timeout_count * options_.election_timeout;
}

void SnapshotStore::Tick() {
  if (job_ == Job::kReceive && IsReceptionStalled(kSnapshotProgressTimeoutCount)) CancelJob();
}

// A crash may bring back the file. It holds committed state, but perhaps of an earlier incarnation.
void SnapshotStore::RemoveFile() {
  CancelJob();
  loop_.RunInBackground(
      BackgroundExecutor::kBulk,
      [&file_system = file_system_, name = GetSnapshotFileName(group_)] {
        const Status status = file_system.Remove(name);
        if (status.ok() || status.code() == ErrorCode::kNotFound) return;
        spdlog::warn("event=snapshot_removal_failed file={} error=[{}]", name, status.ToString());
      },
      [] {});
}

void SnapshotStore::StartJob(Job job, BackgroundExecutor executor, const SnapshotHeader& header,
                             std::unique_ptr<SnapshotLoader> loader) {
  RIDGEWAY_CHECK(IsIdle());
  job_ = job;
  image_ = std::make_shared<SnapshotImage>(file_system_, header, std::move(loader));
  steps_ = std::make_unique<BackgroundSteps>(loop_, executor);
}

std::shared_ptr<SnapshotImage> SnapshotStore::EndJob() {
  file_bytes_ = image_->GetSizeBytes();
  has_cancelled_job_ = false;
  job_ = Job::kNone;
  steps_.reset();
  return std::move(image_);
}

// All writes use one executor, so the steps that are still queued run before this and any later
// job.
void SnapshotStore::CancelJob() {
  if (job_ == Job::kWrite || job_ == Job::kReceive) {
    RIDGEWAY_COVER("raft.snapshot_cancelled");
    has_cancelled_job_ = true;
    loop_.RunInBackground(
        BackgroundExecutor::kBulk, [image = image_] { image->Abandon(); }, [] {});
  }
  job_ = Job::kNone;
  steps_.reset();
  image_.reset();
}

void SnapshotStore::StartReception(NodeId sender, const Message& block, LogIndex min_index) {
  const std::optional<SnapshotHeader> header = DecodeSnapshotHeader(block.payload, group_);
  if (!header || IsLoading() || header->position.index < min_index ||
      header->position.term > block.term) {
    return SendRejection(sender, block.nonce, 0);
  }
  CancelJob();
  spdlog::info("event=receiving_snapshot group={} index={} peer={}", group_, header->position.index,
               sender);
  StartJob(Job::kReceive, BackgroundExecutor::kRecovery, *header, handler_.CreateReceptionLoader());
  reception_ = {.sender = sender,
                .nonce = block.nonce,
                .state_bytes = block.commit_index,
                .stored_count = 1,
                .block_time = loop_.Now()};
  SendAcknowledgement();
}

void SnapshotStore::StoreBlock(const Message& block) {
  const bool is_last = block.HasFlag(kLastBlock);
  reception_.has_last_block = is_last;
  ++reception_.queued_count;
  steps_->Run(
      [image = image_, is_last, bytes = std::string(block.payload)]() -> Result<bool> {
        RIDGEWAY_RETURN_IF_ERROR(is_last ? image->Publish() : image->AppendBlock(bytes));
        return false;
      },
      [this, is_last](const Status& status) { FinishBlock(status, is_last); });
}

void SnapshotStore::FinishBlock(Status status, bool is_last) {
  --reception_.queued_count;
  reception_.block_time = loop_.Now();
  if (status.ok() && is_last) status = handler_.OnSnapshotReceived(*EndJob());
  if (status.ok()) {
    ++reception_.stored_count;
    SendAcknowledgement();
  } else {
    SendRejection(reception_.sender, reception_.nonce, reception_.stored_count);
    CancelJob();
    handler_.OnSnapshotFailed(status);
  }
}

void SnapshotStore::SendAcknowledgement(uint64_t probe_number) {
  const auto interval_us = static_cast<uint64_t>(GetSnapshotBlockInterval(loop_, log_) / 1us);
  handler_.SendSnapshotReply(reception_.sender,
                             {.type = MessageType::kSnapshotReply,
                              .position = {.index = interval_us},
                              .index = probe_number,
                              .commit_index = reception_.stored_count + reception_.queued_count,
                              .sequence = reception_.stored_count - 1,
                              .nonce = reception_.nonce});
}

void SnapshotStore::SendRejection(NodeId peer, uint64_t nonce, uint64_t sequence) {
  handler_.SendSnapshotReply(peer, {.type = MessageType::kSnapshotReply,
                                    .flags = kRejected,
                                    .sequence = sequence,
                                    .nonce = nonce});
}

}  // namespace ridgeway::raft
