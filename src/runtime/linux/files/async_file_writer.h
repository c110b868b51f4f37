#pragma once

#include <memory>
#include <span>

#include "base/descriptor.h"
#include "runtime/linux/loop/linux_event_loop.h"

struct io_uring;

namespace ridgeway {

// Writes and syncs through io_uring, one write at a time. The kernel starts the sync itself, so no
// thread of this process wakes before the completion. Only the event loop calls it.
class AsyncFileWriter final : private LinuxEventLoop::Watcher {
 public:
  // Gets the number of bytes written, or a negated error number.
  using Callback = absl::AnyInvocable<void(int64_t)>;

  // Returns null if io_uring is unavailable. `loop` must not run after the writer is destroyed.
  static std::unique_ptr<AsyncFileWriter> Create(LinuxEventLoop& loop);

  // Waits for the write in flight, and drops its callback.
  ~AsyncFileWriter() override;

  // `descriptor` has O_DIRECT. `data` is aligned for that, and stays valid until `done` runs. A
  // write that would block fails with EAGAIN. Returns false, and drops `done`, if nothing started.
  bool StartWrite(int descriptor, uint64_t offset, std::span<const char> data, Callback done);

 private:
  AsyncFileWriter();

  void OnReady(uint32_t events) override;

  std::unique_ptr<io_uring> ring_;
  Descriptor completion_event_;
  Callback done_;
};

}  // namespace ridgeway
