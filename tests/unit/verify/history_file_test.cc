#include "bench/verify/cluster/history_file.h"

#include <gmock/gmock.h>

#include <sstream>

#include "unit/verify/history_builder.h"

namespace ridgeway::verify {
namespace {

using testing::HasSubstr;

Status ReadText(const std::string& text, std::vector<History>& histories) {
  std::istringstream input(text);
  return ReadHistories(input, [&](const History& history) {
    histories.push_back(history);
    return Status();
  });
}

TEST(HistoryFileTest, RoundTripKeepsEveryField) {
  HistoryBuilder builder;
  builder.AddCreate("/r/a", 3);
  builder.Add({.kind = OperationKind::kUpdate, .path = "/r/a", .value = 4, .if_version = 7},
              ErrorCode::kVersionMismatch);
  builder.AddList("/r", {{"a", MakeFile(3)}}).client = 5;
  OperationRecord& rename = builder.AddRename("/r/a", "/r/b", ErrorCode::kOutcomeUnknown);
  rename.replace = true;
  rename.returned_at = Duration::max();
  std::ostringstream output;
  ASSERT_TRUE(WriteHistory(builder.history(), output).ok());

  std::vector<History> histories;
  ASSERT_TRUE(ReadText(output.str() + "\r\n" + output.str(), histories).ok());
  ASSERT_EQ(histories.size(), 2);
  for (const History& history : histories) {
    EXPECT_EQ(history.roots, builder.history().roots);
    EXPECT_TRUE(std::ranges::equal(history.operations, builder.history().operations, {},
                                   FormatOperation, FormatOperation));
    EXPECT_TRUE(CheckHistory(history).passed());
  }
}

TEST(HistoryFileTest, MalformedInputNamesTheLineAndCause) {
  const std::string header = "{\"format_version\":1,\"roots\":[\"/r\"]}\n";
  const std::string start = header + R"({"client":0,"invoked_ns":5,"result":"ok",)";
  const std::pair<std::string, std::string> cases[] = {
      {"", "no history"},
      {"{}", "line 1: the first line has no format_version"},
      {R"({"format_version":2})", "format_version 2"},
      {header + "{", "line 2"},
      {start + R"("op":"chmod","path":"/r/a"})", "unknown op"},
      {start + R"("op":"lookup","path":"/other/a"})", "below a root"},
      {start + R"("op":"lookup","path":"a"})", "canonical"},
      {start + R"("op":"rename","path":"/r/a"})", "'to' not found"},
      {start + R"("op":"lookup","path":"/r/a","returned_ns":4})", "less than invoked_ns"},
  };
  for (const auto& [text, expected_message] : cases) {
    std::vector<History> histories;
    EXPECT_THAT(ReadText(text, histories).message(), HasSubstr(expected_message)) << text;
  }
}

}  // namespace
}  // namespace ridgeway::verify
