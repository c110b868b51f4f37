#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/descriptor.h"
#include "runtime/linux/loop/linux_event_loop.h"

struct io_uring;
struct io_uring_sqe;

namespace ridgeway {

// Writes and syncs through io_uring, one write at a time. Only the event loop calls it, and the
// loop never enters the file system: even with RWF_NOWAIT, ext4 waits for its journal to update the
// file's time. An io_uring worker starts the write and sleeps again, and the kernel starts the sync
// itself. That is one wake-up, where blocking calls need three. See journal/design/io-uring.md.
class AsyncFileWriter final : private LinuxEventLoop::Watcher {
 public:
  // Gets the number of bytes written, or a negated error number.
  using Callback = absl::AnyInvocable<void(int64_t)>;

  // Returns null if io_uring is unavailable. `loop` must not run after the writer is destroyed.
  static std::unique_ptr<AsyncFileWriter> Create(LinuxEventLoop& loop);

  // Waits for the write in flight, and drops its callback.
  ~AsyncFileWriter() override;

  // `data` is aligned if `descriptor` has O_DIRECT, and stays valid until `done` runs. Returns
  // false, and drops `done`, if nothing started.
  bool StartWrite(int descriptor, uint64_t offset, std::span<const char> data, Callback done);

 private:
  explicit AsyncFileWriter(LinuxEventLoop& loop);

  void OnReady(uint32_t events) override;
  bool PinWorkerToLoopCore();

  LinuxEventLoop& loop_;
  std::unique_ptr<io_uring> ring_;
  io_uring_sqe* refused_request_ = nullptr;  // Still in the submission queue.
  uint64_t refusal_count_ = 0;
  Callback done_;
  std::optional<bool> is_worker_on_loop_core_;  // Set at the first write, when the loop is pinned.
};

}  // namespace ridgeway
