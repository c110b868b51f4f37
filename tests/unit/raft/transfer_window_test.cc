#include "raft/snapshot/transfer_window.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "raft/snapshot/snapshot_header.h"

namespace ridgeway::raft {
namespace {

constexpr size_t kBlockBytes = 128 << 10;

// Returns the window after 100 blocks on a link that carries one in `block_time`. The header and
// the first block take `idle_latency` in addition, and the others `latency`.
size_t RunTransfer(Duration block_time, Duration idle_latency, Duration latency) {
  TransferWindow window;
  window.Adjust(idle_latency, 100);
  window.Adjust(idle_latency + block_time, kBlockBytes);
  for (int count = 0; count < 100; ++count) {
    const Duration window_time = block_time * static_cast<int64_t>(window.GetSize());
    window.Adjust(std::max(latency + block_time, window_time), kBlockBytes);
  }
  return window.GetSize();
}

TEST(TransferWindowTest, GrowsOnAnIdleLink) {
  EXPECT_EQ(RunTransfer(100us, 50us, 50us), kMaxInflightSnapshotBlocks);
  EXPECT_EQ(RunTransfer(100us, 30ms, 30ms), kMaxInflightSnapshotBlocks);
}

TEST(TransferWindowTest, ShrinksOnASlowLink) {
  EXPECT_EQ(RunTransfer(100ms, 1ms, 1ms), TransferWindow::kMinSize);
  EXPECT_EQ(RunTransfer(12ms, 1ms, 1ms), TransferWindow::kMinSize);
}

TEST(TransferWindowTest, ShrinksForABusyReceiverOnAFastLink) {
  EXPECT_EQ(RunTransfer(100us, 50us, 8ms), TransferWindow::kMinSize);
}

// With two blocks, a replica of 550 MB took 87 s to rebuild beside client traffic.
TEST(TransferWindowTest, KeepsItsRateWhenOtherTrafficDelaysAFastLink) {
  EXPECT_EQ(RunTransfer(1ms, 2ms, 23ms), 6);
  EXPECT_EQ(RunTransfer(1ms, 2ms, 200ms), kMaxInflightSnapshotBlocks / 2);
}

// The fastest block's round trip is taken for its time on the link. Two blocks in 100 ms are
// 2.6 MB/s.
TEST(TransferWindowTest, KnownIssueStaysSmallWhenOtherTrafficDelaysEvenTheFastestBlock) {
  const size_t window_size = RunTransfer(1ms, 12ms, 100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(window_size, kMaxInflightSnapshotBlocks / 2), "window_size");
}

}  // namespace
}  // namespace ridgeway::raft
