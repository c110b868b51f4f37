#include "shard/transaction/directory_stream.h"

#include "namespace/moved_entries.h"

namespace ridgeway {

DirectoryStream::DirectoryStream(const ShardContext& context, DirectoryKey children_key)
    : context_(context),
      children_key_(children_key),
      reader_(context.state.name_space.tree(), {children_key}),
      directory_indexes_{{children_key, 0}},
      measure_pacer_(context.loop, context.state.shard(), Duration::zero()),
      send_pacer_(context.loop, context.state.shard(), kChunkApplyTime) {}

void DirectoryStream::MeasureDirectory(DoneCallback done) {
  ReadCarriedChunk(reader_, [this](const EntryKey&, const StoredEntry& entry) {
    usage_ += Usage::FromEntry(entry.attributes);
    if (entry.attributes.is_directory()) {
      directory_indexes_.emplace(entry.children_key, directory_indexes_.size());
    }
  });
  size_.set_chunk_count(size_.chunk_count() + 1);
  size_.set_directory_count(directory_indexes_.size());
  if (reader_.done() || size_.chunk_count() == kMaxStreamChunkCount) return done(reader_.done());
  measure_pacer_.Start(StepPacer::Priority::kForeground, [this, done = std::move(done)]() mutable {
    MeasureDirectory(std::move(done));
  });
}

void DirectoryStream::Send(ShardId destination, const pb::ShardReply& vote, Duration timeout,
                           DoneCallback done) {
  reader_ = SubtreeReader(context_.state.name_space.tree(), {children_key_});
  first_new_key_ = vote.first_directory_key();
  sender_ =
      std::make_unique<ChunkSender>(context_, destination, vote.id(), timeout,
                                    [this, done = std::move(done)](const Status& status) mutable {
                                      if (!status.ok()) {
                                        reader_.Cancel();  // The abort may wait for its pages.
                                        return done(false);
                                      }
                                      if (!reader_.done()) return SendNextChunk();
                                      if (sender_->GetUnacknowledgedCount() == 0) done(true);
                                    });
  SendNextChunk();
}

void DirectoryStream::SendNextChunk() {
  if (reader_.done() || send_pacer_.IsRunning() || sender_->IsWindowFull()) return;
  send_pacer_.Start(StepPacer::Priority::kForeground, [this] { SendNextChunk(); });
  EntryBatchBuilder batch;
  ReadCarriedChunk(reader_, [&](const EntryKey& old_key, const StoredEntry& entry) {
    const EntryKey key{GetNewKey(old_key.directory), old_key.hash, old_key.name};
    if (!entry.attributes.is_directory()) return batch.Add(key, entry);
    StoredEntry directory = entry;
    directory.children_key = GetNewKey(entry.children_key);
    batch.Add(key, directory);
  });
  pb::ImportChunk chunk;
  chunk.set_entries(batch.Finish());
  sender_->Send(std::move(chunk));
}

DirectoryKey DirectoryStream::GetNewKey(DirectoryKey old_key) const {
  return first_new_key_ + MakeEntryId(0, directory_indexes_.at(old_key));
}

}  // namespace ridgeway
