#include "client/calls/batch.h"

#include "client/client_core.h"

namespace ridgeway {
namespace {

class EntryBatchRun final : public BatchRun {
 public:
  EntryBatchRun(ClientCore& core, Batch batch, BatchCallback done)
      : BatchRun(core, batch.item_count, batch.is_write),
        is_fatal_(batch.is_fatal),
        start_item_(std::move(batch.start_item)),
        done_(std::move(done)) {
    results_.reserve(batch.item_count);
  }

 private:
  void StartItem(size_t index) override {
    results_.emplace_back(Status(ErrorCode::kUnavailable));
    start_item_(index, [this, index](Result<Entry> result) {
      if (is_fatal_ != nullptr && is_fatal_(result.code())) SkipRemainingItems();
      results_[index] = std::move(result);
      CompleteItem();
    });
  }

  void DeliverResults() override { done_(std::move(results_)); }

  const decltype(Batch::is_fatal) is_fatal_;
  decltype(Batch::start_item) start_item_;
  BatchCallback done_;
  std::vector<Result<Entry>> results_;
};

}  // namespace

BatchRun::BatchRun(ClientCore& core, size_t item_count, bool is_write)
    : core_(core),
      item_count_(item_count),
      is_write_(is_write),
      window_(is_write, ++core.GetBatchCount(is_write), core.dispatcher().timeout(), core.loop()) {}

void BatchRun::Start(const std::shared_ptr<BatchRun>& run) {
  run->core_.RetainState(run);
  if (run->item_count_ > 0) return run->Advance();
  run->core_.RunLater([&run = *run] { run.Advance(); });
}

void BatchRun::CompleteItem() {
  --pending_count_;
  window_.OnItemCompleted(core_.GetBatchCount(is_write_));
  Advance();
}

void BatchRun::Advance() {
  window_.UpdateInitialSize(core_.GetBatchCount(is_write_));
  const bool can_start_group = !skips_remaining_items_ && started_count_ < item_count_ &&
                               pending_count_ <= window_.GetGroupSize();
  if (is_yielding_ || (pending_count_ > 0 && !can_start_group)) return;
  const bool is_abandoned = IsAbandoned(abandonment_);
  if (!is_abandoned && can_start_group) StartGroup();
  if (pending_count_ > 0) return;
  --core_.GetBatchCount(is_write_);
  if (!is_abandoned) DeliverResults();
  core_.ReleaseState(this);
}

void BatchRun::StartGroup() {
  const size_t end_index = std::min(item_count_, started_count_ + window_.GetGroupSize());
  while (started_count_ < end_index) {
    ++pending_count_;
    StartItem(started_count_++);
  }
  if (end_index == item_count_) return;
  is_yielding_ = true;
  core_.RunLater([this] {
    is_yielding_ = false;
    Advance();
  });
}

Batch MakeLookupBatch(AsyncClient& client, std::vector<std::string> paths,
                      const LookupOptions& options) {
  return {paths.size(),
          [&client, paths = std::move(paths), options](size_t index, ResultCallback<Entry> done) {
            client.Lookup(paths[index], options, std::move(done));
          },
          /*is_write=*/false};
}

Batch MakeCreateBatch(AsyncClient& client, std::vector<NewFile> files) {
  return {files.size(),
          [&client, files = std::move(files)](size_t index, ResultCallback<Entry> done) mutable {
            client.Create(files[index].path, std::move(files[index].options), std::move(done));
          }};
}

Batch MakeUpdateBatch(AsyncClient& client, std::vector<FileUpdate> updates) {
  return {updates.size(), [&client, updates = std::move(updates)](
                              size_t index, ResultCallback<Entry> done) mutable {
            client.Update(updates[index].path, std::move(updates[index].options), std::move(done));
          }};
}

Batch MakeDeleteBatch(AsyncClient& client, std::vector<std::string> paths) {
  return {paths.size(),
          [&client, paths = std::move(paths)](size_t index, ResultCallback<Entry> done) {
            client.Delete(paths[index], std::move(done));
          }};
}

void StartBatch(ClientCore& core, Batch batch, BatchCallback done) {
  BatchRun::Start(std::make_shared<EntryBatchRun>(core, std::move(batch), std::move(done)));
}

}  // namespace ridgeway
