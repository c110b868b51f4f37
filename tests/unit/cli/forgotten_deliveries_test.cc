#include "transfer/forgotten_deliveries.h"

#include <gtest/gtest.h>

#include "runtime/cluster_time.h"
#include "transfer/export_mark.h"

namespace ridgeway {
namespace {

TEST(ForgottenDeliveriesTest, MtimeMarksAreDistinctAndKeepTheRecordCount) {
  for (const std::string_view text : {std::string_view(), kFutureMtimeMark, kNearFutureMtimeMark}) {
    for (const uint64_t record_count : {0, 1, 2, 5, 8}) {  // 0 stands for a continued record.
      const std::string record_end =
          record_count == 0 ? std::string(kContinuedRecordEnd) : FormatFinalRecordEnd(record_count);
      const std::optional<ExportMark> mark =
          ParseExportMark(R"({"path": "/file")" + std::string(text) + record_end + "\r\n");
      ASSERT_TRUE(mark);
      EXPECT_EQ(mark->has_future_mtime, text == kFutureMtimeMark);
      EXPECT_EQ(mark->has_near_future_mtime, text == kNearFutureMtimeMark);
      EXPECT_EQ(mark->final_record_count.value_or(0), record_count);
    }
  }
}

TEST(ForgottenDeliveriesTest, OnlyANearFutureMtimeNeedsTheClockSkewAsMargin) {
  constexpr int64_t kReleaseTimeNs = 1'000'000'000'000;
  ImportOptions options;
  options.has_export_lines = true;
  options.forgotten_release_time_ns = kReleaseTimeNs;
  options.input_time_ns = 2 * kReleaseTimeNs;
  EntryRecord record;
  record.locations.push_back({.server = 7, .object = 1});
  record.mtime_ns = kReleaseTimeNs + 1;
  EXPECT_FALSE(MayHaveForgottenLocation(record, options));
  record.had_near_future_mtime = true;
  record.mtime_ns = kReleaseTimeNs + kMaxClockSkew / 1ns;
  EXPECT_TRUE(MayHaveForgottenLocation(record, options));
  ++*record.mtime_ns;
  EXPECT_FALSE(MayHaveForgottenLocation(record, options));
}

}  // namespace
}  // namespace ridgeway
