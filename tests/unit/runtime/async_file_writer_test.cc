#include "runtime/linux/files/async_file_writer.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <fstream>
#include <thread>

#include "unit/runtime/io_support.h"
#include "unit/runtime/temporary_directory.h"

namespace ridgeway {
namespace {

// Returns a counter of proc_pid_io(5) for the calling thread, or 0 if the kernel has none.
uint64_t ReadIoCounter(const std::string& name) {
  std::ifstream counters("/proc/thread-self/io");
  uint64_t value = 0;
  for (std::string key; counters >> key >> value;) {
    if (key == name + ":") return value;
  }
  return 0;
}

// The file is buffered, so that the kernel's counters show who dirtied its pages, and whether they
// are still dirty.
class AsyncFileWriterTest : public TemporaryDirectoryTest {
 protected:
  void SetUp() override {
    if (!HasIoUring()) GTEST_SKIP() << "the system has no io_uring";
    writer_ = AsyncFileWriter::Create(*loop_);
    ASSERT_NE(writer_, nullptr);
    ASSERT_TRUE(WriteFully(file_.get(), 0, {data_.data(), data_.size()}, path_).ok());
    if (TruncateAndCountDirtyBytes() == 0) GTEST_SKIP() << "the system counts no dirty pages";
  }

  void WriteAndWait() {
    std::optional<int64_t> result;
    ASSERT_TRUE(writer_->StartWrite(file_.get(), 0, data_, [&](int64_t value) { result = value; }));
    ASSERT_TRUE(loop_->RunUntil([&] { return result.has_value(); }, 60s));
    ASSERT_EQ(result, std::ssize(data_));
  }

  uint64_t TruncateAndCountDirtyBytes() {
    const uint64_t initial_bytes = ReadIoCounter("cancelled_write_bytes");
    EXPECT_EQ(ftruncate(file_.get(), 0), 0);
    return ReadIoCounter("cancelled_write_bytes") - initial_bytes;
  }

  alignas(4096) const std::array<char, 4096> data_{'d', 'a', 't', 'a'};
  const std::string path_ = directory + "/file";
  const Descriptor file_{open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  const std::unique_ptr<LinuxEventLoop> loop_ = *LinuxEventLoop::Create();
  std::unique_ptr<AsyncFileWriter> writer_;
};

TEST_F(AsyncFileWriterTest, DataIsSyncedAtCompletion) {
  WriteAndWait();
  EXPECT_EQ(*ReadFully(file_.get(), 0, 4, path_), "data");
  EXPECT_EQ(TruncateAndCountDirtyBytes(), 0);
}

// This is the kind of write that io_uring would otherwise start inside the submitting call.
TEST_F(AsyncFileWriterTest, LoopThreadDoesNotIssueADirectOverwrite) {
  if (!HasDirectIo(path_)) GTEST_SKIP() << "the file system has no direct I/O";
  ASSERT_EQ(fcntl(file_.get(), F_SETFL, O_DIRECT), 0);
  WriteAndWait();
  const uint64_t initial_bytes = ReadIoCounter("write_bytes");
  for (int count = 0; count < 20; ++count) WriteAndWait();
  EXPECT_EQ(ReadIoCounter("write_bytes"), initial_bytes);
}

// A lost wake-up needs a rare race with the worker, so this makes many writes that need no disk.
TEST_F(AsyncFileWriterTest, NoCompletionIsLostAfterAnIdlePoll) {
  const Descriptor file(memfd_create("file", MFD_CLOEXEC));
  for (int count = 0; count < 20'000; ++count) {
    bool is_done = false;
    ASSERT_TRUE(writer_->StartWrite(file.get(), 0, data_, [&](int64_t) { is_done = true; }));
    for (const TimePoint deadline = loop_->Now() + 3s; !is_done; loop_->RunOnce(0s)) {
      ASSERT_LT(loop_->Now(), deadline) << "write " << count;
    }
    loop_->RunOnce(20us);
  }
}

// The kernel refuses a submission from another thread, as it does one for which it lacks memory.
TEST_F(AsyncFileWriterTest, RefusedSubmissionNeverRunsAndDoesNotDisableTheWriter) {
  std::thread([&] {
    EXPECT_FALSE(writer_->StartWrite(file_.get(), data_.size(), data_, [](int64_t) {}));
  }).join();
  WriteAndWait();
  WriteAndWait();
  EXPECT_EQ(ReadFully(file_.get(), 0, 2 * data_.size(), path_)->size(), data_.size());
}

// Exits with 0 if the process gets a writer, and with 1 if not.
void CreateWriterUnderSeccompFilter(uint32_t fatal_system_call) {
  std::array<sock_filter, 4> instructions = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, fatal_system_call, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  RIDGEWAY_CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) == 0);
  RIDGEWAY_CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
  const auto loop = *LinuxEventLoop::Create();
  _exit(AsyncFileWriter::Create(*loop) == nullptr ? 1 : 0);
}

TEST(AsyncFileWriterDeathTest, OnlyASeccompFilterOnIoUringDisablesTheWriter) {
  for (const int number : {SYS_io_uring_setup, SYS_io_uring_register, SYS_io_uring_enter}) {
    EXPECT_EXIT(CreateWriterUnderSeccompFilter(number), testing::ExitedWithCode(1), "");
  }
  EXPECT_EXIT(CreateWriterUnderSeccompFilter(SYS_swapon),
              testing::ExitedWithCode(HasIoUring() ? 0 : 1), "");
}

}  // namespace
}  // namespace ridgeway
