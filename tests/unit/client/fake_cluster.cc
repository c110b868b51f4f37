#include "unit/client/fake_cluster.h"

#include "client/client_factory.h"
#include "protocol/control.pb.h"
#include "protocol/page.h"
#include "unit/routing/test_routes.h"

namespace ridgeway {
namespace {

constexpr size_t kPageEntryCount = 50;
constexpr NodeId kNodeCount = 3 * FakeCluster::kShardCount;
const Principal kAdmin{.role = Role::kAdmin};

}  // namespace

class FakeCluster::Node : public ClientPort::Handler {
 public:
  Node(FakeCluster& cluster, NodeId id, ClientPort& port)
      : cluster_(cluster), id_(id), port_(port) {
    port.SetHandler(this);
  }

  void OnClientFrame(GroupId destination, const ClientOrigin& origin, std::string_view frame,
                     TimePoint /*arrival*/) override {
    ++cluster_.frame_count;
    ASSERT_LE(frame.size(), kMaxRequestFrameBytes);
    ByteReader reader(frame);
    std::string replies;
    while (!reader.empty()) {
      Request request;
      ASSERT_TRUE(DecodeRequest(reader, request));
      if (request.operation == Operation::kReleaseResults) return;
      cluster_.HandleRequest(id_, destination, request, replies);
    }
    port_.Send(origin, replies);
  }

 private:
  FakeCluster& cluster_;
  NodeId id_;
  ClientPort& port_;
};

FakeCluster::FakeCluster(simulation::Simulator& simulator) : simulator_(simulator) {
  for (NodeId node = 1; node <= kNodeCount; ++node) {
    simulation::Process& process = simulator.AddMachine().Start();
    process.Emplace<Node>(*this, node, process.GetClientPort());
  }
  for (ShardId shard = 1; shard <= kShardCount; ++shard) leaders[shard] = 3 * shard - 2;
  entries["/"] = {.id = kRootId, .type = EntryType::kDirectory};
  true_routes.PutRoute(MakeRoute("/", kRootId, kFirstShard, ++last_version_));
  PublishRoutes();
}

std::vector<Address> FakeCluster::GetAddresses() {
  std::vector<Address> addresses;
  for (NodeId node = 1; node <= kNodeCount; ++node)
    addresses.push_back(GetMachine(node).GetAddress());
  return addresses;
}

void FakeCluster::AssignRoute(const std::string& prefix, ShardId shard, HashRange range) {
  if (!entries.contains(prefix)) AddEntry(prefix, {.type = EntryType::kDirectory});
  pb::Route route = MakeRoute(prefix, entries[prefix].id, shard, ++last_version_, range);
  const std::vector<pb::Route> former_routes = true_routes.FindFragments(prefix);
  true_routes.PutRoute(route);
  route.clear_prefix();
  for (const pb::Route& former : former_routes) {
    forwarding_records_[{former.shard(), route.directory_id()}] = route;
  }
}

void FakeCluster::PublishRoutes() {
  node_table = RouteTable(kHashSeed);
  for (const pb::Route& route : true_routes.GetAllRoutes()) node_table.PutRoute(route);
}

void FakeCluster::AddEntry(const std::string& path, Entry entry) {
  entry.id = MakeEntryId(kFirstShard, ++last_version_);
  entries[path] = std::move(entry);
  children_[std::string(GetParentPath(path))].emplace(HashName(kHashSeed, GetBaseName(path)),
                                                      GetBaseName(path));
}

void FakeCluster::RemoveEntry(const std::string& path) {
  entries.erase(path);
  children_[std::string(GetParentPath(path))].erase(
      {HashName(kHashSeed, GetBaseName(path)), std::string(GetBaseName(path))});
}

size_t FakeCluster::CountAttempts(ShardId shard) const {
  return std::ranges::count(attempts, shard, &Attempt::shard);
}

void FakeCluster::HandleRequest(NodeId node, GroupId destination, const Request& request,
                                std::string& frame) {
  Answer answer = destination == kNodeService ? AnswerRouteQuery(request)
                                              : AnswerAtShard(node, destination, request);
  std::string routes;
  if (answer.reply.disposition != Disposition::kAnswered) {
    AddLocations(answer.update);
    routes = answer.update.SerializeAsString();
  }
  answer.reply.request_id = request.request_id;
  answer.reply.send_interval_us = send_interval / 1us;
  answer.reply.send_interval_lifetime_ms = 2 * send_interval / 1ms;
  answer.reply.entry = answer.entry;
  if (answer.reply.routes.empty()) answer.reply.routes = routes;
  answer.reply.payload = answer.payload;
  AppendReply(answer.reply, frame);
}

FakeCluster::Answer FakeCluster::AnswerRouteQuery(const Request& request) {
  pb::ControlRequest control;
  EXPECT_TRUE(control.ParseFromString(std::string(request.payload)));
  if (!control.has_route_query()) {
    return {.reply = {.error = ErrorCode::kPermissionDenied}, .payload = "needs the admin role"};
  }
  const pb::RouteQuery& query = control.route_query();
  pb::ControlReply reply;
  const RouteKey key{query.directory(), query.hash()};
  if (query.omit_scope()) {
    node_table.AddRoutes(key, kAdmin, *reply.mutable_routes());
  } else {
    node_table.AddRouteScope(key, kAdmin, *reply.mutable_routes());
  }
  AddLocations(*reply.mutable_routes());
  return {.payload = reply.SerializeAsString()};
}

void FakeCluster::AddLocations(pb::RouteUpdate& update) {
  update.set_hash_seed(kHashSeed);
  if (reports_issue_time) update.set_issue_time_us(simulator_.Now().time_since_epoch() / 1us);
  for (const auto& [shard, leader] : leaders) {
    pb::GroupLocation& group = *update.add_groups();
    group.set_group(shard);
    group.set_leader(leader);
    std::vector<NodeId> nodes = {3 * shard - 2, 3 * shard - 1, 3 * shard};
    if (learners.contains(shard)) nodes.push_back(learners[shard]);
    for (const NodeId node : nodes) {
      pb::ReplicaLocation& replica = *group.add_replicas();
      replica.set_node(node);
      replica.set_address(GetMachine(node).GetAddress().ToString());
    }
  }
}

FakeCluster::Answer FakeCluster::AnswerAtShard(NodeId node, ShardId shard, const Request& request) {
  attempts.push_back({shard, node, request.operation, std::string(request.path), request.write_id});
  Answer answer;
  answer.reply.request_id = request.request_id;
  if (script && script(attempts.back(), answer.reply)) {
    node_table.AddRoutes(GetRouteKey(kHashSeed, request), kAdmin, answer.update);
    return answer;
  }
  const bool is_write = IsWrite(request.operation);
  if (node != leaders[shard] && (is_write || !GetMachine(leaders[shard]).IsRunning())) {
    return {.reply = {.disposition = Disposition::kNotLeader}};
  }
  if (!is_write) return ExecuteRequest(shard, request);
  const auto [record, is_new] =
      retry_records_.try_emplace({shard, request.write_id.client, request.write_id.sequence});
  if (is_new) record->second = ExecuteRequest(shard, request);
  return record->second;
}

void FakeCluster::AddRedirect(ShardId shard, const Request& request, pb::RouteUpdate& update) {
  const RouteKey key = GetRouteKey(kHashSeed, request);
  node_table.AddRoutes(key, kAdmin, update);
  for (std::string_view path = key.directory; !IsRootPath(path); path = GetParentPath(path)) {
    const std::vector<pb::Route> fragments = true_routes.FindFragments(path);
    if (!fragments.empty() && FindShard(true_routes, GetEntryRouteKey(kHashSeed, path)) == shard) {
      return update.mutable_shard_routes()->Add(fragments.begin(), fragments.end());
    }
  }
  const auto record = forwarding_records_.find({shard, request.route.directory_id});
  if (record != forwarding_records_.end()) *update.add_shard_routes() = record->second;
}

FakeCluster::Answer FakeCluster::ExecuteRequest(ShardId shard, const Request& request) {
  Answer answer;
  const RouteKey key = GetRouteKey(kHashSeed, request);
  const pb::Route owner = true_routes.FindRoute(key).value_or(pb::Route());
  if (owner.shard() != shard) {
    answer.reply.disposition = Disposition::kNotOwner;
    AddRedirect(shard, request, answer.update);
    return answer;
  }
  const std::string path(request.path);
  const bool is_mkdir = request.operation == Operation::kMkdir;
  if (is_mkdir || request.operation == Operation::kCreate) {
    const auto parent = entries.find(std::string(GetParentPath(path)));
    if (parent == entries.end()) return {.reply = {.error = ErrorCode::kNotFound}};
    if (!parent->second.is_directory()) return {.reply = {.error = ErrorCode::kNotDirectory}};
    if (entries.contains(path)) {
      answer.reply.error = ErrorCode::kExists;
    } else {
      AddEntry(path, {.type = is_mkdir ? EntryType::kDirectory : EntryType::kFile});
    }
  }
  if (!entries.contains(path)) return {.reply = {.error = ErrorCode::kNotFound}};
  AppendEntry(entries[path], answer.entry);
  if (request.operation == Operation::kDelete) entries.erase(path);
  if (request.operation == Operation::kList || request.operation == Operation::kWalk) {
    answer.payload = ReadPage(request, owner.prefix() == path ? owner.last_hash() : kMaxNameHash);
  }
  return answer;
}

// Every subdirectory of a walk becomes a continuation.
std::string FakeCluster::ReadPage(const Request& request, NameHash partition_last_hash) {
  const std::string directory(request.path);
  const auto& children = children_[directory];
  ScanCursor cursor = request.cursor;
  cursor.directory_id = entries[directory].id;
  const NameHash last_hash = std::min(cursor.last_hash, partition_last_hash);
  std::string page;
  if (request.operation == Operation::kWalk && request.cursor.directory_id == 0) {
    AppendPageWalkRoot(cursor.directory_id, page);
  }
  size_t entry_count = 0;
  for (auto child = children.upper_bound({cursor.hash, std::string(cursor.name)});
       child != children.end() && child->first <= last_hash; ++child) {
    if (entry_count++ ==
        (request.max_entry_count > 0 ? request.max_entry_count : kPageEntryCount)) {
      AppendPageContinuation("", cursor, page);
      return page;
    }
    std::tie(cursor.hash, cursor.name) = *child;
    const Entry& entry = entries[JoinPath(directory, child->second)];
    if (request.filter == WalkFilter::kAllEntries) AppendPageEntry(child->second, entry, page);
    if (request.operation == Operation::kList) continue;
    AppendPageTotals({!entry.is_directory(), entry.is_directory(), entry.size}, page);
    if (entry.is_directory()) AppendPageContinuation(child->second, {entry.id}, page);
  }
  if (last_hash < cursor.last_hash) {
    AppendPageContinuation("", {cursor.directory_id, last_hash + 1, {}, cursor.last_hash}, page);
  }
  return page;
}

std::unique_ptr<AsyncClient> ClientFixture::CreateClient(const ClientConfig& config) {
  struct Transport final : ClientTransport {
    explicit Transport(ClientFixture& owner) : fixture(owner) {}
    void SetHandler(Handler* handler) override { inner->SetHandler(handler); }
    HostCache* GetHostCache() override { return fixture.host_cache_; }
    void Send(const Address& node, GroupId destination, std::string_view frame,
              Delivery delivery) override {
      if (delivery == Delivery::kDatagram) return inner->Send(node, destination, frame, delivery);
      ++fixture.stream_frame_count_;
      if (fixture.drops_stream_frames_) return;
      if (fixture.stream_delay_ == 0s) return inner->Send(node, destination, frame, delivery);
      fixture.client_process_.GetLoop().StartTimer(
          fixture.stream_delay_, guard.Wrap([=, this, bytes = std::string(frame)] {
            inner->Send(node, destination, bytes, delivery);
          }));
    }

    ClientFixture& fixture;
    const std::unique_ptr<ClientTransport> inner = fixture.client_process_.CreateClientTransport();
    CallbackGuard guard;
  };
  return CreateAsyncClient(client_process_.GetLoop(), std::make_unique<Transport>(*this),
                           {cluster_.GetAddresses()}, config);
}

}  // namespace ridgeway
