#include "simulation/environment/disk.h"

#include <algorithm>

#include "base/check.h"

namespace ridgeway::simulation {
namespace {

// One asynchronous write of this many is short, and the caller must repeat it with blocking calls.
constexpr uint64_t kShortWritePeriod = 1000;

Status MakeNotFoundError(const std::string& name) {
  return Status(ErrorCode::kNotFound, "no file " + name);
}

Status MakeSyncError() { return Status(ErrorCode::kIoError, "simulated sync failure"); }

}  // namespace

class Disk::OpenFile final : public File {
 public:
  OpenFile(Disk& disk, uint64_t inode_number) : disk_(disk), inode_number_(inode_number) {
    ++disk_.open_counts_[inode_number_];
  }

  ~OpenFile() override {
    if (--disk_.open_counts_[inode_number_] > 0) return;
    disk_.open_counts_.erase(inode_number_);
    if (!disk_.image_.IsLinked(inode_number_)) disk_.image_.inodes.erase(inode_number_);
  }

  Result<std::string> Read(uint64_t offset, size_t byte_count) override {
    DiskConditions& conditions = disk_.conditions_;
    if (conditions.fills_during_reads) conditions.capacity_bytes = disk_.GetUsedBytes();
    const std::string& contents = GetInode().GetContents();
    return contents.substr(std::min<uint64_t>(offset, contents.size()), byte_count);
  }

  Status Write(uint64_t offset, std::string_view data) override {
    if (disk_.conditions_.copies_on_write && !disk_.in_place_inodes_.contains(inode_number_)) {
      RIDGEWAY_RETURN_IF_ERROR(CheckSpace(*GetSize() + data.size()));
    }
    RIDGEWAY_RETURN_IF_ERROR(CheckSpace(offset + data.size()));
    disk_.CountMutation();
    GetInode().Write(offset, data);
    disk_.unmarked_inodes_.erase(inode_number_);
    return {};
  }

  Status Sync() override {
    if (disk_.conditions_.fails_syncs) {
      GetInode().FailSync();
      return MakeSyncError();
    }
    disk_.CountMutation();
    GetInode().Sync();
    return {};
  }

  Status Truncate(uint64_t size_bytes) override {
    const auto extent_end = extent_ends_.lower_bound(size_bytes);
    if (extent_end != extent_ends_.end()) size_bytes = *extent_end;
    RIDGEWAY_RETURN_IF_ERROR(CheckSpace(size_bytes));
    disk_.CountMutation();
    GetInode().Truncate(size_bytes);
    return {};
  }

  Status Allocate(uint64_t size_bytes) override {
    if (disk_.conditions_.frees_only_whole_extents) extent_ends_.insert(size_bytes);
    return Truncate(size_bytes);
  }

  Result<uint64_t> GetSize() override { return GetInode().GetContents().size(); }
  Result<FileIdentity> GetIdentity() override {
    const int64_t mark = disk_.unmarked_inodes_.contains(inode_number_) ? 1 : 0;
    return disk_.conditions_.has_birth_times ? FileIdentity{inode_number_, 1 + mark}
                                             : FileIdentity{1, mark};
  }
  Result<FileTimes> GetTimes() override {
    const auto time = disk_.modification_times_.find(inode_number_);
    return FileTimes{disk_.conditions_.has_birth_times ? 1 : 0,
                     time == disk_.modification_times_.end() ? static_cast<int64_t>(inode_number_)
                                                             : time->second};
  }
  std::string GetPersistentHandle() override {
    return disk_.conditions_.has_persistent_handles ? std::to_string(inode_number_) : "";
  }
  void DisableCopyOnWrite() override {
    if (disk_.conditions_.copies_on_write && disk_.conditions_.can_disable_copy_on_write &&
        GetInode().GetContents().empty()) {
      disk_.in_place_inodes_.insert(inode_number_);
    }
  }
  bool IsMarkedByChangeTime() override { return disk_.conditions_.marks_by_change_time; }
  uint64_t GetInodeNumber() const { return inode_number_; }

 private:
  Inode& GetInode() { return disk_.image_.inodes.at(inode_number_); }

  Status CheckSpace(uint64_t end_offset) {
    const uint64_t size_bytes = GetInode().GetContents().size();
    if (end_offset <= size_bytes || end_offset - size_bytes <= *disk_.GetFreeBytes()) return {};
    return Status(ErrorCode::kNoSpace, "the simulated disk is full");
  }

  Disk& disk_;
  const uint64_t inode_number_;
  std::set<uint64_t> extent_ends_{0};
};

Result<std::unique_ptr<File>> Disk::Open(const std::string& name, OpenMode mode) {
  if (conditions_.unreadable_names.contains(name)) {
    return Status(ErrorCode::kIoError, "cannot open " + name);
  }
  const bool exists = image_.directory.contains(name);
  if (mode == OpenMode::kExisting && !exists) return MakeNotFoundError(name);
  if (!exists && !conditions_.has_free_inodes) {
    return Status(ErrorCode::kNoSpace, "the simulated disk has no free inode");
  }
  if (mode == OpenMode::kCreateOrTruncate) {
    CountMutation();
    if (!exists) image_.ChangeDirectory({{}, name, random_.Generate()});
    Inode& inode = image_.inodes[image_.directory.at(name)];
    if (exists) inode.Truncate(0);
  }
  return std::unique_ptr<File>(std::make_unique<OpenFile>(*this, image_.directory.at(name)));
}

Status Disk::Rename(const std::string& old_name, const std::string& new_name) {
  if (!image_.directory.contains(old_name)) return MakeNotFoundError(old_name);
  CountMutation();
  image_.ChangeDirectory({old_name, new_name, image_.directory.at(old_name)});
  return {};
}

Status Disk::Remove(const std::string& name) {
  if (!image_.directory.contains(name)) return MakeNotFoundError(name);
  CountMutation();
  image_.ChangeDirectory({name, {}, 0});
  return {};
}

Result<std::vector<std::string>> Disk::ListFiles() {
  std::vector<std::string> names;
  names.reserve(image_.directory.size());
  for (const auto& [name, inode_number] : image_.directory) names.push_back(name);
  return names;
}

Status Disk::SyncDirectory() {
  if (conditions_.fails_syncs) return MakeSyncError();
  CountMutation();
  image_.SyncDirectory();
  FreeUnusedInodes();
  return {};
}

Result<uint64_t> Disk::GetFreeBytes() {
  return conditions_.capacity_bytes - std::min(conditions_.capacity_bytes, GetUsedBytes());
}

void Disk::UpdateChangeTimes() {
  if (!conditions_.marks_by_change_time) return;
  for (const auto& [name, inode_number] : image_.directory) unmarked_inodes_.insert(inode_number);
}

void Disk::SetModificationTime(const std::string& name, int64_t time_ns) {
  const uint64_t inode_number = image_.directory.at(name);
  modification_times_[inode_number] = time_ns;
  if (conditions_.marks_by_change_time) unmarked_inodes_.insert(inode_number);
}

// Like the kernel, it has its own reference to the file.
bool Disk::StartDurableWrite(File& file, uint64_t offset, std::string_view data,
                             WriteCallback done) {
  if (async_write_loop_ == nullptr) return false;
  RIDGEWAY_CHECK(offset + data.size() <= *file.GetSize());
  const bool is_short = ++async_write_count_ % kShortWritePeriod == 0;
  auto status = std::make_shared<Status>();
  async_write_loop_->RunInBackground(
      BackgroundExecutor::kLog,
      [status, offset, is_short,
       bytes = std::string(is_short ? data.substr(0, data.size() / 2) : data),
       own_file =
           std::make_unique<OpenFile>(*this, static_cast<OpenFile&>(file).GetInodeNumber())] {
        *status = own_file->Write(offset, bytes);
        if (status->ok()) *status = is_short ? Status(ErrorCode::kUnavailable) : own_file->Sync();
      },
      [status, done = std::move(done)]() mutable { done(*status); });
  return true;
}

uint64_t Disk::GetUsedBytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, inode_number] : image_.directory) {
    used_bytes += image_.inodes.at(inode_number).GetContents().size();
  }
  return used_bytes;
}

void Disk::SetCrashPoint(uint64_t mutation_count) {
  mutations_until_crash_ = mutation_count;
  crash_image_.reset();
}

void Disk::CrashProcess() {
  if (crash_image_) {
    image_ = std::move(*crash_image_);
    unmarked_inodes_ = crash_unmarked_inodes_;
  }
  crash_image_.reset();
  mutations_until_crash_.reset();
}

void Disk::LosePower() {
  CrashProcess();
  image_.LosePower(random_, conditions_.block_bytes);
  FreeUnusedInodes();
}

DiskImage Disk::CopyImage() {
  DiskImage copy = image_;
  copy.LosePower(random_, conditions_.block_bytes);
  return copy;
}

void Disk::RestoreCopy(const DiskImage& image) {
  DiskImage copy;
  for (const auto& [name, old_inode_number] : image.directory) {
    const uint64_t inode_number = random_.Generate();
    copy.directory[name] = inode_number;
    copy.inodes[inode_number] = image.inodes.at(old_inode_number);
  }
  copy.SyncDirectory();
  RollBack(copy);
}

void Disk::RollBack(const DiskImage& image) {
  CrashProcess();
  image_ = image;
}

void Disk::FlipBit(const std::string& name, uint64_t offset) {
  Inode& inode = image_.inodes.at(image_.directory.at(name));
  RIDGEWAY_CHECK(offset < inode.GetContents().size());
  inode.FlipBit(offset, static_cast<int>(random_.GenerateBelow(8)));
}

bool Disk::FlipRandomBit(std::string_view name_prefix) {
  std::vector<std::pair<std::string, uint64_t>> candidates;
  for (const auto& [name, inode_number] : image_.directory) {
    const uint64_t size_bytes = image_.inodes.at(inode_number).GetContents().size();
    if (size_bytes > 0 && name.starts_with(name_prefix)) candidates.emplace_back(name, size_bytes);
  }
  if (candidates.empty()) return false;
  const auto& [name, size_bytes] = candidates[random_.GenerateBelow(candidates.size())];
  FlipBit(name, random_.GenerateBelow(size_bytes));
  return true;
}

void Disk::CountMutation() {
  if (!mutations_until_crash_ || crash_image_) return;
  if (*mutations_until_crash_ == 0) {
    crash_image_ = image_;
    crash_unmarked_inodes_ = unmarked_inodes_;
  } else {
    --*mutations_until_crash_;
  }
}

void Disk::FreeUnusedInodes() {
  std::erase_if(image_.inodes, [&](const auto& inode) {
    return !open_counts_.contains(inode.first) && !image_.IsLinked(inode.first);
  });
}

}  // namespace ridgeway::simulation
