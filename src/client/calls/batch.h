#pragma once

#include <absl/functional/any_invocable.h>

#include <string>
#include <vector>

#include "ridgeway/async_client.h"

namespace ridgeway {

// Many independent operations of one kind.
struct Batch {
  size_t item_count = 0;
  absl::AnyInvocable<void(size_t index, ResultCallback<Entry> done)> start_item;

  // Optional. Once it returns true, no further item starts and the batch's callback does not run.
  absl::AnyInvocable<bool()> is_abandoned;
};

Batch MakeLookupBatch(AsyncClient& client, std::vector<std::string> paths,
                      const LookupOptions& options);
Batch MakeCreateBatch(AsyncClient& client, std::vector<NewFile> files);
Batch MakeUpdateBatch(AsyncClient& client, std::vector<FileUpdate> updates);
Batch MakeDeleteBatch(AsyncClient& client, std::vector<std::string> paths);

// Runs a bounded number of items at a time. `done` never runs inside this call.
void StartBatch(ClientCore& core, Batch batch, BatchCallback done);

}  // namespace ridgeway
