#include "bench/model/checks.h"

#include <gtest/gtest.h>

#include "base/path.h"
#include "bench/workloads/write_ledger.h"

namespace ridgeway::bench {
namespace {

Entry MakeFile(uint64_t attribute_key) {
  const CreateOptions options = MakeCreateOptions(attribute_key);
  return {.id = 5, .size = options.size, .locations = options.locations};
}

Entry MakeDirectory(uint64_t attribute_key) {
  return {.type = EntryType::kDirectory,
          .mtime_ns = MakeMkdirOptions(attribute_key).mtime_ns.value_or(0)};
}

TEST(CheckEntryTest, DetectsEachWrongAttribute) {
  const ExpectedEntry expected{EntryType::kFile, 42, 5};
  EXPECT_FALSE(CheckEntry(MakeFile(42), expected));
  const std::vector<void (*)(Entry&)> corruptions = {
      [](Entry& entry) { ++entry.id; },
      [](Entry& entry) { ++entry.size; },
      [](Entry& entry) { entry.type = EntryType::kDirectory; },
      [](Entry& entry) { entry.locations.pop_back(); },
      [](Entry& entry) { entry.locations[2].object ^= 1; },
      [](Entry& entry) { std::swap(entry.locations[0], entry.locations[1]); },
      [](Entry& entry) { entry = MakeFile(43); }};
  for (const auto corrupt : corruptions) {
    Entry entry = MakeFile(42);
    corrupt(entry);
    EXPECT_TRUE(CheckEntry(entry, expected));
  }
  EXPECT_FALSE(CheckEntry(MakeDirectory(1), ExpectedEntry{EntryType::kDirectory, 1}));
  EXPECT_TRUE(CheckEntry(MakeDirectory(2), ExpectedEntry{EntryType::kDirectory, 1}));
}

TEST(CheckEntryTest, DetectsWrongExistence) {
  EXPECT_FALSE(CheckEntry(Status(ErrorCode::kNotFound), std::nullopt));
  EXPECT_TRUE(CheckEntry(Status(ErrorCode::kNotFound), ExpectedEntry{}));
  EXPECT_TRUE(CheckEntry(Status(ErrorCode::kNotDirectory), std::nullopt));
  EXPECT_TRUE(CheckEntry(MakeFile(1), std::nullopt));
}

TEST(CheckRenameAtomicityTest, AllowsALateRenameButNotBothOrNeither) {
  EXPECT_FALSE(CheckRenameAtomicity(false, true, false));
  EXPECT_FALSE(CheckRenameAtomicity(false, true, true));
  EXPECT_FALSE(CheckRenameAtomicity(false, false, true));
  EXPECT_FALSE(CheckRenameAtomicity(true, false, true));
  EXPECT_TRUE(CheckRenameAtomicity(true, true, true));
  EXPECT_TRUE(CheckRenameAtomicity(false, false, false));
}

TEST(CheckNameSummaryTest, DetectsLostExtraAndMisnamedFiles) {
  const auto summarize = [](std::initializer_list<const char*> names) {
    NameSummary summary;
    for (const char* name : names) summary.AddName(name);
    return summary;
  };
  NameSummary written = summarize({"a", "b"});
  EXPECT_FALSE(CheckNameSummary(summarize({"b", "a"}), written));
  EXPECT_TRUE(CheckNameSummary(summarize({"a"}), written));
  EXPECT_TRUE(CheckNameSummary(summarize({"a", "b.tmp"}), written));
  EXPECT_TRUE(CheckNameSummary(summarize({"a", "b", "c"}), written));
  written.in_doubt_count = 1;
  EXPECT_FALSE(CheckNameSummary(summarize({"a", "b", "c"}), written));
  EXPECT_TRUE(CheckNameSummary(summarize({"a", "c"}), written));
}

class ListingCheckTest : public testing::Test {
 protected:
  ListingCheckTest() {
    std::string path;
    for (uint32_t ordinal = 0; ordinal < model_.directories()[0].file_count; ++ordinal) {
      model_.FormatFilePath({0, ordinal}, path);
      page_.push_back({std::string(GetBaseName(path)), MakeFile(model_.GetAttributeKey(path))});
    }
    for (size_t index = 1; index < model_.directories().size(); ++index) {
      path = model_.GetDirectoryPath(index);
      if (GetParentPath(path) != model_.GetDirectoryPath(0)) continue;
      page_.push_back(
          {std::string(GetBaseName(path)), MakeDirectory(model_.GetAttributeKey(path))});
    }
  }

  Violation CheckPage(uint64_t limit) {
    ListingCheck check(model_, 0, limit);
    check.AddPage(page_);
    return check.Finish();
  }

  NamespaceModel model_{1, 100'000};
  EntryPage page_;
};

TEST_F(ListingCheckTest, AcceptsTheEntriesOfAnyWriter) {
  EXPECT_FALSE(CheckPage(0));
  page_.push_back({"", MakeFile(99)});
  AppendWriterName(99, 3, page_.back().name);
  EXPECT_FALSE(CheckPage(0));
  page_.back().entry = MakeFile(98);
  EXPECT_TRUE(CheckPage(0));
}

TEST_F(ListingCheckTest, AcceptsAMissingEntryOnlyAtTheLimit) {
  ASSERT_GT(page_.size(), 2);
  page_.pop_back();
  EXPECT_TRUE(CheckPage(0));
  EXPECT_TRUE(CheckPage(page_.size() + 1));
  EXPECT_FALSE(CheckPage(page_.size()));
  EXPECT_TRUE(CheckPage(page_.size() - 1));
}

TEST_F(ListingCheckTest, DetectsADuplicate) {
  page_.back() = page_.front();
  EXPECT_TRUE(CheckPage(0));
}

TEST_F(ListingCheckTest, DetectsAForeignName) {
  page_.front().name += 'x';
  EXPECT_TRUE(CheckPage(0));
}

TEST(WriteLedgerTest, RefusedWritesChangeNothing) {
  WriteLedger ledger;
  ledger.RecordCreation({.token = 1}, ErrorCode::kUnavailable);
  ledger.RecordRename({{.token = 2}, {.token = 2, .revision = 1}}, ErrorCode::kUnavailable);
  ASSERT_EQ(ledger.present_files().size(), 1);
  EXPECT_EQ(ledger.present_files()[0].token, 2);
  EXPECT_EQ(ledger.present_files()[0].revision, 0);
  EXPECT_EQ(ledger.absent_entries().size(), 2);
}

TEST(WriteLedgerTest, AcknowledgedRenameExpectsOnlyTheDestination) {
  WriteLedger ledger;
  ledger.RecordRename({{.revision = 0}, {.revision = 1}}, ErrorCode::kOk);
  EXPECT_EQ(ledger.present_files().at(0).revision, 1);
  EXPECT_EQ(ledger.absent_entries().at(0).revision, 0);
}

TEST(WriteLedgerTest, NamesInDoubtAreNeitherExpectedNorReused) {
  WriteLedger ledger;
  ledger.RecordCreation({}, ErrorCode::kOutcomeUnknown);
  ledger.RecordRemoval({}, ErrorCode::kOutcomeUnknown);
  ledger.RecordRename({}, ErrorCode::kOutcomeUnknown);
  Random random(1);
  EXPECT_FALSE(ledger.TakePresentEntry(EntryType::kFile, random));
  EXPECT_TRUE(ledger.absent_entries().empty());
  EXPECT_EQ(ledger.entries_in_doubt().size(), 2);
  EXPECT_EQ(ledger.renames_in_doubt().size(), 1);
}

}  // namespace
}  // namespace ridgeway::bench
