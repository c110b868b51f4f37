#include "shard/cut/cut_scanner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/path.h"
#include "client/scans/scan_frontier.h"
#include "protocol/scan_selector.h"
#include "shard/state/shard_state.h"

namespace ridgeway {
namespace {

// Three levels of four directories, each with four files. A file has one byte and its own object.
class CutScannerTest : public testing::TestWithParam<uint32_t> {
 protected:
  CutScannerTest() {
    CreateChildren("/", /*depth=*/3);
    request_.mutable_filter()->set_max_visited_count(GetParam());
  }

  void CreateChildren(const std::string& directory, int depth) {
    for (uint32_t index = 0; index < 4; ++index) {
      const std::string file = JoinPath(directory, fmt::format("f{}", index));
      Request create{.operation = Operation::kCreate, .path = file};
      create.size = 1;
      create.locations.push_back({index, objects_[file] = objects_.size()});
      ASSERT_EQ(state_.executor.Execute(create, {}).result.error, ErrorCode::kOk);
      if (depth == 0) continue;
      const std::string child = JoinPath(directory, fmt::format("d{}", index));
      ASSERT_EQ(
          state_.executor.Execute({.operation = Operation::kMkdir, .path = child}, {}).result.error,
          ErrorCode::kOk);
      CreateChildren(child, depth - 1);
    }
  }

  Result<CutScanner> CreateScanner(const ScanRange& range) {
    request_.clear_walk();
    AppendRequest({.operation = Operation::kWalk,
                   .path = range.path,
                   .cursor = {range.directory_id, range.hash, range.name, range.last_hash}},
                  *request_.mutable_walk());
    return CutScanner::Create(request_);
  }

  // Starts at the root, and returns the selected paths.
  std::multiset<std::string> ScanSubtree(const std::string& subtree_path) {
    request_.set_subtree_path(subtree_path);
    std::multiset<std::string> paths;
    const TreeImage image(state_.name_space, state_.name_space.ListSavedPartitions());
    ScanFrontier frontier;
    for (frontier.PushRange({.path = "/"}); !frontier.IsEmpty();) {
      const ScanRange range = frontier.PopRange(/*parallelism=*/4);
      const pb::CutReply reply = *CreateScanner(range)->ScanPage(image);
      const std::string items = reply.page() + reply.continuations();
      std::string directory = range.path;
      PageItem item;
      for (ByteReader reader(items); !reader.empty() && DecodePageItem(reader, item);) {
        if (item.kind == PageItem::Kind::kEntry) paths.insert(JoinPath(directory, item.text));
        if (item.kind == PageItem::Kind::kDirectory) directory = JoinPath(range.path, item.text);
        if (item.kind == PageItem::Kind::kTotals) file_counts_[directory] += item.totals.file_count;
        if (item.kind == PageItem::Kind::kContinuation)
          frontier.PushRange(GetContinuationRange(range, item));
      }
    }
    return paths;
  }

  uint64_t SumFileCounts(std::string_view root) const {
    uint64_t sum = 0;
    for (const auto& [path, count] : file_counts_) sum += HasPathPrefix(path, root) ? count : 0;
    return sum;
  }

  pb::ScanFilter& filter() { return *request_.mutable_filter(); }

  ShardState state_{kFirstShard, 7};
  pb::CutRequest request_;
  std::map<std::string, uint64_t> objects_;
  std::map<std::string, uint64_t> file_counts_;
};

TEST_P(CutScannerTest, AncestorsRevealOnlyTheSubtree) {
  const std::multiset<std::string> paths = ScanSubtree("/d1/d2");
  EXPECT_EQ(paths.size(), 1 + 8 + 4 * 4);
  for (const std::string& path : paths) {
    EXPECT_TRUE(HasPathPrefix(path, "/d1/d2")) << path;
    EXPECT_EQ(paths.count(path), 1) << path;
  }
  EXPECT_EQ(CreateScanner({.path = "/d1/d3"}).code(), ErrorCode::kInvalidArgument);
}

TEST_P(CutScannerTest, TotalsFollowTheirDirectory) {
  filter().set_sum_depth(1);
  EXPECT_EQ(ScanSubtree("/d0"),
            (std::multiset<std::string>{"/d0", "/d0/d0", "/d0/d1", "/d0/d2", "/d0/d3"}));
  EXPECT_EQ(SumFileCounts("/"), 4 + 4 * 20);
  for (int index = 0; index < 4; ++index)
    EXPECT_EQ(SumFileCounts(fmt::format("/d0/d{}", index)), 20);
}

TEST_P(CutScannerTest, LocationFilterKeepsOwnersAndUnfilteredPath) {
  LocationFilter locations(1);
  locations.AddLocation({2, objects_.at("/d3/d3/f2")});
  filter().set_location_filter(locations.bytes());
  filter().set_unfiltered_path("/d1/f0");
  EXPECT_EQ(ScanSubtree("/"), (std::multiset<std::string>{"/d1/f0", "/d3/d3/f2"}));
}

INSTANTIATE_TEST_SUITE_P(PageSizes, CutScannerTest, testing::Values(0, 1, 2, 7, 30));

}  // namespace
}  // namespace ridgeway
