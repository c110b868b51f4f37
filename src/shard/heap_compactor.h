#pragma once

#include "namespace/entry_store.h"
#include "shard/step_pacer.h"

namespace ridgeway {

// Returns the free space of a replica's tree to the kernel, in short steps on the event loop. Each
// replica does this by itself: the layout of the heap is not replicated state.
class HeapCompactor {
 public:
  HeapCompactor(EventLoop& loop, EntryStore& store)
      : store_(store), pacer_(loop, kNodeService, kStepTime), poll_timer_(loop) {
    RunStep();
  }

 private:
  // Up to 3 us for each page of a large tree. A loaded node moves about 60 MB of pages a second.
  static constexpr size_t kStepPageCount = 24;
  static constexpr Duration kStepTime = 75us;

  // Polled, because a pinned copy of the tree may be released on any thread.
  static constexpr Duration kPollInterval = 500ms;

  void RunStep() {
    if (store_.Compact(kStepPageCount)) {
      pacer_.Start(StepPacer::Priority::kBackground, [this] { RunStep(); });
    } else {
      poll_timer_.Start(kPollInterval, [this] { RunStep(); });
    }
  }

  EntryStore& store_;
  StepPacer pacer_;
  Timer poll_timer_;
};

}  // namespace ridgeway
