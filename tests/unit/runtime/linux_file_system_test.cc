#include "runtime/linux/files/linux_file_system.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <filesystem>
#include <future>
#include <thread>

#include "base/descriptor.h"
#include "runtime/linux/files/device_lease.h"
#include "runtime/linux/files/original_mark.h"
#include "runtime/linux/loop/linux_event_loop.h"
#include "unit/runtime/io_support.h"
#include "unit/runtime/temporary_directory.h"

namespace ridgeway {
namespace {

using LinuxFileSystemTest = TemporaryDirectoryTest;
using enum FileSystem::OpenMode;

TEST_F(LinuxFileSystemTest, WritesReadsRenamesAndRemoves) {
  const auto files = *OpenLinuxFileSystem(directory + "/new/data/");
  EXPECT_EQ(files->Open("b", kExisting).code(), ErrorCode::kNotFound);
  const auto file = *files->Open("c", kCreateOrTruncate);
  const std::string large(20 << 20, 'x');  // Enough to release cached pages.
  ASSERT_TRUE(file->Write(0, "start").ok() && file->Write(5, large).ok() && file->Sync().ok());
  EXPECT_TRUE(*file->Read(5, large.size() + 1) == large);
  ASSERT_TRUE(file->Truncate(4).ok());
  EXPECT_EQ(*file->GetSize(), 4U);
  ASSERT_TRUE(files->Open("a", kCreateOrTruncate).ok() && files->Rename("c", "b").ok());
  EXPECT_TRUE(files->SyncDirectory().ok());
  EXPECT_THAT(*files->ListFiles(), testing::ElementsAre("a", "b"));
  EXPECT_EQ(*(*files->Open("b", kExisting))->Read(1, 100), "tar");
  EXPECT_TRUE(files->Remove("a").ok());
  EXPECT_EQ(files->Remove("a").code(), ErrorCode::kNotFound);
  EXPECT_GT(*files->GetFreeBytes(), 0U);
}

TEST_F(LinuxFileSystemTest, IdentityOfAMarkedFileChangesWhenACopyOverwritesIt) {
  const auto files = *OpenLinuxFileSystem(directory);
  const auto file = *files->Open("log", kCreateOrTruncate);
  file->MarkAsOriginal();
  const FileIdentity identity = *file->GetIdentity();
  ASSERT_TRUE(file->Write(0, std::string(1 << 20, 'a')).ok() && file->Sync().ok());
  file->MarkAsOriginal();
  EXPECT_EQ(*file->GetIdentity(), identity);
  EXPECT_EQ(*file->GetSize(), 1 << 20);

  const std::string path = directory + "/log";
  std::filesystem::copy_file(path, path + ".old");
  std::filesystem::copy_file(path + ".old", path,
                             std::filesystem::copy_options::overwrite_existing);
  std::filesystem::last_write_time(path, std::filesystem::last_write_time(path) - 1h);
  EXPECT_NE(*file->GetIdentity(), identity);
}

// Unreadable memory cuts the write short. After that on a full disk, ext4 would truncate a file
// that is shorter than the write, and so remove its mark.
TEST_F(LinuxFileSystemTest, SegmentOnExt4IsExtendedBeforeAWriteThatFails) {
  if (!CanFailedWriteRemoveMark(Descriptor(open(directory.c_str(), O_RDONLY | O_CLOEXEC)).get())) {
    GTEST_SKIP() << directory << " is not on ext4";
  }
  const auto files = *OpenLinuxFileSystem(directory);
  const auto file = *files->Open("log", kCreateOrTruncate);
  file->PreferDirectIo();
  file->MarkAsOriginal();
  const FileIdentity identity = *file->GetIdentity();

  const size_t page_bytes = sysconf(_SC_PAGESIZE);
  auto* pages = static_cast<char*>(
      mmap(nullptr, 2 * page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(mprotect(pages + page_bytes, page_bytes, PROT_NONE), 0);
  std::fill_n(pages, page_bytes, 'a');
  // The size is unaligned, so the data reaches the kernel without a copy.
  EXPECT_FALSE(file->Write(0, {pages + page_bytes - 100, 1000}).ok());
  munmap(pages, 2 * page_bytes);
  EXPECT_EQ(*file->GetSize(), 1000U);
  EXPECT_EQ(*file->GetIdentity(), identity);
}

TEST_F(LinuxFileSystemTest, PersistentHandleSurvivesARenameButNotARecreation) {
  const auto files = *OpenLinuxFileSystem(directory);
  const std::string handle = (*files->Open("a", kCreateOrTruncate))->GetPersistentHandle();
  if (handle.empty()) GTEST_SKIP() << "name_to_handle_at is unavailable in " << directory;
  ASSERT_TRUE(files->Rename("a", "b").ok());
  EXPECT_EQ((*files->Open("b", FileSystem::OpenMode::kExisting))->GetPersistentHandle(), handle);
  ASSERT_TRUE(files->Remove("b").ok());
  EXPECT_NE((*files->Open("b", kCreateOrTruncate))->GetPersistentHandle(), handle);
}

TEST(OriginalMarkTest, OnTmpfsOnlyATruncationChangesTheMark) {
  const Descriptor file(memfd_create("log", MFD_CLOEXEC));
  ASSERT_EQ(write(file.get(), "a", 1), 1);
  SetOriginalMark(file.get());
  const int64_t mark = ReadOriginalMark(file.get());
  std::this_thread::sleep_for(20ms);  // The resolution of the change time.
  ASSERT_EQ(fchown(file.get(), getuid(), getgid()), 0);
  EXPECT_EQ(ReadOriginalMark(file.get()), mark);
  ASSERT_EQ(ftruncate(file.get(), 0), 0);
  EXPECT_NE(ReadOriginalMark(file.get()), mark);
}

TEST(OriginalMarkTest, ChangeTimeMarkSurvivesADelayedWriteBackButNotARestore) {
  int descriptors[2] = {};  // A pipe has times, and lists no extents.
  ASSERT_EQ(pipe(descriptors), 0);
  const Descriptor reader(descriptors[0]);
  const Descriptor writer(descriptors[1]);
  const auto read_mark_with_age = [&](std::chrono::nanoseconds age) {
    const auto time = std::chrono::system_clock::now().time_since_epoch() - age;
    const timespec times[2] = {{0, UTIME_OMIT}, {time / 1s, time % 1s / 1ns}};
    EXPECT_EQ(futimens(writer.get(), times), 0);
    return ReadOriginalMark(writer.get());
  };
  // A preemption can only add to the age, so the minimum of three samples counts.
  EXPECT_EQ(
      std::min({read_mark_with_age(20ms), read_mark_with_age(20ms), read_mark_with_age(20ms)}), 0);
  EXPECT_NE(read_mark_with_age(200ms), 0);
}

TEST_F(LinuxFileSystemTest, DirectIoAcceptsAnyOffsetAndSize) {
  const auto files = *OpenLinuxFileSystem(directory);
  const auto file = *files->Open("log", kCreateOrTruncate);
  file->PreferDirectIo();
  ASSERT_TRUE(file->Write(0, std::string(4096, 'a') + std::string(4096, 'b')).ok());
  EXPECT_EQ(*file->Read(4094, 4), "aabb");
  ASSERT_TRUE(file->Truncate(4099).ok());
  EXPECT_EQ(*file->Read(4095, 10000), "abbb");
  EXPECT_EQ(*file->Read(5000, 1), "");
  ASSERT_TRUE(file->Write(4097, "x").ok());
  EXPECT_EQ(*file->Read(4095, 10), "abxb");
}

TEST_F(LinuxFileSystemTest, DurableWriteNeedsDirectIoAndCompletesOnTheLoop) {
  const auto loop = *LinuxEventLoop::Create();
  const auto files = *OpenLinuxFileSystem(directory, loop.get());
  const auto file = *files->Open("log", kCreateOrTruncate);
  EXPECT_FALSE(files->StartDurableWrite(*file, 0, std::string(4096, 'a'), {}));
  file->PreferDirectIo();
  ASSERT_TRUE(file->Write(0, std::string(8192, 'a')).ok() && file->Sync().ok());
  EXPECT_FALSE(files->StartDurableWrite(*file, 1, "unaligned", {}));
  if (!HasIoUring() || !HasDirectIo(directory + "/log"))
    GTEST_SKIP() << "no io_uring or direct I/O";
  for (const char byte : {'b', 'c', 'd'}) {
    std::vector<ErrorCode> codes;
    ASSERT_TRUE(
        files->StartDurableWrite(*file, 4096, std::string(4096, byte),
                                 [&](const Status& status) { codes.push_back(status.code()); }));
    ASSERT_TRUE(loop->RunUntil([&] { return !codes.empty(); }, 60s));
    EXPECT_THAT(codes, testing::ElementsAre(ErrorCode::kOk));
    EXPECT_EQ(*file->Read(4095, 2), std::string({'a', byte}));
  }
}

TEST_F(LinuxFileSystemTest, IdentitySurvivesRenameButNotCopy) {
  const auto files = *OpenLinuxFileSystem(directory);
  const FileIdentity identity = *(*files->Open("a", kCreateOrTruncate))->GetIdentity();
  ASSERT_TRUE(files->Rename("a", "b").ok());
  std::filesystem::copy_file(directory + "/b", directory + "/copy");
  EXPECT_EQ(*(*files->Open("b", kExisting))->GetIdentity(), identity);
  EXPECT_NE(*(*files->Open("copy", kExisting))->GetIdentity(), identity);
}

TEST_F(LinuxFileSystemTest, RemovalKeepsTheContentsOfAHardLink) {
  const auto files = *OpenLinuxFileSystem(directory);
  ASSERT_TRUE((*files->Open("a", kCreateOrTruncate))->Truncate(8 << 20).ok());
  std::filesystem::create_hard_link(directory + "/a", directory + "/link");
  ASSERT_TRUE(files->Remove("a").ok());
  EXPECT_EQ(std::filesystem::file_size(directory + "/link"), 8U << 20);
  EXPECT_TRUE(files->Remove("link").ok());
}

TEST_F(LinuxFileSystemTest, ReplacedOrRemovedFileKeepsItsContentsForItsReaders) {
  constexpr size_t kSizeBytes = 15 << 20;
  const auto files = *OpenLinuxFileSystem(directory);
  for (const char* name : {"replaced", "removed"}) {
    ASSERT_TRUE((*files->Open(name, kCreateOrTruncate))->Write(kSizeBytes, "end").ok());
  }
  const Descriptor foreign_reader(open((directory + "/replaced").c_str(), O_RDONLY | O_CLOEXEC));
  auto closed_reader = *files->Open("replaced", kExisting);
  const auto own_reader = *files->Open("removed", kExisting);
  ASSERT_TRUE(files->Rename("removed", "replaced").ok() && files->Remove("replaced").ok());
  closed_reader.reset();
  EXPECT_EQ(*ReadFully(foreign_reader.get(), kSizeBytes, 10, "replaced"), "end");
  EXPECT_EQ(*own_reader->Read(kSizeBytes, 10), "end");
}

TEST_F(LinuxFileSystemTest, LastReaderOfARemovedFileFreesItIncrementally) {
  const auto files = *OpenLinuxFileSystem(directory);
  auto reader = *files->Open("a", kCreateOrTruncate);
  ASSERT_TRUE(reader->Truncate(15 << 20).ok());
  const Descriptor inode(open((directory + "/a").c_str(), O_PATH | O_CLOEXEC));
  ASSERT_TRUE(files->Remove("a").ok());
  reader.reset();
  struct stat attributes {};
  ASSERT_EQ(fstat(inode.get(), &attributes), 0);
  EXPECT_EQ(attributes.st_size, 3 << 20);
}

Descriptor CreateLockedFile(const std::string& path, int16_t lock_type, int access_mode = O_RDWR) {
  Descriptor file(open(path.c_str(), access_mode | O_CREAT | O_CLOEXEC, 0600));
  struct flock lock {};
  lock.l_type = lock_type;
  EXPECT_EQ(fcntl(file.get(), F_OFD_SETLK, &lock), 0);
  return file;
}

// Returns whether `action` ends within `timeout`. Then releases the lock, and waits for `action`.
bool EndsWhileLocked(Descriptor locked_file, Duration timeout, std::function<void()> action) {
  const std::future<void> result = std::async(std::launch::async, std::move(action));
  const bool has_ended = result.wait_for(timeout) == std::future_status::ready;
  locked_file = {};
  return has_ended;
}

TEST_F(LinuxFileSystemTest, OnlyALockOnALogSegmentDelaysTheStart) {
  const auto open_directory = [&] { EXPECT_TRUE(OpenLinuxFileSystem(directory).ok()); };
  EXPECT_TRUE(
      EndsWhileLocked(CreateLockedFile(directory + "/snapshot-1", F_RDLCK), 10s, open_directory));
  EXPECT_FALSE(
      EndsWhileLocked(CreateLockedFile(directory + "/log-1", F_RDLCK), 100ms, open_directory));
}

TEST_F(LinuxFileSystemTest, ForeignLockOnALogSegmentDoesNotDelayTheStart) {
  const auto open_directory = [&] { EXPECT_TRUE(OpenLinuxFileSystem(directory).ok()); };
  const std::string path = directory + "/log-1";
  EXPECT_TRUE(EndsWhileLocked(CreateLockedFile(path, F_RDLCK, O_RDONLY), 10s, open_directory));
  EXPECT_TRUE(EndsWhileLocked(CreateLockedFile(path, F_WRLCK), 10s, open_directory));
}

// A known issue: a shared lock beside a writable descriptor looks like a write in flight.
TEST_F(LinuxFileSystemTest, KnownIssueForeignLockBesideAnIdleWriterDoesNotDelayTheStart) {
  const auto open_directory = [&] { EXPECT_TRUE(OpenLinuxFileSystem(directory).ok()); };
  const std::string path = directory + "/log-1";
  Descriptor reader = CreateLockedFile(path, F_RDLCK, O_RDONLY);
  const Descriptor writer(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  ASSERT_GE(writer.get(), 0);
  const bool has_started = EndsWhileLocked(std::move(reader), 500ms, open_directory);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_started), "has_started");
}

TEST_F(LinuxFileSystemTest, ForeignLockDoesNotHideAWriteInFlight) {
  const auto open_directory = [&] { EXPECT_TRUE(OpenLinuxFileSystem(directory).ok()); };
  const Descriptor reader = CreateLockedFile(directory + "/log-1", F_RDLCK, O_RDONLY);
  EXPECT_FALSE(
      EndsWhileLocked(CreateLockedFile(directory + "/log-1", F_RDLCK), 100ms, open_directory));
}

TEST_F(LinuxFileSystemTest, ForeignLockDoesNotBlockADurableWrite) {
  EXPECT_TRUE(EndsWhileLocked(CreateLockedFile(directory + "/log-1", F_WRLCK), 10s, [&] {
    const auto loop = *LinuxEventLoop::Create();
    const auto files = *OpenLinuxFileSystem(directory + "/data", loop.get());
    std::filesystem::rename(directory + "/log-1", directory + "/data/log-1");
    const auto file = *files->Open("log-1", kExisting);
    file->PreferDirectIo();
    EXPECT_FALSE(files->StartDurableWrite(*file, 0, std::string(4096, 'a'), [](const Status&) {}));
  }));
}

// open(2) allows EINVAL for a misaligned direct read, which ext4 does not return at a file's end.
void RefuseMisalignedReadsOnThisThread() {
  auto instructions = std::to_array<sock_filter>(
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[3])),
       BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, 4095, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)});
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST_F(LinuxFileSystemTest, DirectReadStaysAlignedAtTheEndOfAFile) {
  const auto files = *OpenLinuxFileSystem(directory);
  ASSERT_TRUE((*files->Open("snapshot", kCreateOrTruncate))->Write(5000, "end").ok());
  if (!HasDirectIo(directory + "/snapshot")) GTEST_SKIP() << "no direct I/O";
  const auto file = *files->Open("snapshot", kExisting);
  file->PreferDirectIo();
  std::thread([&] {
    RefuseMisalignedReadsOnThisThread();
    const Result<std::string> data = file->Read(5000, 10000);
    ASSERT_TRUE(data.ok()) << data.status().ToString();
    EXPECT_EQ(*data, "end");
  }).join();
}

// Another process on this device may hold the lock, so only mutual exclusion is certain.
TEST_F(LinuxFileSystemTest, DirectoriesOnOneDeviceShareItsLock) {
  const auto first = *OpenLinuxFileSystem(directory + "/first");
  const auto second = *OpenLinuxFileSystem(directory + "/second");
  EXPECT_FALSE(first->TryLockDevice() && second->TryLockDevice());
}

TEST(DeviceLeaseTest, LastsWhileItIsRenewedAndExpiresWhileItsHolderIsPaused) {
  const dev_t unused_device = (dev_t{1} << 60) + getpid();
  DeviceLease holder(unused_device);
  DeviceLease waiter(unused_device);
  TimePoint now;
  ASSERT_TRUE(holder.TryAcquire(now));
  for (int count = 0; count < 20; ++count) {
    now += DeviceLease::kPeriod * 9 / 10;
    EXPECT_FALSE(waiter.TryAcquire(now));
    EXPECT_TRUE(holder.TryAcquire(now));
  }
  now += 2 * DeviceLease::kPeriod;
  EXPECT_TRUE(waiter.TryAcquire(now));
  EXPECT_FALSE(holder.TryAcquire(now));
  waiter.Release();
  EXPECT_TRUE(holder.TryAcquire(now));
}

TEST_F(LinuxFileSystemTest, DirectoryHasOneOwnerAtATime) {
  auto files = *OpenLinuxFileSystem(directory);
  EXPECT_EQ(OpenLinuxFileSystem(directory).code(), ErrorCode::kUnavailable);
  files.reset();
  EXPECT_TRUE(OpenLinuxFileSystem(directory).ok());
}

}  // namespace
}  // namespace ridgeway
