#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "runtime/event_loop.h"
#include "runtime/file_system.h"
#include "simulation/environment/disk_image.h"
#include "simulation/environment/random.h"

namespace ridgeway::simulation {

// May be changed at any time.
struct DiskConditions {
  // The duration of one background task on BackgroundExecutor::kLog or kBulk.
  Duration min_latency = 100us;
  Duration max_latency = 1ms;
  bool is_stalled = false;  // No such task completes.
  bool fails_syncs = false;
  bool fills_during_reads = false;  // Another program takes all free space during each read.
  // As on btrfs: Truncate keeps the whole range of an Allocate call if it keeps a part of it.
  bool frees_only_whole_extents = false;
  bool marks_by_change_time = false;  // See File::IsMarkedByChangeTime.
  bool has_birth_times = true;  // If false, all files also report one inode number, as after reuse.
  bool has_persistent_handles = true;
  bool copies_on_write = false;  // An overwrite needs free space.
  bool can_disable_copy_on_write = true;
  bool has_free_inodes = true;
  bool is_device_locked = false;           // By another node. See FileSystem::TryLockDevice.
  std::set<std::string> unreadable_names;  // Opening one of these files is io_error.
  uint64_t capacity_bytes = 1ULL << 40;    // A write that grows a file beyond it is no_space.
  size_t block_bytes = 128;                // The unit that a power loss keeps or drops.
};

// An in-memory file system that knows what is synced. It outlives the processes of its machine, and
// also works alone, in unit tests. It must outlive its open files.
class Disk final : public FileSystem {
 public:
  explicit Disk(Random& random) : random_(random) {}

  Result<std::unique_ptr<File>> Open(const std::string& name, OpenMode mode) override;
  Status Rename(const std::string& old_name, const std::string& new_name) override;
  Status Remove(const std::string& name) override;
  Result<std::vector<std::string>> ListFiles() override;
  Status SyncDirectory() override;
  Result<uint64_t> GetFreeBytes() override;
  uint64_t GetFreeInodeCount() override { return conditions_.has_free_inodes ? UINT64_MAX : 0; }
  bool StartDurableWrite(File& file, uint64_t offset, std::string_view data,
                         WriteCallback done) override;
  bool TryLockDevice() override { return !conditions_.is_device_locked; }
  void UnlockDevice() override {}

  // StartDurableWrite completes on `loop`, or refuses all writes if that is null.
  void SetAsyncWriteLoop(EventLoop* loop) { async_write_loop_ = loop; }

  DiskConditions& GetConditions() { return conditions_; }
  uint64_t GetUsedBytes() const;

  // Puts the next crash inside blocking code: calls keep succeeding, but the crash undoes all
  // mutations (writes, syncs and directory operations) after the next `mutation_count`.
  void SetCrashPoint(uint64_t mutation_count);
  bool HasCrashPoint() const { return mutations_until_crash_.has_value(); }

  // Machine::Kill and Machine::LosePower call these. A process crash keeps the unsynced data, which
  // a later power loss may still drop.
  void CrashProcess();
  void LosePower();

  // Returns what a power loss at this moment could leave.
  DiskImage CopyImage();

  // The next three require that no process runs. RestoreCopy gives each file a new FileIdentity, as
  // a restored backup has. RollBack keeps the identities, as a block-level snapshot does.
  void RestoreCopy(const DiskImage& image);
  void RollBack(const DiskImage& image);
  void Erase() { RollBack({}); }

  // As chown does to all files.
  void UpdateChangeTimes();

  // Until this call, the file `name` reports a constant time that no other file has.
  void SetModificationTime(const std::string& name, int64_t time_ns);

  // Requires that `offset` is inside the file `name`.
  void FlipBit(const std::string& name, uint64_t offset);

  // Picks one of the non-empty files whose name starts with `name_prefix`. Returns false if there
  // is none.
  bool FlipRandomBit(std::string_view name_prefix = {});

 private:
  class OpenFile;

  void CountMutation();
  void FreeUnusedInodes();

  Random& random_;
  EventLoop* async_write_loop_ = nullptr;
  uint64_t async_write_count_ = 0;
  DiskConditions conditions_;
  DiskImage image_;
  std::map<uint64_t, int> open_counts_;  // By inode number.
  std::map<uint64_t, int64_t> modification_times_;
  std::set<uint64_t> unmarked_inodes_;
  std::set<uint64_t> in_place_inodes_;  // See File::DisableCopyOnWrite.
  std::optional<uint64_t> mutations_until_crash_;
  std::optional<DiskImage> crash_image_;
  std::set<uint64_t> crash_unmarked_inodes_;  // At the time of `crash_image_`.
};

}  // namespace ridgeway::simulation
