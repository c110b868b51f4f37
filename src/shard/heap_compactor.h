#pragma once

#include "namespace/entry_store.h"
#include "runtime/event_loop.h"

namespace ridgeway {

// Returns the free space of a replica's tree to the kernel, in short steps on the event loop. Each
// replica does this by itself: the layout of the heap is not replicated state.
class HeapCompactor {
 public:
  HeapCompactor(EventLoop& loop, EntryStore& store) : store_(store), timer_(loop) { RunStep(); }

 private:
  // Up to 3 us for each page of a large tree. This moves about 60 MB of pages a second.
  static constexpr size_t kStepPageCount = 24;
  static constexpr Duration kStepInterval = 750us;

  // Polled, because a pinned copy of the tree may be released on any thread.
  static constexpr Duration kPollInterval = 500ms;

  void RunStep() {
    const bool has_more = store_.Compact(kStepPageCount);
    timer_.Start(has_more ? kStepInterval : kPollInterval, [this] { RunStep(); });
  }

  EntryStore& store_;
  Timer timer_;
};

}  // namespace ridgeway
