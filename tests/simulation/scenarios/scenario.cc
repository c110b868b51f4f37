#include "simulation/scenarios/scenario.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/check.h"
#include "client/client_factory.h"
#include "client/control.h"
#include "node/rpc/call_messages.h"
#include "node/rpc/peer_envelope.h"

namespace ridgeway::simulation {
namespace {

auto ReportCode(std::function<void(ErrorCode)> done) {
  return [done = std::move(done)](const auto& result) { done(result.code()); };
}

}  // namespace

Scenario::Scenario(uint64_t seed, std::function<void(size_t index, NodeOptions&)> configure_node,
                   uint32_t replica_count)
    : simulator_(seed),
      cluster_(simulator_, {.node_count = kShardCount,
                            .replica_count = replica_count,
                            .configure_node = std::move(configure_node)}),
      checker_(simulator_, cluster_),
      client_process_(simulator_.AddMachine().Start()) {
  RIDGEWAY_CHECK(cluster_.WaitUntilSettled());
  ReplaceClient();
  pb::ControlRequest request;
  request.mutable_set_balancer()->set_enabled(false);
  EXPECT_EQ(Wait(StartControl(request)), ErrorCode::kOk);
}

Scenario::~Scenario() {
  WaitUntilQuiescent();
  checker_.CheckReplicas();
  checker_.CheckPartitions();
  EXPECT_THAT(checker_.violations(), testing::IsEmpty());
}

void Scenario::WaitUntilQuiescent() {
  for (int attempt = 0; attempt < 200 && !checker_.DescribeRemainingWork().empty(); ++attempt) {
    simulator_.RunFor(50ms);
  }
  EXPECT_EQ(checker_.DescribeRemainingWork(), "");
}

AsyncClient* Scenario::ReplaceClient(Duration timeout) {
  return std::exchange(client_,
                       &client_process_.Adopt(CreateAsyncClient(
                           client_process_.GetLoop(), client_process_.CreateClientTransport(),
                           {cluster_.GetAddresses()}, {.timeout = timeout})));
}

Future Scenario::StartOnLoop(
    absl::AnyInvocable<void(AsyncClient&, std::function<void(ErrorCode)>)> start) {
  auto future = std::make_shared<std::optional<ErrorCode>>();
  client_process_.GetLoop().StartTimer(
      {}, [start = std::move(start), future, client = client_]() mutable {
        start(*client, [future](ErrorCode code) { *future = code; });
      });
  return future;
}

ErrorCode Scenario::Wait(const Future& future) {
  RIDGEWAY_CHECK(simulator_.RunUntil([&] { return future->has_value(); }, 1h));
  return future->value_or(ErrorCode::kIoError);
}

Future Scenario::StartLookup(const std::string& path) {
  return StartOnLoop(
      [=](auto& client, const auto& done) { client.Lookup(path, {}, ReportCode(done)); });
}

Future Scenario::StartCreate(const std::string& path, size_t location_count) {
  CreateOptions options;
  options.locations.resize(location_count);
  return StartOnLoop(
      [=](auto& client, const auto& done) { client.Create(path, options, ReportCode(done)); });
}

Future Scenario::StartDelete(const std::string& path) {
  return StartOnLoop(
      [=](auto& client, const auto& done) { client.Delete(path, ReportCode(done)); });
}

Future Scenario::StartRename(const std::string& source, const std::string& destination,
                             bool replace) {
  return StartOnLoop([=](auto& client, const auto& done) {
    client.Rename(source, destination, {replace}, ReportCode(done));
  });
}

Future Scenario::StartRmdir(const std::string& path) {
  return StartOnLoop([=](auto& client, const auto& done) { client.Rmdir(path, ReportCode(done)); });
}

Future Scenario::StartRemoveTree(const std::string& path) {
  return StartOnLoop([=](auto& client, const auto& done) {
    client.RemoveTree(path, {.permanent = true}, ReportCode(done));
  });
}

Future Scenario::StartTrashTree(const std::string& path) {
  return StartOnLoop([=](auto& client, const auto& done) {
    client.RemoveTree(path, {.permanent = false}, ReportCode(done));
  });
}

Future Scenario::StartRestore(const std::string& trash_id, const RestoreOptions& options) {
  return StartOnLoop([=](auto& client, const auto& done) {
    client.RestoreTrash(trash_id, options, ReportCode(done));
  });
}

Future Scenario::StartPurge(const std::string& trash_id) {
  return StartOnLoop(
      [=](auto& client, const auto& done) { client.PurgeTrash(trash_id, ReportCode(done)); });
}

std::vector<TrashedTree> Scenario::ListTrash() {
  std::vector<TrashedTree> trees;
  const Future listing = StartOnLoop([&](AsyncClient& client, const auto& done) {
    client.ListTrash([&trees, done](const Result<std::vector<TrashedTree>>& result) {
      if (result.ok()) trees = *result;
      done(result.code());
    });
  });
  EXPECT_EQ(Wait(listing), ErrorCode::kOk);
  return trees;
}

Future Scenario::StartControl(const pb::ControlRequest& request) {
  return StartOnLoop([request](auto& client, const auto& done) {
    SendControlRequest(client, request, 60s, ReportCode(done));
  });
}

Future Scenario::StartMigrate(const std::string& path, ShardId destination) {
  pb::ControlRequest request;
  request.mutable_migrate()->set_path(path);
  request.mutable_migrate()->set_destination(destination);
  return StartControl(request);
}

void Scenario::Create(const std::string& path) {
  EXPECT_EQ(Wait(StartCreate(path)), ErrorCode::kOk) << path;
}

void Scenario::CreateFiles(const std::string& directory, size_t file_count, size_t location_count) {
  std::vector<Future> futures;
  futures.reserve(file_count);
  for (size_t index = 0; index < file_count; ++index) {
    futures.push_back(StartCreate(fmt::format("{}/file-{}", directory, index), location_count));
  }
  for (const Future& future : futures) EXPECT_EQ(Wait(future), ErrorCode::kOk);
}

void Scenario::Mkdir(const std::string& path) {
  const Future future = StartOnLoop([=](auto& client, const auto& done) {
    client.Mkdir(path, {.parents = true, .exist_ok = true}, ReportCode(done));
  });
  EXPECT_EQ(Wait(future), ErrorCode::kOk) << path;
}

void Scenario::MkdirOnShard(const std::string& path, ShardId shard) {
  Mkdir(path);
  EXPECT_EQ(Wait(StartMigrate(path, shard)), ErrorCode::kOk) << path;
}

void Scenario::Split(const std::string& path, uint32_t fragment_count) {
  pb::ControlRequest request;
  request.mutable_split()->set_path(path);
  request.mutable_split()->set_fragment_count(fragment_count);
  EXPECT_EQ(Wait(StartControl(request)), ErrorCode::kOk) << path;
}

void Scenario::Merge(const std::string& path) {
  pb::ControlRequest request;
  request.mutable_merge()->set_path(path);
  EXPECT_EQ(Wait(StartControl(request)), ErrorCode::kOk) << path;
}

Result<EntryPage> Scenario::ReadPage(AsyncScan& scan) {
  Result<EntryPage> result = EntryPage();
  Wait(StartOnLoop([&](auto&, const auto& done) {
    scan.ReadPage([&result, done](Result<EntryPage> page) {
      result = std::move(page);
      done(result.code());
    });
  }));
  return result;
}

std::multiset<std::string> Scenario::ReadAll(AsyncScan& scan,
                                             const std::function<void()>& between_pages) {
  std::multiset<std::string> names;
  for (size_t previous_count = SIZE_MAX; previous_count != names.size(); between_pages()) {
    previous_count = names.size();
    const Result<EntryPage> page = ReadPage(scan);
    EXPECT_EQ(page.code(), ErrorCode::kOk);
    for (const NamedEntry& item : page.ok() ? *page : EntryPage()) names.insert(item.name);
  }
  return names;
}

std::multiset<std::string> Scenario::Walk(const std::string& path) {
  return ReadAll(*client_->Walk(path), [] {});
}

size_t Scenario::GetLeaderIndex(ShardId shard) {
  RIDGEWAY_CHECK(
      simulator_.RunUntil([&] { return cluster_.FindLeaderIndex(shard).has_value(); }, 30s));
  return cluster_.FindLeaderIndex(shard).value_or(0);
}

Machine& Scenario::GetLeaderMachine(ShardId shard) {
  return cluster_.GetMachine(GetLeaderIndex(shard));
}

const ShardState* Scenario::FindLeaderState(ShardId shard) {
  const std::optional<size_t> index = cluster_.FindLeaderIndex(shard);
  return index ? &cluster_.FindMember(*index)->replicas().FindReplica(shard)->state() : nullptr;
}

void Scenario::WaitForState(ShardId shard, absl::FunctionRef<bool(const ShardState&)> condition) {
  const auto is_reached = [&] {
    const ShardState* state = FindLeaderState(shard);
    return state != nullptr && condition(*state);
  };
  EXPECT_TRUE(simulator_.RunUntil(is_reached, 30s)) << "shard " << shard;
}

void Scenario::BlockCallsTo(const std::set<ShardId>& shards) {
  simulator_.GetNetwork().SetFilter([shards](const Message& message) {
    if (message.kind != MessageKind::kUrgentPeer && message.kind != MessageKind::kBulkPeer &&
        message.kind != MessageKind::kPeerDatagram) {
      return true;
    }
    std::string_view body = message.bytes;
    const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
    return !envelope || envelope->channel != PeerChannel::kCallRequest ||
           !shards.contains(ByteReader(body).ReadFixed<CallRequestHeader>().group);
  });
}

void Scenario::BlockCalls(const std::function<bool(ShardId, const pb::ShardCommand&)>& is_blocked) {
  BlockRequests([is_blocked](ShardId shard, const pb::ShardRequest& request) {
    return is_blocked(shard, request.command());
  });
}

void Scenario::BlockRequests(
    const std::function<bool(ShardId, const pb::ShardRequest&)>& is_blocked) {
  simulator_.GetNetwork().SetFilter([is_blocked](const Message& message) {
    if (message.kind != MessageKind::kUrgentPeer && message.kind != MessageKind::kPeerDatagram) {
      return true;
    }
    std::string_view body = message.bytes;
    const std::optional<PeerEnvelope> envelope = ConsumeEnvelope(body);
    if (!envelope || envelope->channel != PeerChannel::kCallRequest) return true;
    ByteReader reader(body);
    const ShardId shard = reader.ReadFixed<CallRequestHeader>().group;
    pb::ShardRequest request;
    request.ParseFromString(std::string(reader.remaining()));
    return shard == kControllerGroup || !is_blocked(shard, request);
  });
}

}  // namespace ridgeway::simulation
