#include "base/stage_trace.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

namespace ridgeway {
namespace {

using testing::ElementsAre;

std::vector<std::string> FormatRows(const StageTrace& trace, Duration unix_offset = 0s) {
  std::vector<std::string> rows =
      absl::StrSplit(trace.FormatCsv(unix_offset), '\n', absl::SkipEmpty());
  rows.erase(rows.begin());
  return rows;
}

TEST(StageTraceTest, SummarizesEachSecondAndNamesTheSourceOfTheMaximum) {
  StageTrace trace;
  trace.Record(Stage::kTask, 100us, TimePoint(5100ms), {1, "lookup"});
  trace.Record(Stage::kTask, 800us, TimePoint(5200ms), {2, "apply"});
  trace.Record(Stage::kTask, 300us, TimePoint(5999ms), {3, "scan"});
  trace.Record(Stage::kLogSync, 1ms, TimePoint(9s), {});
  EXPECT_THAT(FormatRows(trace, 1000s),
              ElementsAre("1005.000,task,3,1,400.0,800,1005.200,2,\"apply\"",
                          "1009.000,log_sync,1,0,1000.0,1000,1009.000,0,\"\""));
}

TEST(StageTraceTest, KeepsOnlyTheNewestSeconds) {
  StageTrace trace;
  for (size_t index = 0; index < StageTrace::kMaxSecondCount + 7; ++index) {
    trace.Record(Stage::kTask, 1us, TimePoint(index * 1s), {});
  }
  const std::vector<std::string> rows = FormatRows(trace);
  ASSERT_EQ(rows.size(), StageTrace::kMaxSecondCount);
  EXPECT_THAT(rows.front(), testing::StartsWith("7.000,"));
}

TEST(StageTraceTest, RecordsOnlyTheAttachedThread) {
  StageTrace trace;
  std::thread([&] {
    trace.AttachToThread();
    RecordStage(Stage::kLogSync, 1ms, TimePoint(1s));
  }).join();
  RecordStage(Stage::kTask, 1ms, TimePoint(1s));
  EXPECT_THAT(FormatRows(trace), ElementsAre(testing::StartsWith("1.000,log_sync,1,")));
}

}  // namespace
}  // namespace ridgeway
