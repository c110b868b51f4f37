#include <fmt/format.h>
#include <fmt/ranges.h>

#include "protocol/request_id.h"
#include "protocol/required_entry.h"
#include "unit/client/fake_cluster.h"

namespace ridgeway {
namespace {

using simulation::Message;
using simulation::MessageKind;

class ClientRetryTest : public ClientFixture {
 protected:
  ClientRetryTest() {
    for (ShardId shard = 2; shard <= FakeCluster::kShardCount; ++shard) {
      cluster_.AssignRoute(fmt::format("/{}", shard), shard);
    }
    cluster_.PublishRoutes();
    EXPECT_TRUE(Create("/2/first").ok());
    EXPECT_TRUE(Lookup("/2/first").ok());
    cluster_.attempts.clear();
  }

  // Replies `disposition` to the next `attempt_count` attempts.
  void ScriptReplies(Disposition disposition, size_t attempt_count) {
    cluster_.script = [=, this](const auto&, Reply& reply) {
      if (cluster_.attempts.size() > attempt_count) return false;
      reply.disposition = disposition;
      return true;
    };
  }

  Duration MeasureCreate(const std::string& path) {
    const TimePoint start = simulator_.Now();
    EXPECT_TRUE(Create(path).ok());
    return simulator_.Now() - start;
  }

  Duration MeasureLookup(const std::string& path) {
    const TimePoint start = simulator_.Now();
    EXPECT_TRUE(Lookup(path).ok());
    return simulator_.Now() - start;
  }

  size_t CountNodeAttempts(NodeId node) const {
    return std::ranges::count(cluster_.attempts, node, &FakeCluster::Attempt::node);
  }

  void DropRequests(int request_count) {
    network_.SetFilter([=](const Message& message) mutable {
      return message.kind != MessageKind::kClientRequest || --request_count < 0;
    });
  }

  // Starts 50 lookups a second, over three shards.
  void OfferLookups(Duration duration) {
    for (int index = 0; index < duration / 20ms; ++index) {
      client_->Lookup(fmt::format("/{}", 2 + index % 3), {},
                      [this](const Result<Entry>& entry) { success_count_ += entry.ok(); });
      simulator_.RunFor(20ms);
    }
  }

  simulation::Network& network_ = simulator_.GetNetwork();
  int success_count_ = 0;
};

// A second execution of an exclusive create would fail with exists.
TEST_F(ClientRetryTest, WritesApplyOnceUnderLossDuplicationAndMigration) {
  network_.GetConditions() = {.loss_probability = 0.1,
                              .duplication_probability = 0.2,
                              .reorder_probability = 0.2,
                              .long_delay_probability = 0.05,
                              .max_long_delay = 100ms};
  constexpr int kFileCount = 2000;
  for (int index = 0; index < kFileCount; ++index) {
    client_->Create(fmt::format("/2/{}", index), {}, [this](const Result<Entry>& entry) {
      EXPECT_TRUE(entry.ok()) << entry.status().ToString();
      ++success_count_;
    });
    if (index % 20 == 0) cluster_.AssignRoute("/2", 2 + index % 3);
    if (index % 90 == 0) cluster_.PublishRoutes();
    simulator_.RunFor(20ms);
  }
  EXPECT_TRUE(simulator_.RunUntil([&] { return success_count_ == kFileCount; }, 20s));
}

TEST_F(ClientRetryTest, AnOldSlowReplyDoesNotDelayARetransmission) {
  network_.GetConditions() = {.min_latency = 400ms, .max_latency = 400ms};
  ASSERT_TRUE(Create("/2/slow").ok());
  network_.GetConditions() = {};
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(Create(fmt::format("/3/{}", index)).ok());
    simulator_.RunFor(200ms);
  }
  network_.SetFilter([](const Message&) { return false; });
  simulator_.Schedule(5ms, [&] { network_.SetFilter(nullptr); });
  EXPECT_LT(MeasureCreate("/2/lost"), 100ms);
}

TEST_F(ClientRetryTest, LossAfterAStallOfTheClientCostsUnder400Milliseconds) {
  for (int index = 0; index < 4; ++index) client_->Lookup("/2", {}, [](const auto&) {});
  network_.StallDelivery(client_machine_.GetAddress(), 200ms);
  simulator_.RunFor(201ms);
  DropRequests(1);
  EXPECT_LT(MeasureLookup("/3"), 400ms);
}

TEST_F(ClientRetryTest, WriteInDoubtStaysAtItsShard) {
  network_.SetFilter([&](const Message& message) {
    return message.kind != MessageKind::kClientReply || message.bytes.size() > 100;
  });
  simulator_.Schedule(5ms, [&] {
    cluster_.AssignRoute("/2", 3);
    cluster_.PublishRoutes();
  });
  simulator_.Schedule(1s, [&] { network_.SetFilter(nullptr); });
  EXPECT_TRUE(Create("/2/f").ok());
  EXPECT_GT(cluster_.CountAttempts(2), 3);
  EXPECT_EQ(cluster_.CountAttempts(3), 0);
}

TEST_F(ClientRetryTest, WriteBehindALateOneStaysUnsentAndFollowsItsRedirect) {
  cluster_.AssignRoute("/2", 3);
  const auto set_latency = [&](Duration latency) {
    network_.GetConditions() = {.min_latency = latency, .max_latency = latency};
  };
  set_latency(110ms);
  client_->Create("/2/late", {}, [this](const auto& entry) { success_count_ += entry.ok(); });
  simulator_.RunFor(100ms);
  EXPECT_EQ(client_->GetStatistics().timeout_count, 1);
  set_latency(1ms);
  client_->Create("/2/next", {}, [this](const auto& entry) { success_count_ += entry.ok(); });
  EXPECT_TRUE(simulator_.RunUntil([&] { return success_count_ == 2; }, 100ms));
  EXPECT_EQ(cluster_.CountAttempts(2), 1);
}

TEST_F(ClientRetryTest, StatisticsCountTheRefusalOfAnAttemptThatTimedOut) {
  ScriptReplies(Disposition::kOverloaded, 1);
  network_.GetConditions() = {.min_latency = 50ms, .max_latency = 50ms};
  ASSERT_TRUE(Create("/2/f").ok());
  EXPECT_GT(client_->GetStatistics().timeout_count, 0);
  EXPECT_EQ(client_->GetStatistics().overloaded_count, 1);
}

TEST_F(ClientRetryTest, OnlyAFinalReplyChangesTheSequence) {
  ScriptReplies(Disposition::kOverloaded, 1);
  ASSERT_TRUE(Create("/2/f").ok());
  EXPECT_EQ(cluster_.attempts.at(1).write_id.sequence, cluster_.attempts[0].write_id.sequence);

  cluster_.attempts.clear();
  ScriptReplies(Disposition::kRefused, 1);
  ASSERT_TRUE(Create("/2/g").ok());
  const WriteId& retry = cluster_.attempts.at(1).write_id;
  EXPECT_EQ(retry.sequence, cluster_.attempts[0].write_id.sequence + 1);
  EXPECT_EQ(retry.lowest_sequence, retry.sequence);
  EXPECT_EQ(retry.issued_at_us, cluster_.attempts[0].write_id.issued_at_us);
}

TEST_F(ClientRetryTest, DeadlineDistinguishesUnavailableFromOutcomeUnknown) {
  PauseShard(2);
  EXPECT_EQ(Create("/2/f").status().ToString(),
            "outcome_unknown: create \"/2/f\": timed out after 10 s without an answer from shard 2 "
            "(not answering: 10.0.0.4:7000, 10.0.0.5:7000, 10.0.0.6:7000)");
  EXPECT_EQ(Lookup("/2/f").code(), ErrorCode::kUnavailable);

  network_.Isolate(client_machine_.GetAddress());
  client_ = CreateClient();
  EXPECT_EQ(Create("/3/f").code(), ErrorCode::kUnavailable);
}

TEST_F(ClientRetryTest, RefusalsUntilTheDeadlineAreUnavailable) {
  ScriptReplies(Disposition::kRefused, SIZE_MAX);
  EXPECT_EQ(Create("/2/f").code(), ErrorCode::kUnavailable);
  EXPECT_LT(cluster_.attempts.size(), 150);
}

TEST_F(ClientRetryTest, ExpiredWriteIsNotRetried) {
  ScriptReplies(Disposition::kExpired, 1);
  EXPECT_EQ(Create("/2/f").code(), ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(cluster_.attempts.size(), 1);
}

TEST_F(ClientRetryTest, IssueTimeFollowsTheClusterAfterAClockJump) {
  client_machine_.JumpWallClock(-5h);
  ASSERT_TRUE(Create("/2/f").ok());
  EXPECT_NEAR(cluster_.attempts.at(0).write_id.issued_at_us,
              simulator_.Now().time_since_epoch() / 1us, 10'000);
}

TEST_F(ClientRetryTest, WriterRefreshesItsTimeRarelyAndWithoutWaiting) {
  const uint64_t query_count = client_->GetStatistics().route_query_count;
  for (int second = 0; second < 400; ++second) {
    const uint64_t attempt_count = client_->GetStatistics().attempt_count;
    client_->Create("/2/" + std::to_string(second), {}, [](const auto& /*result*/) {});
    simulator_.RunFor(1us);
    ASSERT_EQ(client_->GetStatistics().attempt_count, attempt_count + 1);
    simulator_.RunFor(1s);
  }
  EXPECT_EQ(client_->GetStatistics().route_query_count, query_count + 4);
}

TEST_F(ClientRetryTest, FollowsAnElectionAfterAKill) {
  cluster_.GetMachine(4).Kill();
  simulator_.Schedule(50ms, [&] { cluster_.leaders[2] = 6; });
  EXPECT_LT(MeasureCreate("/2/f"), 70ms);
  EXPECT_LT(MeasureCreate("/2/g"), 1ms);
}

TEST_F(ClientRetryTest, FollowsAnElectionAfterAPause) {
  cluster_.GetMachine(4).Pause();
  simulator_.Schedule(250ms, [&] { cluster_.leaders[2] = 6; });
  EXPECT_LT(MeasureCreate("/2/f"), 360ms);
  EXPECT_LT(MeasureCreate("/2/g"), 1ms);
}

TEST_F(ClientRetryTest, JitterAndLongRoundTripsCauseFewRetries) {
  network_.GetConditions() = {.min_latency = 500us, .max_latency = 5ms};
  client_ = CreateClient();  // A client of the faster network would hedge its first lookup.
  OfferLookups(20s);
  EXPECT_EQ(client_->GetStatistics().timeout_count, 0);
  network_.GetConditions() = {.min_latency = 60ms, .max_latency = 65ms};
  OfferLookups(20s);
  EXPECT_LT(client_->GetStatistics().timeout_count, 60);
}

TEST_F(ClientRetryTest, SickShardDoesNotSlowOthers) {
  PauseShard(2);
  for (int index = 0; index < 5000; ++index) {
    client_->Create(fmt::format("/2/{}", index), {}, [](const auto&) {});
  }
  for (int index = 0; index < 10; ++index) {
    simulator_.RunFor(900ms);
    EXPECT_LT(MeasureCreate(fmt::format("/3/{}", index)), 1ms);
  }
  EXPECT_LT(client_->GetStatistics().attempt_count, 2000);
}

TEST_F(ClientRetryTest, RetryBudgetLimitsTheLoadOnAnOverloadedShard) {
  ScriptReplies(Disposition::kOverloaded, SIZE_MAX);
  OfferLookups(20s);
  EXPECT_LT(cluster_.attempts.size(), 1000 + 3 * (16 + 8 * 20) + 1);
}

TEST_F(ClientRetryTest, OutageAddsFewAttemptsAndEndsWithinASecond) {
  network_.Isolate(client_machine_.GetAddress());
  OfferLookups(9s);
  network_.Heal();
  OfferLookups(900ms);
  EXPECT_LT(MeasureCreate("/3/f"), 1ms);
  simulator_.RunFor(10s);
  EXPECT_EQ(success_count_, 495);
  const ClientStatistics& statistics = client_->GetStatistics();
  EXPECT_LT(statistics.attempt_count + statistics.route_query_count, 495 * 1.15);
}

TEST_F(ClientRetryTest, BacklogSharesTheFramesOfNewCalls) {
  network_.Isolate(client_machine_.GetAddress());
  OfferLookups(6s);
  network_.Heal();
  OfferLookups(1s);
  const size_t previous_frame_count = cluster_.frame_count;
  EXPECT_LT(success_count_, 250);
  OfferLookups(2800ms);
  EXPECT_EQ(success_count_, 490);
  EXPECT_LT(cluster_.frame_count - previous_frame_count, 140 + 10);
}

TEST_F(ClientRetryTest, LookupsOfALongOverloadAreRetriedOldestFirst) {
  ScriptReplies(Disposition::kOverloaded, SIZE_MAX);
  std::vector<int> completed_indexes;
  for (int index = 0; index < 50; ++index) {
    client_->Lookup("/2/first", {},
                    [&, index](const auto&) { completed_indexes.push_back(index); });
    simulator_.RunFor(100ms);
  }
  cluster_.script = nullptr;
  simulator_.RunFor(4s);
  ASSERT_EQ(completed_indexes.size(), 50U);
  const auto find_index = [&](int index) { return std::ranges::find(completed_indexes, index); };
  EXPECT_LT(find_index(10), find_index(40));
}

// The requests of one shard are lost, so its retries have used up the budget, and have last tried
// different replicas.
TEST_F(ClientRetryTest, OverdueLookupsFillTheFrameOfEachNewOneOldestFirst) {
  std::vector<std::vector<std::string>> frames;
  network_.SetFilter([&](const Message& message) {
    if (message.kind != MessageKind::kClientRequest || message.group != 2) return true;
    std::string_view frame = message.bytes;
    RemoveFramePrefix(frame);
    std::vector<std::string>& paths = frames.emplace_back();
    Request request;
    for (ByteReader reader(frame); !reader.empty() && DecodeRequest(reader, request);) {
      paths.emplace_back(request.path);
    }
    return false;
  });
  for (int index = 100; index < 300; ++index) {
    client_->Lookup(fmt::format("/2/{}", index), {}, [](const auto&) {});
    simulator_.RunFor(2ms);
  }
  simulator_.RunFor(3s);

  for (int round = 0; round < 20; ++round) {
    frames.clear();
    client_->Lookup("/2/new", {}, [](const auto&) {});
    simulator_.RunFor(100ms);
    const auto frame = std::ranges::find(frames, "/2/new", [](auto& paths) { return paths[0]; });
    ASSERT_NE(frame, frames.end());
    EXPECT_EQ(frame->size(), 8U) << "round " << round;
    std::erase(*frame, "/2/new");
    EXPECT_TRUE(std::ranges::is_sorted(*frame)) << fmt::to_string(*frame);
  }
}

TEST_F(ClientRetryTest, WriteOfAnOutageSucceedsOnAShardWithoutSpareCapacity) {
  cluster_.script = [](const auto&, Reply& reply) {
    reply.disposition = Disposition::kOverloaded;
    return (reply.request_id & kRequestIdOverdueFlag) != 0;
  };
  network_.Isolate(client_machine_.GetAddress());
  OfferLookups(1s);
  ErrorCode code = ErrorCode::kUnavailable;
  client_->Create("/2/f", {}, [&](const Result<Entry>& entry) { code = entry.code(); });
  OfferLookups(5s);
  network_.Heal();
  simulator_.RunFor(5s);
  EXPECT_EQ(code, ErrorCode::kOk);
}

TEST_F(ClientRetryTest, CallThatStartsAfterAnOutageIsNotBacklog) {
  network_.Isolate(client_machine_.GetAddress());
  OfferLookups(8s);
  network_.Heal();
  EXPECT_LT(MeasureCreate("/3/f"), 810ms);
}

// A shard whose queue is longer than the timeout must not get a copy for each timeout.
TEST_F(ClientRetryTest, SilentShardGetsFewCopiesAndCausesNoEarlyRouteQuery) {
  const ClientStatistics before = client_->GetStatistics();
  PauseShard(2);
  client_->Lookup("/2/first", {}, [](const auto&) {});
  simulator_.RunFor(450ms);
  EXPECT_LE(client_->GetStatistics().attempt_count - before.attempt_count, 6);
  EXPECT_EQ(client_->GetStatistics().route_query_count, before.route_query_count);
}

TEST_F(ClientRetryTest, SendIntervalMakesCallsShareFramesUntilItIsWithdrawn) {
  cluster_.send_interval = 200ms;
  const size_t previous_frame_count = cluster_.frame_count;
  for (int index = 0; index < 500; ++index) {
    client_->Lookup("/2", {}, [this](const Result<Entry>& entry) { success_count_ += entry.ok(); });
    simulator_.RunFor(20ms);
  }
  EXPECT_NEAR(cluster_.frame_count - previous_frame_count, 50, 5);

  cluster_.send_interval = {};
  EXPECT_LT(MeasureCreate("/2/f"), 1ms);
  EXPECT_LT(MeasureLookup("/3"), 1ms);
  EXPECT_LT(MeasureLookup("/2"), 251ms);
  EXPECT_EQ(success_count_, 500);
  EXPECT_LT(MeasureLookup("/2"), 1ms);
}

TEST_F(ClientRetryTest, LookupsLeaveTheOnlyOverloadedReplicaInsteadOfWaiting) {
  cluster_.script = [this](const FakeCluster::Attempt& attempt, Reply& /*reply*/) {
    cluster_.send_interval = attempt.node == 4 ? 500ms : 0ms;
    return false;
  };
  ASSERT_TRUE(Lookup("/2").ok());
  for (int index = 0; index < 100; ++index) {
    ASSERT_LT(MeasureLookup("/2"), 1ms);
    simulator_.RunFor(20ms);
  }
  EXPECT_EQ(CountNodeAttempts(4), 1);
  EXPECT_NEAR(CountNodeAttempts(5), 50, 20);
}

TEST_F(ClientRetryTest, ReadsAvoidALateNodeForSomeSecondsAndWritesDoNot) {
  cluster_.GetMachine(4).Pause();
  ASSERT_TRUE(Lookup("/2").ok());
  cluster_.GetMachine(4).Resume();
  simulator_.RunFor(10ms);
  ASSERT_TRUE(Lookup("/2").ok());
  EXPECT_NE(cluster_.attempts.back().node, 4);
  ASSERT_TRUE(Create("/2/f").ok());
  EXPECT_EQ(client_->GetStatistics().not_leader_count, 0);
  simulator_.RunFor(8s);
  ASSERT_TRUE(Lookup("/2").ok());
  EXPECT_EQ(cluster_.attempts.back().node, 4);
}

TEST_F(ClientRetryTest, ReplyForAColdPathKeepsTheSendInterval) {
  cluster_.send_interval = 100ms;
  ASSERT_TRUE(Create("/2/hot").ok());
  cluster_.send_interval = {};
  cluster_.script = [](const auto&, Reply& reply) { return reply.keeps_send_interval = true; };
  std::ignore = Create("/2/cold");
  cluster_.script = nullptr;
  EXPECT_GT(MeasureCreate("/2/next"), 60ms);
}

TEST_F(ClientRetryTest, QueueOfAnOverloadedShardDelaysNoHedgeToAnother) {
  cluster_.send_interval = 100ms;
  network_.GetConditions() = {.min_latency = 50ms, .max_latency = 50ms};
  // The first lookup precedes the shard's statement, and spends the hedge of 5 s.
  for (int index = 0; index < 60; ++index) ASSERT_TRUE(Lookup("/2").ok());
  cluster_.send_interval = {};
  network_.GetConditions() = {};
  DropRequests(1);
  EXPECT_LT(MeasureLookup("/3"), 13ms);  // A hedge waits for 10 ms without any overload.
}

TEST_F(ClientRetryTest, QueueOfAnOverloadedShardDelaysNoRetryOfAWriteToAnother) {
  cluster_.send_interval = 100ms;
  network_.GetConditions() = {.min_latency = 50ms, .max_latency = 50ms};
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(Create(fmt::format("/2/{}", index)).ok());
  cluster_.send_interval = {};
  network_.GetConditions() = {};
  ASSERT_TRUE(Lookup("/3").ok());
  DropRequests(1);
  EXPECT_LT(MeasureCreate("/3/file"), kWriteTimeoutSlack + 3ms);
}

TEST_F(ClientRetryTest, UnsentCallFollowsARouteChange) {
  cluster_.send_interval = 1s;
  ASSERT_TRUE(Create("/2/f").ok());
  simulator_.Schedule(10ms, [&] {
    cluster_.AssignRoute("/2", 3);
    client_->Lookup("/2/f", {}, [](const auto&) {});
  });
  EXPECT_LT(MeasureCreate("/2/g"), 12ms);
}

TEST_F(ClientRetryTest, ReadsAvoidAPausedLeaderAndReturnAfterAProbe) {
  cluster_.GetMachine(4).Pause();
  EXPECT_LT(MeasureLookup("/2"), 13ms);
  for (int index = 0; index < 400; ++index) {
    ASSERT_LT(MeasureLookup("/2"), 1ms);
    simulator_.RunFor(20ms);
  }
  cluster_.GetMachine(4).Resume();
  simulator_.RunFor(5ms);
  EXPECT_GT(CountNodeAttempts(4), 5);
  EXPECT_LT(CountNodeAttempts(4), 40);
  ASSERT_TRUE(Lookup("/2").ok());
  EXPECT_EQ(cluster_.attempts.back().node, 4);
}

TEST_F(ClientRetryTest, NotLeaderReplyDoesNotClearASuspicion) {
  cluster_.script = [](const FakeCluster::Attempt& attempt, Reply& reply) {
    reply.disposition = Disposition::kNotLeader;
    return attempt.node == 4;
  };
  OfferLookups(10s);
  EXPECT_EQ(success_count_, 500);
  EXPECT_GT(CountNodeAttempts(4), 5);
  EXPECT_EQ(client_->GetStatistics().not_leader_count, 1);
}

// A client of a large cluster rarely has two writes at one shard, so one probe must be cheap too.
TEST_F(ClientRetryTest, SingleWriteSoonProbesALeaderlessShardSlowly) {
  cluster_.leaders[2] = kNoNode;
  simulator_.Schedule(2s, [this] { cluster_.leaders[2] = 6; });
  EXPECT_LT(MeasureCreate("/2/f"), 2s + 401ms);
  EXPECT_LT(cluster_.CountAttempts(2), 30);
}

// Node 7 leads shard 3, and is a learner of shard 2.
TEST_F(ClientRetryTest, RefusalForOneShardMovesNoCallOfAnother) {
  cluster_.learners[2] = 7;
  client_ = CreateClient();
  cluster_.script = [this](const FakeCluster::Attempt& attempt, Reply& reply) {
    reply.disposition = Disposition::kNotLeader;
    reply.routes = "?";  // Names no leader.
    return attempt.shard == 2 && (attempt.node == 7 || CountNodeAttempts(7) == 0);
  };
  ASSERT_TRUE(Lookup("/2/first").ok());
  ASSERT_GT(CountNodeAttempts(7), 0);
  cluster_.attempts.clear();
  EXPECT_EQ(Lookup("/3/missing").code(), ErrorCode::kNotFound);
  EXPECT_EQ(cluster_.attempts.at(0).node, 7);
}

// Nodes report no issue time while they replay their logs.
TEST_F(ClientRetryTest, UselessRouteQueriesBackOff) {
  cluster_.reports_issue_time = false;
  client_ = CreateClient();
  simulator_.Schedule(8s, [this] { cluster_.reports_issue_time = true; });
  EXPECT_LT(MeasureCreate("/2/f"), 8s + 501ms);
  EXPECT_LT(client_->GetStatistics().route_query_count, 60);
}

TEST_F(ClientRetryTest, ReadGoesToTheOtherFollowerAtOnce) {
  cluster_.GetMachine(4).Pause();
  ScriptReplies(Disposition::kNotLeader, 1);
  EXPECT_LT(MeasureLookup("/2"), 14ms);
  EXPECT_EQ(CountNodeAttempts(5), 1);
  EXPECT_EQ(CountNodeAttempts(6), 1);
}

TEST_F(ClientRetryTest, ThreeLostDatagramsOnASlowNetworkCostUnder700Milliseconds) {
  network_.GetConditions() = {.min_latency = 3ms, .max_latency = 40ms};
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(Create(fmt::format("/3/{}", index)).ok());
    ASSERT_TRUE(Lookup("/3").ok());
  }
  DropRequests(3);
  EXPECT_LT(MeasureLookup("/2"), 700ms);
  DropRequests(3);
  EXPECT_LT(MeasureCreate("/2/f"), 700ms);
}

TEST_F(ClientRetryTest, PausedShardLeavesTokensForTheHedgesOfOthers) {
  PauseShard(2);
  OfferLookups(5s);
  cluster_.GetMachine(7).Pause();
  EXPECT_LT(MeasureLookup("/3"), 13ms);
}

TEST_F(ClientRetryTest, OnlyAnIdleClientConfirmsTheRouteOfAWrite) {
  for (int index = 0; index < 20; ++index) {
    simulator_.RunFor(100ms);
    ASSERT_TRUE(Lookup("/3").ok());
  }
  ASSERT_TRUE(Create("/2/f").ok());
  EXPECT_EQ(cluster_.CountAttempts(2), 1);

  simulator_.RunFor(1s);
  for (int index = 0; index < 10; ++index) {
    client_->Create(fmt::format("/2/{}", index), {}, [](const auto&) {});
  }
  simulator_.RunFor(2ms);
  EXPECT_EQ(cluster_.CountAttempts(2), 1 + 1 + 10);
}

TEST_F(ClientRetryTest, ConfirmationAtAPausedShardDelaysNoOtherWrite) {
  PauseShard(2);
  simulator_.RunFor(1s);
  ErrorCode code = ErrorCode::kOk;
  client_->Create("/2/f", {}, [&](const Result<Entry>& entry) { code = entry.code(); });
  EXPECT_LT(MeasureCreate("/3/f"), 2ms);
  simulator_.RunFor(11s);
  EXPECT_EQ(code, ErrorCode::kUnavailable);  // The write was never sent.
}

TEST_F(ClientRetryTest, DestructionDropsPendingCallbacks) {
  bool has_run = false;
  client_->Lookup("/2", {}, [&](const auto&) { has_run = true; });
  simulator_.RunFor(10us);
  client_->Lookup("relative", {}, [&](const auto&) { has_run = true; });
  client_->DeleteMany({"/2/first"}, [&](const auto&) { has_run = true; });
  client_->GetDiskUsage("/", [&](const auto&) { has_run = true; });
  client_.reset();
  simulator_.RunFor(20s);
  EXPECT_FALSE(has_run);
}

}  // namespace
}  // namespace ridgeway
