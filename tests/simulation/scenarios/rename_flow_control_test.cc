#include <fmt/format.h>

#include "base/coding.h"
#include "base/coverage.h"
#include "node/rpc/call_messages.h"
#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {
namespace {

using enum ErrorCode;

constexpr ShardId kSourceShard = 2;

uint64_t GetHitCount(const std::string& mark) { return GetCoverageCounts()[mark]; }

// Renames files from /a to /b, and counts the messages that carry calls or probes to shards.
class RenameFlowControlTest : public testing::Test {
 protected:
  RenameFlowControlTest() {
    for (ShardId shard = kSourceShard + 1; shard <= Scenario::kShardCount; ++shard) {
      if (GetExclusiveNodes(shard).size() > GetExclusiveNodes(destination_).size())
        destination_ = shard;
    }
    test_.MkdirOnShard("/a", kSourceShard);
    test_.MkdirOnShard("/b", destination_);
    for (int index = 0; index < 2000; ++index) test_.Create(fmt::format("/a/{}", index));
    test_.WaitUntilQuiescent();
    test_.ReplaceClient(60s);
    test_.simulator().GetNetwork().SetFilter([this](const Message& message) {
      std::string_view body = message.bytes;
      if (message.kind != MessageKind::kUrgentPeer && message.kind != MessageKind::kPeerDatagram) {
        return true;
      }
      const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
      if (envelope && envelope->channel == PeerChannel::kCallRequest &&
          ByteReader(body).ReadFixed<CallRequestHeader>().group != kControllerGroup) {
        ++call_count_;
      }
      return true;
    });
  }

  // Returns the indexes of the nodes that have a replica of `shard`, and none of the source.
  std::vector<size_t> GetExclusiveNodes(ShardId shard) {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < Scenario::kShardCount; ++index) {
      LocalReplicas& replicas = test_.cluster().FindMember(index)->replicas();
      if (replicas.FindReplica(shard) != nullptr && replicas.FindReplica(kSourceShard) == nullptr) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  void SetNetwork(Duration round_trip, double loss_probability = 0) {
    test_.simulator().GetNetwork().GetConditions() = {.min_latency = round_trip * 2 / 5,
                                                      .max_latency = round_trip * 3 / 5,
                                                      .loss_probability = loss_probability};
  }

  void SetDestinationDiskLatency(Duration latency) {
    for (const size_t index : GetExclusiveNodes(destination_)) {
      DiskConditions& conditions = test_.cluster().GetMachine(index).GetDisk().GetConditions();
      conditions.min_latency = conditions.max_latency = latency;
    }
  }

  std::vector<Future> StartRenames(int count, Duration interval) {
    std::vector<Future> renames;
    for (; count > 0; --count, ++next_index_) {
      renames.push_back(
          test_.StartRename(fmt::format("/a/{}", next_index_), fmt::format("/b/{}", next_index_)));
      test_.simulator().RunFor(interval);
    }
    return renames;
  }

  // Expects all renames to succeed.
  double MeasureCallsPerRename(int count, Duration interval) {
    call_count_ = 0;
    for (const Future& rename : StartRenames(count, interval)) EXPECT_EQ(test_.Wait(rename), kOk);
    test_.simulator().RunFor(1s);
    fmt::print("{:.2f} calls for each rename\n", static_cast<double>(call_count_) / count);
    return static_cast<double>(call_count_) / count;
  }

  uint64_t GetAbortCount() {
    test_.WaitForState(kSourceShard, [](const ShardState&) { return true; });
    return test_.FindLeaderState(kSourceShard)->counters.aborted_transactions();
  }

  uint64_t call_count_ = 0;
  Scenario test_;
  ShardId destination_ = kSourceShard;
  int next_index_ = 0;
};

TEST_F(RenameFlowControlTest, SlowDestinationAddsNoCalls) {
  ASSERT_GE(GetExclusiveNodes(destination_).size(), 2);
  SetNetwork(15ms);
  const double normal_ratio = MeasureCallsPerRename(500, 1ms);
  EXPECT_GE(normal_ratio, 1);
  EXPECT_LT(normal_ratio, 2.1);
  SetDestinationDiskLatency(80ms);
  const uint64_t wait_count = GetHitCount("call.rename_waits_for_window");
  const uint64_t last_intent_id = test_.FindLeaderState(destination_)->last_intent_id;
  EXPECT_LT(MeasureCallsPerRename(1500, 1ms), 1.5 * normal_ratio);
  test_.WaitForState(destination_, [](const ShardState&) { return true; });
  EXPECT_EQ(test_.FindLeaderState(destination_)->last_intent_id - last_intent_id, 1500);
  EXPECT_GT(GetHitCount("call.rename_waits_for_window"), wait_count);
  EXPECT_EQ(GetAbortCount(), 0);
  SetDestinationDiskLatency(1ms);
}

TEST_F(RenameFlowControlTest, UnreachableDestinationCostsTheSourceNoLogEntry) {
  test_.Create("/a/first");
  test_.BlockCallsTo(destination_);
  const ReplicaMetrics& metrics = test_.cluster()
                                      .FindMember(test_.GetLeaderIndex(kSourceShard))
                                      ->replicas()
                                      .FindReplica(kSourceShard)
                                      ->metrics();
  const uint64_t applied_count = metrics.applied_write_count;
  const uint64_t refusal_count = GetHitCount("shard.overdue_write_refused");
  const std::vector<Future> renames = StartRenames(40, 0ms);
  test_.simulator().RunFor(500ms);
  EXPECT_EQ(GetHitCount("shard.overdue_write_refused") - refusal_count, renames.size());
  const uint64_t join_count = GetHitCount("shard.retransmission_dropped");
  test_.simulator().RunFor(3s);
  EXPECT_GT(GetHitCount("shard.retransmission_dropped"), join_count);
  EXPECT_EQ(metrics.applied_write_count, applied_count);

  const Future create = test_.StartCreate("/a/second");
  test_.simulator().RunFor(5ms);
  EXPECT_EQ(*create, kOk);
  test_.UnblockCalls();
  for (const Future& rename : renames) EXPECT_EQ(test_.Wait(rename), kOk);
}

TEST_F(RenameFlowControlTest, RefusedRenameCommitsDespiteAWriteQueueOnTheSource) {
  const uint64_t last_intent_id = test_.FindLeaderState(destination_)->last_intent_id;
  const uint64_t refusal_count = GetHitCount("shard.overdue_write_refused");
  test_.ReplaceClient(100ms);  // Times out before the refusal, and so never retries.
  test_.Create("/a/first");
  test_.BlockCallsTo(destination_);
  StartRenames(1, 450ms);
  // The source commits nothing without its Raft messages, so these writes fill its log window.
  const Address source = test_.GetLeaderMachine(kSourceShard).GetAddress();
  bool is_prepare_sent = false;
  test_.simulator().GetNetwork().SetFilter([&](const Message& message) {
    std::string_view body = message.bytes;
    if (message.source != source || message.kind == MessageKind::kClientReply) return true;
    const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
    return !is_prepare_sent || !envelope || envelope->channel != PeerChannel::kRaft;
  });
  SetDestinationDiskLatency(50ms);
  const raft::Group& destination = *test_.cluster()
                                        .FindMember(test_.GetLeaderIndex(destination_))
                                        ->replicas()
                                        .host()
                                        .FindGroup(destination_);
  is_prepare_sent =
      test_.simulator().RunUntil([&] { return destination.GetUnappliedBytes() > 0; }, 1500ms);
  for (int index = 0; index < 2000; ++index) {
    test_.ReplaceClient();
    test_.StartCreate(fmt::format("/a/queued-{}", index), /*location_count=*/30);
  }
  test_.simulator().RunFor(120ms);
  test_.UnblockCalls();
  SetDestinationDiskLatency(1ms);
  test_.simulator().RunFor(5s);
  EXPECT_EQ(GetHitCount("shard.overdue_write_refused") - refusal_count, 1);
  EXPECT_EQ(test_.Lookup("/b/0"), kOk);
  EXPECT_EQ(test_.FindLeaderState(destination_)->last_intent_id - last_intent_id, 1);
}

TEST_F(RenameFlowControlTest, RenamesUseAProxyOnlyWhileTheLinkBetweenTheLeadersIsCut) {
  const Address source = test_.GetLeaderMachine(kSourceShard).GetAddress();
  const Address destination = test_.GetLeaderMachine(destination_).GetAddress();
  SetNetwork(20ms);
  struct Cut {
    bool drops_requests = false;
    bool drops_replies = false;
  };
  const auto measure_rename = [this] {
    const TimePoint start = test_.simulator().Now();
    EXPECT_EQ(test_.Wait(StartRenames(1, 0ms)[0]), kOk);
    return (test_.simulator().Now() - start) / 1ms;
  };
  for (const Cut cut : {Cut{true, true}, {true, false}, {false, true}}) {
    for (int index = 0; index < 20; ++index) measure_rename();
    const uint64_t forwarded_count = GetHitCount("call.forwarded_by_proxy");
    measure_rename();
    EXPECT_EQ(GetHitCount("call.forwarded_by_proxy"), forwarded_count);

    test_.simulator().GetNetwork().SetFilter([&](const Message& message) {
      return !(cut.drops_requests && message.source == source &&
               message.destination == destination) &&
             !(cut.drops_replies && message.source == destination && message.destination == source);
    });
    EXPECT_LT(measure_rename(), 500);
    test_.simulator().RunFor(2s);
    EXPECT_LT(measure_rename(), 150);
    test_.UnblockCalls();
  }
}

TEST_F(RenameFlowControlTest, PacketLossAbortsNoRename) {
  SetNetwork(15ms, /*loss_probability=*/0.01);
  EXPECT_LT(MeasureCallsPerRename(2000, 1ms), 2.2);
  EXPECT_EQ(GetAbortCount(), 0);
  SetNetwork(1ms);
}

TEST_F(RenameFlowControlTest, LongRoundTripAbortsNoRename) {
  test_.Mkdir("/a/directory");
  SetNetwork(100ms);
  EXPECT_LT(MeasureCallsPerRename(500, 5ms), 2.2);
  EXPECT_EQ(test_.Wait(test_.StartRename("/a/directory", "/b/directory")), kOk);
  EXPECT_EQ(GetAbortCount(), 0);
  SetNetwork(1ms);
}

TEST_F(RenameFlowControlTest, ReadOfAnInDoubtPathTakesAFewRoundTrips) {
  constexpr Duration kRoundTrip = 15ms;
  SetNetwork(kRoundTrip);
  MeasureCallsPerRename(200, 1ms);
  ASSERT_EQ(test_.Lookup("/b/0"), kOk);
  const uint64_t intent_count = GetHitCount("shard.read_meets_intent");
  for (int age_ms = 1; age_ms < 80; age_ms += 4) {
    const std::string path = fmt::format("/b/{}", next_index_);
    StartRenames(age_ms, 1ms);
    const Future lookup = test_.StartLookup(path);
    // Two round trips for any read, and three from the prepare to the resolve, with their jitter.
    test_.simulator().RunFor(5 * (kRoundTrip * 6 / 5));
    EXPECT_TRUE(*lookup == kOk || *lookup == kNotFound) << age_ms;
  }
  EXPECT_GT(GetHitCount("shard.read_meets_intent"), intent_count + 5);
}

TEST_F(RenameFlowControlTest, OneRedirectCorrectsAStaleRoute) {
  test_.simulator().RunFor(3s);
  // Node messages carry the cluster map, and with it the routes.
  test_.simulator().GetNetwork().SetFilter(
      [source = test_.GetLeaderMachine(kSourceShard).GetAddress()](const Message& message) {
        std::string_view body = message.bytes;
        if (message.destination != source || message.kind != MessageKind::kUrgentPeer) return true;
        const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
        pb::NodeMessage decoded;
        return !envelope || envelope->channel != PeerChannel::kNode ||
               !decoded.ParseFromString(std::string(body)) || !decoded.has_map_update();
      });
  ASSERT_EQ(test_.Wait(test_.StartMigrate("/b", kFirstShard)), kOk);
  const uint64_t redirect_count = GetHitCount("shard.call_redirected");
  for (const Future& rename : StartRenames(100, 5ms)) EXPECT_EQ(test_.Wait(rename), kOk);
  EXPECT_EQ(GetHitCount("shard.call_redirected") - redirect_count, 1);
  test_.UnblockCalls();
}

TEST_F(RenameFlowControlTest, MigrationOfTheDestinationAbortsNoRename) {
  SetNetwork(15ms);
  MeasureCallsPerRename(200, 1ms);
  const uint64_t fallback_count = GetHitCount("shard.optimistic_rename_falls_back");
  const uint64_t wait_count = GetHitCount("shard.prepare_waits_for_handover");
  const Future migration = test_.StartMigrate("/b", kFirstShard);
  EXPECT_LT(MeasureCallsPerRename(1800, 1ms), 2.2);
  EXPECT_EQ(test_.Wait(migration), kOk);
  EXPECT_GT(GetHitCount("shard.prepare_waits_for_handover"), wait_count);
  EXPECT_EQ(GetHitCount("shard.optimistic_rename_falls_back"), fallback_count);
  EXPECT_EQ(GetAbortCount(), 0);
}

class ScanDuringRenamesTest : public RenameFlowControlTest {
 protected:
  // Some intent of `directory` is unresolved at every instant.
  void ExpectScanToEnd(const std::string& directory,
                       std::unique_ptr<AsyncScan> (Scenario::*start_scan)(const std::string&)) {
    constexpr size_t kFileCount = 50;
    test_.CreateFiles(directory, kFileCount);
    SetNetwork(15ms);
    std::vector<Future> renames;
    for (int index = 0; index < 2000; ++index) {
      test_.simulator().Schedule(index * 2ms, [&, index] {
        renames.push_back(
            test_.StartRename(fmt::format("/a/{}", index), fmt::format("{}/{}", directory, index)));
      });
    }
    test_.simulator().RunFor(500ms);
    const size_t renamed_count =
        std::ranges::count_if(renames, [](const Future& rename) { return *rename == kOk; });
    const TimePoint start_time = test_.simulator().Now();
    const std::multiset<std::string> names = test_.ReadAll(*(test_.*start_scan)("/b"), [] {});
    EXPECT_LT((test_.simulator().Now() - start_time) / 1ms, 1500);
    EXPECT_GE(names.size(), kFileCount + renamed_count);
    EXPECT_EQ(std::ranges::adjacent_find(names), names.end());
    test_.simulator().RunFor(4s);
    for (const Future& rename : renames) EXPECT_EQ(test_.Wait(rename), kOk);
  }
};

TEST_F(ScanDuringRenamesTest, ListingEnds) { ExpectScanToEnd("/b", &Scenario::StartList); }

// The destination learns the decision after the client does.
TEST_F(ScanDuringRenamesTest, WalkOfAnAncestorShowsEachAcknowledgedRename) {
  test_.Mkdir("/b/job");
  SetDestinationDiskLatency(50ms);
  for (size_t index = 0; index < 5; ++index) {
    const std::string path = fmt::format("/b/job/{}", index);
    ASSERT_EQ(test_.Wait(test_.StartRename(fmt::format("/a/{}", index), path)), kOk);
    EXPECT_EQ(test_.Walk("/b").count(path), 1);
  }
}

TEST_F(ScanDuringRenamesTest, WalkOfAnAncestorEnds) {
  test_.Mkdir("/b/job");
  test_.Mkdir("/b/job/output");
  ExpectScanToEnd("/b/job/output", &Scenario::StartWalk);
}

}  // namespace
}  // namespace ridgeway::simulation
