#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <iterator>

#include "admin/errors.h"
#include "backup/backup_format.h"
#include "backup/backup_reader.h"
#include "backup/backup_writer.h"

namespace ridgeway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class BackupFileTest : public testing::Test {
 protected:
  BackupFileTest() { EXPECT_NE(mkdtemp(directory_.data()), nullptr); }
  ~BackupFileTest() override { std::filesystem::remove_all(directory_); }

  std::string GetPath() const { return directory_ + "/backup"; }

  std::string WriteBackup(std::string_view file_name = "file\xff") const {
    const auto writer = *BackupWriter::Create(GetPath());
    EXPECT_TRUE(writer->AddMetadata(metadata_).ok());
    EXPECT_TRUE(writer->AddEntry("/", "a", {.type = EntryType::kDirectory, .mtime_ns = -1}).ok());
    EXPECT_TRUE(
        writer->AddEntry("/a", file_name, {.size = 5, .mtime_ns = 6, .locations = {{7, 8}}}).ok());
    EXPECT_TRUE(writer->Publish().ok());
    std::ifstream file(GetPath());
    return {std::istreambuf_iterator<char>(file), {}};
  }

  Result<std::vector<EntryRecord>> ReadBackup(const std::string& bytes) const {
    std::ofstream(GetPath()) << bytes;
    RIDGEWAY_ASSIGN_OR_RETURN(reader, BackupReader::Open(GetPath()));
    std::vector<EntryRecord> records;
    while (true) {
      RIDGEWAY_ASSIGN_OR_RETURN(record, reader->ReadRecord());
      if (!record) return records;
      records.push_back(*record);
    }
  }

  pb::BackupMetadata metadata_;
  std::string directory_ = testing::TempDir() + "ridgeway-backup-XXXXXX";
};

TEST_F(BackupFileTest, ReadsWhatWasWritten) {
  EXPECT_THAT(*ReadBackup(WriteBackup()),
              ElementsAre(EntryRecord{1, "/a", EntryType::kDirectory, 0, -1, {}},
                          EntryRecord{2, "/a/file\xff", EntryType::kFile, 5, 6, {{7, 8}}}));
}

TEST_F(BackupFileTest, ReadsMetadata) {
  metadata_.mutable_security()->add_revoked_serials(42);
  WriteBackup();
  const auto reader = *BackupReader::Open(GetPath());
  EXPECT_THAT(reader->metadata().value_or(pb::BackupMetadata()).security().revoked_serials(),
              ElementsAre(42));
}

TEST_F(BackupFileTest, ReopensItsFileAfterAnotherBackupHasTakenThePath) {
  WriteBackup("old");
  const auto first_reader = *BackupReader::Open(GetPath());
  WriteBackup("new");
  const auto reader = *first_reader->Reopen();
  ASSERT_TRUE(reader->ReadRecord().ok());
  EXPECT_EQ(reader->ReadRecord()->value_or(EntryRecord()).path, "/a/old");
}

TEST_F(BackupFileTest, RefusesAFileThatIsOverwrittenInPlace) {
  const std::string new_bytes = WriteBackup("a longer name");
  WriteBackup("old");
  const auto reader = *BackupReader::Open(GetPath());
  std::ofstream(GetPath()) << new_bytes;
  EXPECT_THAT(reader->Reopen().status().message(), HasSubstr("modified"));
}

TEST_F(BackupFileTest, RefusesMaxIdThatWouldWrapAround) {
  metadata_.mutable_ids()->set_max_id(UINT64_MAX);
  EXPECT_EQ(ReadBackup(WriteBackup()).code(), ErrorCode::kCorruption);
}

TEST_F(BackupFileTest, DetectsEveryTruncationAndTrailingData) {
  const std::string bytes = WriteBackup();
  for (size_t size = kBackupMagic.size(); size < bytes.size(); ++size) {
    EXPECT_THAT(ReadBackup(bytes.substr(0, size)).status().message(), HasSubstr("truncated"))
        << size;
  }
  EXPECT_EQ(ReadBackup(bytes + "x").code(), ErrorCode::kCorruption);
}

// A few bits of the zstd frame's header, such as those of its window size, change no record.
TEST_F(BackupFileTest, NoFlippedBitChangesARecordUndetected) {
  const std::string bytes = WriteBackup();
  const std::vector<EntryRecord> expected_records = *ReadBackup(bytes);
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    const auto records = ReadBackup(damaged);
    EXPECT_TRUE(!records.ok() || *records == expected_records) << bit;
  }
}

TEST_F(BackupFileTest, RefusesInvalidNames) {
  for (const char* name : {"", "..", "b/c"}) {
    EXPECT_THAT(ReadBackup(WriteBackup(name)).status().message(), HasSubstr("a name is invalid"));
  }
}

TEST_F(BackupFileTest, RefusesOtherFormats) {
  std::string bytes = WriteBackup();
  bytes[kBackupMagic.size()] = kBackupFormatVersionWithParts + 1;
  EXPECT_EQ(ReadBackup(bytes).code(), ErrorCode::kVersionMismatch);
  EXPECT_THAT(ReadBackup(R"({"path": "/a"})").status().message(), HasSubstr("is not a backup"));
}

TEST_F(BackupFileTest, AnAbandonedWriterLeavesNoFile) {
  ASSERT_TRUE(BackupWriter::Create(GetPath()).ok());
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
  EXPECT_EQ(BackupWriter::Create(directory_).code(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace ridgeway
