#include "runtime/linux/files/linux_file_system.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <filesystem>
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
