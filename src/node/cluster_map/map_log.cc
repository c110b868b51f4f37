#include "node/cluster_map/map_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <optional>

#include "base/check.h"
#include "base/coding.h"
#include "base/errors.h"
#include "controller/map_lineage.h"
#include "storage/node_file_names.h"

namespace ridgeway {
namespace {

// A crash can leave the file of the previous map, which a recovery may have made a later one.
uint64_t ComputeChecksumSeed(const ClusterMap& map) {
  const uint64_t version = map.version();
  return XXH3_64bits_withSeed(&version, sizeof(version), GetMapTerm(map, version));
}

uint64_t ComputeChecksum(std::string_view delta, uint64_t seed) {
  return XXH3_64bits_withSeed(delta.data(), delta.size(), seed);
}

std::optional<std::string_view> ReadRecord(ByteReader& reader, uint64_t seed) {
  const auto checksum = reader.ReadFixed<uint64_t>();
  const std::string_view delta = reader.ReadBytes();
  if (!reader.ok() || checksum != ComputeChecksum(delta, seed)) return std::nullopt;
  return delta;
}

Result<std::string> ReadLog(FileSystem& file_system) {
  RIDGEWAY_ASSIGN_OR_RETURN(file,
                            file_system.Open(kMapLogFileName, FileSystem::OpenMode::kExisting));
  file->PreferDirectIo();  // The page cache would hide damage on the disk.
  RIDGEWAY_ASSIGN_OR_RETURN(size_bytes, file->GetSize());
  return file->Read(0, size_bytes);
}

}  // namespace

void ReplayMapLog(FileSystem& file_system, ClusterMap& map) {
  const Result<std::string> bytes = ReadLog(file_system);
  if (!bytes.ok()) {
    if (bytes.code() == ErrorCode::kNotFound) return;
    return spdlog::warn("event=map_log_unreadable error=[{}]", bytes.status().ToString());
  }
  const uint64_t seed = ComputeChecksumSeed(map);
  ByteReader reader(*bytes);
  while (const std::optional<std::string_view> record = ReadRecord(reader, seed)) {
    pb::MapDelta delta;
    if (!delta.ParseFromArray(record->data(), static_cast<int>(record->size())) ||
        delta.version() != map.version() + 1) {
      return;
    }
    map.ApplyDelta(delta);
  }
}

void MapLog::Reset(const ClusterMap& map) {
  file_.reset();
  size_bytes_ = 0;
  checksum_seed_ = ComputeChecksumSeed(map);
  std::ignore = file_system_.Remove(kMapLogFileName);  // A file that stays fails its checksums.
}

Status MapLog::Append(std::span<const pb::MapDelta> deltas) {
  if (file_ == nullptr) {
    RIDGEWAY_ASSIGN_OR_RETURN(
        file, file_system_.Open(kMapLogFileName, FileSystem::OpenMode::kCreateOrTruncate));
    RIDGEWAY_RETURN_IF_ERROR(file_system_.SyncDirectory());
    file_ = std::move(file);
  }
  std::string records;
  for (const pb::MapDelta& delta : deltas) {
    const std::string encoded = delta.SerializeAsString();
    AppendFixed(ComputeChecksum(encoded, checksum_seed_), records);
    AppendBytes(encoded, records);
  }
  RIDGEWAY_RETURN_IF_ERROR(file_->Write(size_bytes_, records));
  RIDGEWAY_RETURN_IF_ERROR(file_->Sync());
  size_bytes_ += records.size();
  return {};
}

Status MapLog::Verify() const {
  if (size_bytes_ == 0) return {};
  RIDGEWAY_ASSIGN_OR_RETURN(bytes, ReadLog(file_system_));
  ByteReader reader(bytes);
  while (bytes.size() - reader.remaining().size() < size_bytes_) {
    if (!ReadRecord(reader, checksum_seed_)) {
      return Status(ErrorCode::kCorruption, fmt::format("{}: checksum mismatch", kMapLogFileName));
    }
  }
  return {};
}

}  // namespace ridgeway
