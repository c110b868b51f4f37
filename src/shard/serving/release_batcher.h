#pragma once

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// Logs the clients' kReleaseResults requests in batches. A log entry for each one would delay the
// next write of its client by a commit.
class ReleaseBatcher {
 public:
  ReleaseBatcher(EventLoop& loop, CommandRunner& commands) : commands_(commands), timer_(loop) {}

  void AddRelease(const WriteId& id) {
    pb::ClientWrite& write = *command_.mutable_release_results()->add_lowest_writes();
    write.set_client_high(id.client.high);
    write.set_client_low(id.client.low);
    write.set_sequence(id.lowest_sequence);
    if (command_.release_results().lowest_writes_size() == kMaxBatchSize) return ProposeBatch();
    if (!timer_.IsRunning()) timer_.Start(kDelay, [this] { ProposeBatch(); });
  }

 private:
  static constexpr Duration kDelay = 20ms;
  static constexpr int kMaxBatchSize = 256;

  void ProposeBatch() {
    timer_.Cancel();
    commands_.Run(std::exchange(command_, {}), nullptr);
  }

  CommandRunner& commands_;
  pb::ShardCommand command_;
  Timer timer_;
};

}  // namespace ridgeway
