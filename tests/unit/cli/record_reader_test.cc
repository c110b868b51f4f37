#include "transfer/record_reader.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <array>
#include <mutex>
#include <random>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/path.h"
#include "transfer/entry_json.h"

namespace ridgeway {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

struct ParsedInput {
  std::vector<EntryRecord> records;
  std::vector<std::string> errors;
  std::vector<std::string> warnings;
};

ParsedInput ParseInput(std::string_view text, ParseOptions options = {}) {
  const Descriptor file(memfd_create("input", 0));
  RIDGEWAY_CHECK(pwrite(file.get(), text.data(), text.size(), 0) == std::ssize(text));
  ParsedInput input;
  std::mutex mutex;
  options.on_warning = [&](std::string_view message) {
    const std::lock_guard lock(mutex);
    input.warnings.emplace_back(message);
  };
  RecordReader reader(file.get(), std::move(options));
  while (true) {
    const Result<std::optional<EntryRecord>> result = reader.ReadRecord();
    if (!result.ok()) {
      input.errors.push_back(result.status().message());
      continue;
    }
    const std::optional<EntryRecord>& record = *result;
    if (!record) return input;
    input.records.push_back(*record);
  }
}

std::vector<EntryRecord> ParseValidInput(std::string_view text) {
  ParsedInput input = ParseInput(text);
  EXPECT_THAT(input.errors, IsEmpty());
  for (EntryRecord& record : input.records) record.line_number = 0;
  return input.records;
}

TEST(RecordReaderTest, ReadsEverySpellingOfOneFile) {
  const EntryRecord expected{.path = "/a/b", .size = 12, .locations = {{17, 991}, {3, 8}}};
  for (const char* text : {
           R"({"path":"/a/b","size":12,"locations":[{"server":17,"object":991},[3,8]]})",
           "\xEF\xBB\xBF\r\n {\"path\":\"/a/b\",\"size\":12,\"locations\":\"17:991 3:8\"} \r\n\r\n",
           R"({"Locations": ["17:991", "3:8"], "SIZE": "12", "path": "\/a//b", "id": 7})",
           R"({"path":"/a/b","size":12.0,"mtime_ns":null,"type":"File","locations":"17:991 3:8"})",
           "path,size,locations\n/a/b,12,17:991 3:8\n",
           "\xEF\xBB\xBFSize;Path;Locations\r\n;;\r\n12;/a/b;\"17:991;3:8\"\r\n\r\n",
           "sep=;\nFiles of May;;\n\npath;size;locations;\n/a/b;12;17:991,3:8;",
           "path\ttype\tsize\tlocations\r/a/b\t\t12\t17:991|3:8\r",
           "path , size , locations\n/a/b , 12 , 17:991 3:8\npath , size , locations\n",
           "\"path\"|\"size\"|\"locations\"\n\"/a/b\"|\"12\"|\"[[17, 991], [3, 8]]\"\n",
           ",path,size,locations,\n0,/a/b,12,17:991 3:8\n",
           "path,size,locations,server,object\n/a/b,1.2000e+01,17:991,3E+00,8\n",
       }) {
    EXPECT_THAT(ParseValidInput(text), ElementsAre(expected)) << text;
  }
}

TEST(RecordReaderTest, ReadsDirectoriesAndTimes) {
  const EntryRecord expected{.path = "/a", .type = EntryType::kDirectory, .mtime_ns = -5};
  for (const char* text : {R"({"path": "/a", "type": "directory", "mtime_ns": -5})",
                           "path,type,size,Mtime (ns)\n/a,d,4096,-5\n", "path,mtime_ns\n/a/,-5\n",
                           "path,mtime_ns,size,locations\n/a/.,-5\n"}) {
    EXPECT_THAT(ParseValidInput(text), ElementsAre(expected)) << text;
  }
}

TEST(RecordReaderTest, EmptyInputHasNoRecords) {
  for (const char* text : {"", "\n \n", "path,size", "\xEF\xBB\xBF"}) {
    EXPECT_THAT(ParseValidInput(text), IsEmpty());
  }
}

TEST(RecordReaderTest, WarnsOfFieldsThatHoldNoAttribute) {
  for (const auto& [text, warning] : std::vector<std::pair<std::string, std::string>>{
           {R"({"owner": {"names": ["x"]}, "path": "/a"})", "\"owner\""},
           {R"({"location": null, "path": "/a", "tags": ["v2"]})", "\"tags\""},
           {"path,owner,id\n/a,user7,2\n", "\"owner\""},
           {"path,size,locations,owner\n/a,,,1000\n", "\"owner\""},
           {"path,size,size_text\n/a,1024,1 KiB\n", "\"size_text\""},
           {"path,type,size\n/a,d,4096\n", "size of a directory"}}) {
    const ParsedInput input = ParseInput(text);
    EXPECT_EQ(input.records.size(), 1) << text;
    EXPECT_THAT(input.warnings, ElementsAre(HasSubstr(warning))) << text;
  }
}

TEST(RecordReaderTest, RefusesAnAttributeUnderAnotherNameUnlessItIsIgnored) {
  for (const auto& [name, value, field] :
       std::vector<std::array<std::string, 3>>{{"location", "17:991", "locations"},
                                               {"lcoations", "17:991 3:8", "locations"},
                                               {"Server ID", "17", "locations"},
                                               {"szie", "12", "size"},
                                               {"Size (MB)", "1.5", "size"},
                                               {"mtime_ms", "5", "mtime_ns"},
                                               {"LastModified", "2024-05-01", "mtime_ns"},
                                               {"kind", "dir", "type"}}) {
    for (const std::string& text : {fmt::format("path,{}\n/a,\"{}\"\n", name, value),
                                    fmt::format(R"({{"{}": "{}", "path": "/a"}})", name, value)}) {
      EXPECT_THAT(ParseInput(text).errors, ElementsAre(HasSubstr("may mean \"" + field))) << text;
      const ParsedInput input = ParseInput(text, {.ignored_fields = {name}});
      EXPECT_EQ(input.records.size(), 1) << text;
      EXPECT_THAT(input.warnings, IsEmpty());
    }
  }
}

TEST(RecordReaderTest, RefusesARecordThatWouldLoseAValue) {
  for (const char* text :
       {R"({"path": "/a", "size": 1, "locs": [{"server": 1, "object": 2}]})",
        R"({"path": "/a", "size": 1, "locations": [], "mtme_ns": 1700000000})",
        "path,size,srv,obj\n/a,1,2,3\n", "path,server,object,server2,object2\n/a,1,2,3,4\n",
        "path,locations,\n/a,1:2,3:4\n"}) {
    const ParsedInput input = ParseInput(text);
    EXPECT_EQ(input.errors.size(), 1) << text;
    EXPECT_THAT(input.records, IsEmpty()) << text;
  }
}

TEST(RecordReaderTest, RefusesALastRecordThatIsTruncatedAtAnyByte) {
  for (const auto& [header, line] : std::vector<std::pair<std::string, std::string>>{
           {"path,size,locations\n", "/data/file,2097152,17:991 18:992"},
           {"size;path\n", "2097152;/data/file"},
           {"path,mtime_ns,size\n", "/data/,1700000000,0"},
           {"locations,path\n", "\"[[17, 991]]\",\"/a\"\"b\nc\""},
           {"", R"({"path": "/a", "x": {"y": {}}, "locations": [{"server": 1, "object": 2}]})"}}) {
    std::string text = header;
    size_t record_count = 0;
    for (; text.size() < 4096; ++record_count) text += line + "\n";
    for (size_t length = 1; length < line.size(); ++length) {
      const ParsedInput input = ParseInput(text + line.substr(0, length));
      EXPECT_EQ(input.records.size(), record_count) << line.substr(0, length);
      EXPECT_EQ(input.errors.size(), 1) << line.substr(0, length);
    }
  }
}

TEST(RecordReaderTest, IgnoresAnExtraColumnWhateverItsValues) {
  for (const char* name :
       {"index", "Unnamed: 0", "owner", "crc32", "rack", "ctime_ns", "atime", "mime", "site",
        "replication", "block_size", "server_side_encryption", "group"}) {
    for (const char* value : {"0", "1700000000", "D", "12:30", "[1]"}) {
      const std::string text = fmt::format("{},path\n{},/a\n", name, value);
      EXPECT_THAT(ParseValidInput(text), ElementsAre(EntryRecord{.path = "/a"})) << text;
    }
  }
}

TEST(RecordReaderTest, RefusesAnAmbiguousColumnBeforeTheFirstRow) {
  const ParsedInput input = ParseInput("path,bytes\n/a,\n/b,1\n/c,2\n");
  EXPECT_THAT(input.errors, ElementsAre(StartsWith("line 1: the unknown field")));
  EXPECT_THAT(input.records, IsEmpty());
}

TEST(RecordReaderTest, AcceptsARowWhoseAttributesAreComplete) {
  for (const char* text :
       {"path,size\n/a,\"20000000\"", "path,size,type\n/a,20000000,file",
        "path,size,note\n/a,20000000,x", "path,size,note\n/a,20000000\n",
        "path,size,locations\n/a,20000000,[]", "path,size\n/a,20000000,\n",
        ",,path,size\ntrain,0,/a,20000000\n", R"({"path": "/a", "size": 2.0E7})",
        R"({"path": "/a", "size": 2e+7})", R"({"path": "/a", "size": 20000000.000})"}) {
    EXPECT_THAT(ParseValidInput(text), ElementsAre(EntryRecord{.path = "/a", .size = 20'000'000}))
        << text;
  }
}

TEST(RecordReaderTest, ReadsMtimeInSecondsOrRfc3339) {
  const EntryRecord expected{.path = "/a", .mtime_ns = 1'700'000'000'250'000'000};
  for (const char* text :
       {"path,mtime\n/a,1700000000.2500000000\n", "path,mtime\n/a,2023-11-14T22:13:20.25Z",
        "path,MTime\n/a,2023-11-15 03:43:20.25+05:30",
        "path,mtime,mtime_ns\n/a,Nov 14,1700000000250000000\n",
        R"({"path": "/a", "mtime": 1.70000000025E9})"}) {
    EXPECT_THAT(ParseValidInput(text), ElementsAre(expected)) << text;
  }
  for (const char* value : {"1700000000250", "2023-11-14 22:13:20", "01/02/2024", "1.7E+09",
                            "2023-11-14", "infinite-future"}) {
    const std::string text = fmt::format("path,mtime\n/a,{}\n", value);
    EXPECT_THAT(ParseInput(text).errors, ElementsAre(HasSubstr("RFC 3339"))) << text;
    EXPECT_THAT(ParseInput(text, {.ignored_fields = {"mtime"}}).errors, IsEmpty()) << text;
  }
}

TEST(RecordReaderTest, NeverTrimsANameSilently) {
  for (const char* text :
       {"size,path\n1,/Icon\r\n", "size,path\r\n1,/Icon\r\r\n", "size,path\n1,/a\t\n",
        "size,path\n1,/a,\n", "source,path\n/a,/a \n", "path,note\n/a ,\"x\ny\"\n"}) {
    const ParsedInput input = ParseInput(text);
    EXPECT_EQ(input.errors.size(), 1) << text;
    EXPECT_THAT(input.records, IsEmpty()) << text;
  }
  EXPECT_THAT(ParseInput("path ,size\n/a ,1\n").warnings, ElementsAre(HasSubstr("spaces")));
  EXPECT_THAT(ParseValidInput("note,path\n/a b,/a\nx,\"/Icon\r\"\r\n"),
              ElementsAre(EntryRecord{.path = "/a"}, EntryRecord{.path = "/Icon\r"}));
}

TEST(RecordReaderTest, AcceptsAnUnterminatedRowOnlyOnRequest) {
  const std::string text = "path,size\n/a,1";
  EXPECT_THAT(ParseInput(text).errors, ElementsAre(HasSubstr("--allow-unterminated-row")));
  EXPECT_EQ(ParseInput(text, {.allow_unterminated_row = true}).records.size(), 1);
}

TEST(RecordReaderTest, CountsTheLinesInsideQuotedFields) {
  const ParsedInput input = ParseInput("path,size\r\n\"/a\r\n\"\"b, \",1\r\n\r\n/c,x\r\n/d,2\r\n");
  EXPECT_THAT(input.records,
              ElementsAre(EntryRecord{.line_number = 2, .path = "/a\r\n\"b, ", .size = 1},
                          EntryRecord{.line_number = 6, .path = "/d", .size = 2}));
  EXPECT_THAT(input.errors, ElementsAre(StartsWith("line 5: size \"x\"")));
}

using BadLine = std::pair<std::string, std::string>;  // The line, and part of its error message.

void ExpectBadSecondLines(const std::string& first_line, const std::vector<BadLine>& bad_lines,
                          const std::string& last_line) {
  for (const auto& [line, cause] : bad_lines) {
    const ParsedInput input = ParseInput(fmt::format("{}\n{}\n{}", first_line, line, last_line));
    EXPECT_THAT(input.errors, ElementsAre(AllOf(StartsWith("line 2: "), HasSubstr(cause)))) << line;
    ASSERT_FALSE(input.records.empty());
    EXPECT_EQ(input.records.back().line_number, 3);
  }
}

TEST(RecordReaderTest, NamesTheCauseOfABadJsonLineAndContinues) {
  ExpectBadSecondLines(R"({"path": "/first"})",
                       {{R"({"path": "/a")", "JSON"},
                        {R"({"path": "/a"} {"path": "/b"})", "one object on each line"},
                        {R"(["/a"])", "JSON object"},
                        {R"({"size": 1})", "path is missing"},
                        {R"({"path": "a"})", "not absolute"},
                        {R"({"path": "/a/../b"})", "\"..\""},
                        {R"({"path": "/a\u0000"})", "NUL"},
                        {"{\"path\": \"/\xe9\"}", "UTF-8"},
                        {R"({"path": "/a", "path": "/b"})", "twice"},
                        {R"({"path": "/a", "locations": [], "locations": [[1, 2]]})", "twice"},
                        {R"({"locations": [{"server": 1, "server": 2, "object": 3}]})", "twice"},
                        {R"({"locations": [{"server": 1, "objet": 2}]})", "unknown key"},
                        {R"({"path": "/a", "locations": [null]})", "null"},
                        {R"({"path": "/a/", "type": "file"})", "trailing slash"},
                        {R"({"path": "/a", "size": -1})", "size \"-1\""},
                        {R"({"path": "/a", "size": 1.5})", "size \"1.5\""},
                        {R"({"path": "/a", "size": 18446744073709551616})", "size"},
                        {R"({"path": "/a", "size": true})", "size"},
                        {R"({"path": "/a", "type": "link"})", "type \"link\""},
                        {R"({"path": "/a", "locations": [{"server": 1}]})", "object"},
                        {R"({"path": "/a", "locations": [[4294967296, 1]]})", "server"},
                        {R"({"path": "/a", "type": "d", "locations": [[1, 1]]})", "directory"},
                        {R"({"path": "/)" + std::string(256, 'x') + "\"}", "limit is 255"}},
                       R"({"path": "/last"})");
}

TEST(RecordReaderTest, NamesTheCauseOfABadCsvRowAndContinues) {
  std::string locations;
  for (size_t index = 0; index <= kMaxLocationCount; ++index) locations += "1:2 ";
  ExpectBadSecondLines("path,size,locations",
                       {{"/a,1.000", "size \"1.000\""},
                        {"/a,\"1,000\"", "size \"1,000\""},
                        {"/a,1.2E+15", "all its digits"},
                        {"/a,1E+15,", "all its digits"},
                        {"/a,1,17", "SERVER:OBJECT"},
                        {"/a,1,[17", "JSON array"},
                        {"/a,1,1:2,3:4", "4 fields"},
                        {"/a,1,,2", "4 fields"},
                        {"/a,1", "2 fields"},
                        {"/a,9007199254740992.0,", "exact"},
                        {"/a,1.700000000123456768e+18,", "exact"},
                        {"/a/,1,", "trailing slash"},
                        {"/a/.,,1:2", "trailing slash"},
                        {"/a\"b,1", "quote"},
                        {"/a ,1", "space"},
                        {"/caf\xe9,1", "UTF-8"},
                        {",1", "path is missing"},
                        {"/a,1," + locations, "limit is 1024"}},
                       "/last,,\n");
}

TEST(RecordReaderTest, StopsAtInputThatCannotBeSplit) {
  for (const auto& [text, cause] : std::vector<BadLine>{
           {"/a,1\n/b,2\n", "line 1: expected a JSON object on each line, or a CSV header"},
           {"\nname,size\na,1\n", "line 2: expected"},
           {"[{\"path\": \"/a\"}]\n", "line 1: the input is a JSON array"},
           {"path,size,Size\n/a,1,\n/b,,2\n", "line 1: size is given twice"},
           {"path,size,mtime_ns\npath,mtime_ns,size\n/a,1,2\n", "line 2: the header differs"},
           {"path\n\"/a\n/b\n", "line 2: a quote is never closed"},
           {std::string("\xff\xfep\0a\0", 6), "UTF-16"},
           {"path\n/" + std::string(3 * LineReader::kMaxLineBytes, 'x'), "line 2: the line is"}}) {
    const ParsedInput input = ParseInput(text);
    EXPECT_THAT(input.errors, ElementsAre(HasSubstr(cause)));
    EXPECT_THAT(input.records, IsEmpty());
  }
}

TEST(RecordReaderTest, ReadsBackWrittenRecordsAcrossBufferBoundaries) {
  std::mt19937_64 random(1);
  std::vector<EntryRecord> records(30'000);
  std::string text;
  for (EntryRecord& record : records) {
    record = {.path = "/x", .size = random(), .mtime_ns = static_cast<int64_t>(random())};
    for (size_t count = random() % 20; count > 0; --count) {
      const char byte = static_cast<char>(random());
      if (byte != '/' && byte != '\0') record.path += byte;
    }
    record.locations.assign(random() % 4, {static_cast<uint32_t>(random()), random()});
    AppendRecordJson(record, text);
    text += "\r\n";
    record.line_number = &record - records.data() + 1;
  }
  ASSERT_GT(text.size(), 4 * LineReader::kMaxLineBytes);
  EXPECT_TRUE(ParseInput(text).records == records);
}

TEST(RecordReaderTest, KeepsMultiLineRowsWholeAcrossBlocks) {
  constexpr size_t kRowCount = 200'000;
  std::string text = "path\n";
  for (size_t index = 0; index < kRowCount; ++index) text += "\"/a\n/b\n\"\"/c\"\"\n/d\"\n";
  const std::vector<EntryRecord> records = ParseValidInput(text);
  EXPECT_EQ(records.size(), kRowCount);
  EXPECT_EQ(std::ranges::count(records, "/a\n/b\n\"/c\"\n/d", &EntryRecord::path), kRowCount);
}

TEST(RecordReaderTest, MutatedInputGivesOnlyValidRecords) {
  std::mt19937 random(1);
  constexpr std::string_view kCharacters = "{}[]\",:\\ \n\r/1eu";
  for (int iteration = 0; iteration < 1000; ++iteration) {
    std::string text = iteration % 2 == 0 ? "" : "path,size,locations\n";
    for (int line_index = 0; line_index < 20; ++line_index) {
      text += iteration % 2 == 0
                  ? R"({"path":"/a\u00e9","x":[{}],"locations":[{"server":1,"object":2},[3,4]]})"
                  : R"("/a",1,"[[1,2],{""server"":3,""object"":4}]")";
      text[text.size() - 1 - random() % 40] = kCharacters[random() % kCharacters.size()];
      text += '\n';
    }
    for (const EntryRecord& record : ParseInput(text).records) {
      ASSERT_TRUE(IsCanonicalPath(record.path)) << text;
    }
  }
}

}  // namespace
}  // namespace ridgeway
