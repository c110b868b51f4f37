#include "client/calls/batch.h"

#include "client/client_core.h"

namespace ridgeway {
namespace {

// More pending lookups than this overflow the processor's cache and cost half as much again. More
// writes only wait in the shard's queue. See journal/client-speed.md and journal/bulk-load.md.
constexpr size_t kMaxPendingCount = 2048;

// Items start in groups, so that each shard gets enough of them at once to fill its frames. One
// group starts in each loop iteration, so the shards serve it while the client encodes the next.
constexpr size_t kGroupSize = kMaxPendingCount / 2;

class BatchRun {
 public:
  BatchRun(ClientCore& core, Batch batch, BatchCallback done)
      : core_(core), batch_(std::move(batch)), done_(std::move(done)) {
    results_.reserve(batch_.item_count);
  }

  // Destroys the run after its last item.
  void Advance() {
    if (is_yielding_) return;
    const bool is_abandoned = batch_.is_abandoned && batch_.is_abandoned();
    if (!is_abandoned && pending_count_ + kGroupSize <= kMaxPendingCount) StartGroup();
    if (pending_count_ > 0) return;
    if (!is_abandoned) done_(std::move(results_));
    core_.ReleaseState(this);
  }

 private:
  void StartGroup() {
    const size_t end_index = std::min(batch_.item_count, results_.size() + kGroupSize);
    while (results_.size() < end_index) {
      const size_t index = results_.size();
      results_.emplace_back(Status(ErrorCode::kUnavailable));
      ++pending_count_;
      batch_.start_item(index, [this, index](Result<Entry> result) {
        results_[index] = std::move(result);
        --pending_count_;
        Advance();
      });
    }
    if (end_index == batch_.item_count) return;
    is_yielding_ = true;
    core_.RunLater([this] {
      is_yielding_ = false;
      Advance();
    });
  }

  ClientCore& core_;
  Batch batch_;
  BatchCallback done_;
  std::vector<Result<Entry>> results_;
  size_t pending_count_ = 0;
  bool is_yielding_ = false;
};

}  // namespace

Batch MakeLookupBatch(AsyncClient& client, std::vector<std::string> paths,
                      const LookupOptions& options) {
  return {paths.size(),
          [&client, paths = std::move(paths), options](size_t index, ResultCallback<Entry> done) {
            client.Lookup(paths[index], options, std::move(done));
          }};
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
  if (batch.item_count == 0)
    return core.DeliverLater(std::move(done), std::vector<Result<Entry>>());
  const auto run = std::make_shared<BatchRun>(core, std::move(batch), std::move(done));
  core.RetainState(run);
  run->Advance();
}

}  // namespace ridgeway
