#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <string>
#include <vector>

#include "client/calls/abandonment.h"
#include "client/flow/batch_window.h"
#include "ridgeway/async_client.h"

namespace ridgeway {

// Runs the items of a batch, a bounded number at a time. Once its operation is abandoned, no
// further item starts and the batch's callback does not run.
class BatchRun {
 public:
  // The client owns `run` until its last item has completed.
  static void Start(const std::shared_ptr<BatchRun>& run);

  virtual ~BatchRun() = default;

 protected:
  BatchRun(ClientCore& core, size_t item_count, bool is_write);

  ClientCore& core() const { return core_; }

  // Call this once for each item, but not inside StartItem. It may destroy the run.
  void CompleteItem();

  // Starts no further group, because an error has decided the result.
  void SkipRemainingItems() { skips_remaining_items_ = true; }

 private:
  // Items start in the order of their indexes.
  virtual void StartItem(size_t index) = 0;
  virtual void DeliverResults() = 0;

  void Advance();

  // One group starts in each loop iteration, so the shards serve it while the client encodes the
  // next.
  void StartGroup();

  ClientCore& core_;
  const size_t item_count_;
  const bool is_write_;
  BatchWindow window_;
  const AbandonmentFlag abandonment_ = OperationScope::GetFlag();
  size_t started_count_ = 0;
  size_t pending_count_ = 0;
  bool skips_remaining_items_ = false;
  bool is_yielding_ = false;
};

// Many independent operations of one kind.
struct Batch {
  size_t item_count = 0;
  absl::AnyInvocable<void(size_t index, ResultCallback<Entry> done)> start_item;
  bool is_write = true;
  // May be null. After a result with such a code, the results may omit the last items.
  bool (*is_fatal)(ErrorCode code) = nullptr;
};

Batch MakeLookupBatch(AsyncClient& client, std::vector<std::string> paths,
                      const LookupOptions& options);
Batch MakeCreateBatch(AsyncClient& client, std::vector<NewFile> files);
Batch MakeUpdateBatch(AsyncClient& client, std::vector<FileUpdate> updates);
Batch MakeDeleteBatch(AsyncClient& client, std::vector<std::string> paths);

// `done` never runs inside this call.
void StartBatch(ClientCore& core, Batch batch, BatchCallback done);

}  // namespace ridgeway
