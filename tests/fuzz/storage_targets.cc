#include "fuzz/targets.h"
#include "storage/log/format.h"
#include "storage/snapshot_file.h"
#include "unit/storage/log_harness.h"

namespace ridgeway::fuzz {
namespace {

using wal::RecordKind;

constexpr wal::Manifest kManifest{.salt = 1, .block_bytes = 128};
constexpr const char* kSnapshotName = "snapshot";

void WriteFile(FileSystem& file_system, const std::string& name, std::string_view contents) {
  const auto file = *file_system.Open(name, FileSystem::OpenMode::kCreateOrTruncate);
  RIDGEWAY_CHECK(file->Write(0, contents).ok());
}

void AppendBatch(uint64_t position, std::string_view records, std::string& segment) {
  std::string batch = std::string(wal::kBatchHeaderBytes, '\0').append(records);
  FinishBatch(kManifest, {wal::kFirstGeneration, segment.size()}, {position, wal::kFirstGeneration},
              batch);
  segment += batch;
}

std::string MakeRecords() {
  std::string records;
  wal::AppendCheckpoint({.boot_count = 1}, records);
  wal::AppendRecord({RecordKind::kReset, 1, 2, 1}, records);
  for (const LogIndex index : {3, 4, 5, 4, 5}) {
    wal::AppendRecord({RecordKind::kEntry, 1, index, 1, 0, "data"}, records);
  }
  wal::AppendRecord({RecordKind::kCompact, 1, 3, 1}, records);
  return records;
}

std::string MakeSegment() {
  std::string segment;
  for (const uint64_t position : {1, 2, 3}) AppendBatch(position, MakeRecords(), segment);
  return segment;
}

// Whatever recovery accepts must be readable, and must recover again to the same state.
bool RunLogSegment(std::string_view input) {
  LogHarness harness;
  RIDGEWAY_CHECK(WriteManifest(harness.disk, kManifest).ok());
  WriteFile(harness.disk, wal::GetSegmentName(wal::kFirstGeneration), input);
  if (const Status status = harness.Restart(); !status.ok()) {
    RIDGEWAY_CHECK(status.code() == ErrorCode::kCorruption);
    return false;
  }
  const auto groups = harness.recovered.groups;
  for (const auto& [id, group] : groups) {
    if (group.entries.empty()) continue;
    RIDGEWAY_CHECK(*harness.ReadEntries(id, group.base_index + 1, UINT64_MAX) == group.entries);
  }
  RIDGEWAY_CHECK(harness.Restart().ok() && harness.recovered.groups == groups);
  return true;
}

// Has valid checksums, so that mutations reach the record decoder.
bool RunLogRecords(std::string_view input) {
  std::string segment;
  AppendBatch(1, input, segment);
  return RunLogSegment(segment);
}

std::string MakeSnapshot() {
  simulation::Random random(1);
  simulation::Disk disk(random);
  const auto writer = *SnapshotWriter::Create(disk, kSnapshotName, "header");
  RIDGEWAY_CHECK(writer->AppendBlock("block").ok() && writer->Publish().ok());
  return *(*disk.Open(kSnapshotName, FileSystem::OpenMode::kExisting))->Read(0, SIZE_MAX);
}

bool RunSnapshot(std::string_view input) {
  simulation::Random random(1);
  simulation::Disk disk(random);
  WriteFile(disk, kSnapshotName, input);
  const auto reader = SnapshotReader::Open(disk, kSnapshotName);
  if (!reader.ok()) return false;
  for (std::string_view block;;) {
    const auto has_block = (*reader)->ReadBlock(block);
    if (!has_block.ok() || !*has_block) return has_block.ok();
    RIDGEWAY_CHECK(block.size() < input.size());
  }
}

}  // namespace

const Target kLogSegmentTarget{"LogSegment", MakeSegment, RunLogSegment};
const Target kLogRecordTarget{"LogRecord", MakeRecords, RunLogRecords};
const Target kSnapshotTarget{"Snapshot", MakeSnapshot, RunSnapshot};

}  // namespace ridgeway::fuzz
