#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>
#include <vector>

#include "ridgeway/async_client.h"

namespace ridgeway {

// May be null. Once it returns true, no further item starts and the batch's callback does not run.
using AbandonmentCheck = absl::AnyInvocable<bool()>;

// Runs the items of a batch, a bounded number at a time.
class BatchRun {
 public:
  // The client owns `run` until its last item has completed.
  static void Start(const std::shared_ptr<BatchRun>& run);

  virtual ~BatchRun() = default;

 protected:
  BatchRun(ClientCore& core, size_t item_count, AbandonmentCheck is_abandoned)
      : core_(core), item_count_(item_count), is_abandoned_(std::move(is_abandoned)) {}

  ClientCore& core() const { return core_; }

  // Call this once for each item, but not inside StartItem. It may destroy the run.
  void CompleteItem();

 private:
  // Items start in the order of their indexes.
  virtual void StartItem(size_t index) = 0;
  virtual void DeliverResults() = 0;

  void Advance();
  void StartGroup();

  ClientCore& core_;
  const size_t item_count_;
  AbandonmentCheck is_abandoned_;
  size_t started_count_ = 0;
  size_t pending_count_ = 0;
  bool is_yielding_ = false;
};

// Many independent operations of one kind.
struct Batch {
  size_t item_count = 0;
  absl::AnyInvocable<void(size_t index, ResultCallback<Entry> done)> start_item;
  AbandonmentCheck is_abandoned;
};

Batch MakeLookupBatch(AsyncClient& client, std::vector<std::string> paths,
                      const LookupOptions& options);
Batch MakeCreateBatch(AsyncClient& client, std::vector<NewFile> files);
Batch MakeUpdateBatch(AsyncClient& client, std::vector<FileUpdate> updates);
Batch MakeDeleteBatch(AsyncClient& client, std::vector<std::string> paths);

// `done` never runs inside this call.
void StartBatch(ClientCore& core, Batch batch, BatchCallback done);

}  // namespace ridgeway
