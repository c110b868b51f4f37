#include "runtime/linux/files/async_file_writer.h"

#include <liburing.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

namespace ridgeway {

AsyncFileWriter::AsyncFileWriter() = default;

std::unique_ptr<AsyncFileWriter> AsyncFileWriter::Create(LinuxEventLoop& loop) {
  // With these flags of Linux 6.1, a completion does not interrupt the loop's thread.
  constexpr unsigned kFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
  auto ring = std::make_unique<io_uring>();
  if (io_uring_queue_init(1, ring.get(), kFlags) != 0) return nullptr;
  std::unique_ptr<AsyncFileWriter> writer(new AsyncFileWriter);
  writer->ring_ = std::move(ring);
  writer->completion_event_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  const int event = writer->completion_event_.get();
  // Edge-triggered: each completion is an event, so the counter never has to be read.
  if (io_uring_register_eventfd(writer->ring_.get(), event) != 0 ||
      !loop.Watch(event, EPOLLIN | EPOLLET, writer.get()).ok()) {
    return nullptr;
  }
  return writer;
}

AsyncFileWriter::~AsyncFileWriter() {
  io_uring_cqe* completion = nullptr;
  while (done_ && io_uring_wait_cqe(ring_.get(), &completion) == -EINTR) continue;
  io_uring_queue_exit(ring_.get());
}

bool AsyncFileWriter::StartWrite(int descriptor, uint64_t offset, std::span<const char> data,
                                 Callback done) {
  // A failed submission leaves its request in the only slot. It must never be submitted later, so
  // the ring is not used again.
  io_uring_sqe* request = io_uring_get_sqe(ring_.get());
  if (request == nullptr) return false;
  io_uring_prep_write(request, descriptor, data.data(), data.size(), offset);
  request->rw_flags = RWF_DSYNC | RWF_NOWAIT;
  if (io_uring_submit(ring_.get()) != 1) return false;
  done_ = std::move(done);
  return true;
}

void AsyncFileWriter::OnReady(uint32_t /*events*/) {
  io_uring_cqe* completion = nullptr;
  if (!done_) return;
  io_uring_get_events(ring_.get());
  if (io_uring_peek_cqe(ring_.get(), &completion) != 0) return;
  const int result = completion->res;
  io_uring_cqe_seen(ring_.get(), completion);
  std::exchange(done_, {})(result);
}

}  // namespace ridgeway
