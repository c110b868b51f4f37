#include "runtime/linux/files/async_file_writer.h"

#include <liburing.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <bit>
#include <csignal>
#include <system_error>

#include "base/check.h"
#include "runtime/linux/loop/thread_scheduling.h"

namespace ridgeway {
namespace {

// A seccomp filter may answer a system call with SIGSYS instead of an error, as systemd's does by
// default. So a child process makes each call first, with arguments for which it has no effect.
bool IsIoUringPermitted() {
  if (prctl(PR_GET_SECCOMP) <= 0) return true;
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_DUMPABLE, 0L);
    std::ignore = std::signal(SIGSYS, SIG_DFL);
    for (const int number : {SYS_io_uring_setup, SYS_io_uring_register, SYS_io_uring_enter}) {
      syscall(number, -1L, 0L, 0L, 0L, 0L, 0L);
    }
    _exit(0);
  }
  int wait_status = -1;
  return child > 0 && RetryOnInterrupt([&] { return waitpid(child, &wait_status, 0); }) == child &&
         wait_status == 0;
}

}  // namespace

AsyncFileWriter::AsyncFileWriter(LinuxEventLoop& loop) : loop_(loop) {}

std::unique_ptr<AsyncFileWriter> AsyncFileWriter::Create(LinuxEventLoop& loop) {
  // IORING_SETUP_DEFER_TASKRUN would save the loop's thread an interrupt for each write, but it
  // loses wake-ups. See journal/design/io-uring.md.
  constexpr unsigned kFlags = IORING_SETUP_SINGLE_ISSUER;
  auto ring = std::make_unique<io_uring>();
  if (!IsIoUringPermitted() || io_uring_queue_init(1, ring.get(), kFlags) != 0) return nullptr;
  std::unique_ptr<AsyncFileWriter> writer(new AsyncFileWriter(loop));
  writer->ring_ = std::move(ring);
  // The ring is readable for as long as it holds a completion.
  if (!loop.Watch(writer->ring_->ring_fd, EPOLLIN, writer.get()).ok()) return nullptr;
  return writer;
}

AsyncFileWriter::~AsyncFileWriter() {
  io_uring_cqe* completion = nullptr;
  while (done_ && io_uring_wait_cqe(ring_.get(), &completion) == -EINTR) continue;
  io_uring_queue_exit(ring_.get());
}

bool AsyncFileWriter::StartWrite(int descriptor, uint64_t offset, std::span<const char> data,
                                 Callback done) {
  // A refused request must never run. The kernel reads the queue only during a submission, so this
  // request overwrites it.
  io_uring_sqe* request = std::exchange(refused_request_, nullptr);
  if (request == nullptr) request = io_uring_get_sqe(ring_.get());
  RIDGEWAY_CHECK(request != nullptr);
  io_uring_prep_write(request, descriptor, data.data(), data.size(), offset);
  request->rw_flags = RWF_DSYNC;
  io_uring_sqe_set_flags(request, IOSQE_ASYNC);
  if (!is_worker_on_loop_core_.has_value()) is_worker_on_loop_core_ = PinWorkerToLoopCore();
  const int result = io_uring_submit(ring_.get());
  if (io_uring_sq_ready(ring_.get()) != 0) {
    refused_request_ = request;
    if (std::has_single_bit(++refusal_count_)) {
      spdlog::warn("event=io_uring_refused_write count={} error=[{}] action=[a thread writes it]",
                   refusal_count_, std::generic_category().message(-result));
    }
    return false;
  }
  done_ = std::move(done);
  if (*is_worker_on_loop_core_) sched_yield();
  return true;
}

// The worker inherits the loop's priority, so on a host whose cores all run real-time loops it
// would wait until one of them sleeps. On the core of its own loop it runs when that loop yields,
// and the loop resumes as soon as the worker sleeps or blocks.
bool AsyncFileWriter::PinWorkerToLoopCore() {
  cpu_set_t cores{};
  return IsRealTimeThread() && sched_getaffinity(0, sizeof(cores), &cores) == 0 &&
         CPU_COUNT(&cores) == 1 &&
         io_uring_register_iowq_aff(ring_.get(), sizeof(cores), &cores) == 0;
}

void AsyncFileWriter::OnReady(uint32_t /*events*/) {
  io_uring_cqe* completion = nullptr;
  if (io_uring_peek_cqe(ring_.get(), &completion) != 0) return;
  const int result = completion->res;
  io_uring_cqe_seen(ring_.get(), completion);
  std::exchange(done_, {})(result);
}

}  // namespace ridgeway
