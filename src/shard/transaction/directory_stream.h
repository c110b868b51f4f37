#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "namespace/subtree_reader.h"
#include "protocol/quota_messages.h"
#include "shard/coordination/chunk_sender.h"

namespace ridgeway {

// Copies the descendants of a renamed directory that do not fit in the prepare to the destination
// intent. The source intent locks them, so they do not change meanwhile. Directories get the keys
// that the destination has reserved, for the reasons that InsertMovedEntries gives.
class DirectoryStream {
 public:
  using DoneCallback = absl::AnyInvocable<void(bool succeeded)>;

  // `children_key` is the directory's. It has no boundary below it.
  DirectoryStream(const ShardContext& context, DirectoryKey children_key);

  // Computes size() and usage(), in short steps. Fails if the directory exceeds
  // kMaxStreamChunkCount.
  void MeasureDirectory(DoneCallback done);
  const pb::StreamSize& size() const { return size_; }
  const Usage& usage() const { return usage_; }  // Without the directory itself.

  // `vote` is the reply of `destination` to a prepare with size().
  void Send(ShardId destination, const pb::ShardReply& vote, Duration timeout, DoneCallback done);

 private:
  void SendNextChunk();
  DirectoryKey GetNewKey(DirectoryKey old_key) const;

  const ShardContext& context_;
  const DirectoryKey children_key_;
  SubtreeReader reader_;
  pb::StreamSize size_;
  Usage usage_;
  absl::flat_hash_map<DirectoryKey, uint32_t> directory_indexes_;
  DirectoryKey first_new_key_ = 0;
  std::unique_ptr<ChunkSender> sender_;
  StepPacer measure_pacer_;
  StepPacer send_pacer_;
};

}  // namespace ridgeway
