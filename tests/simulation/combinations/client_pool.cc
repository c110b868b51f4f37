#include "simulation/combinations/client_pool.h"

#include <array>

#include "client/client_factory.h"

namespace ridgeway::simulation {
namespace {

constexpr std::array<Duration, 4> kTimeouts = {700ms, 2s, 5s, 10s};
constexpr double kRestartProbability = 0.003;  // For each call.
constexpr uint64_t kMaxFileSize = 1000;

}  // namespace

ClientPool::ClientPool(Simulator& simulator, SimulatedCluster& cluster)
    : simulator_(simulator),
      cluster_(cluster),
      random_(simulator.GetRandom()),
      clients_(kTimeouts.size()) {
  while (addresses_.size() < clients_.size()) {
    addresses_.push_back(simulator.AddMachine().Start().GetAddress());
  }
}

// A new client has empty caches, and the seeds of the nodes that were added.
AsyncClient& ClientPool::SelectClient() {
  const size_t index = random_.GenerateBelow(clients_.size());
  if (clients_[index] == nullptr || random_.GenerateBool(kRestartProbability)) {
    Process& process = *simulator_.FindProcess(addresses_[index]);
    clients_[index] =
        &process.Adopt(CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(),
                                         {cluster_.GetAddresses()}, {.timeout = kTimeouts[index]}));
  }
  return *clients_[index];
}

ClientPool::CallHandle ClientPool::BeginCall(CallRecord record) {
  ++call_count_;
  record.start_time = simulator_.Now();
  call_started.Emit(record);
  return pending_calls_.insert(pending_calls_.end(), std::move(record));
}

void ClientPool::EndCall(CallHandle call, const Callback& done) {
  const CallRecord record = std::move(*call);
  pending_calls_.erase(call);
  call_ended.Emit(record);
  if (done) done(record);
}

void ClientPool::CreateFile(const std::string& path, bool replaces, size_t padding_count,
                            Callback done) {
  CallRecord record{.operation = "create",
                    .path = path,
                    .replaces = replaces,
                    .size = random_.GenerateBetween(1, kMaxFileSize)};
  CreateOptions options{.size = record.size, .replace = replaces};
  for (uint64_t count = random_.GenerateBetween(1, 2); count > 0; --count) {
    options.locations.push_back({kTrackedServer, record.new_objects.emplace_back(++last_object_)});
  }
  for (size_t count = 0; count < padding_count; ++count) {
    options.locations.push_back({kTrackedServer + 1, random_.Generate()});
  }
  StartCall(std::move(record), std::move(done), [&](AsyncClient& client, const auto& callback) {
    client.Create(path, options, callback);
  });
}

void ClientPool::UpdateFile(const std::string& path, const Entry& entry, Callback done) {
  const uint64_t size = random_.GenerateBetween(1, kMaxFileSize);
  std::vector<Location> locations = entry.locations;
  locations.front() = {kTrackedServer, ++last_object_};
  StartCall({.operation = "update", .path = path, .size = size, .new_objects = {last_object_}},
            std::move(done), [&](AsyncClient& client, const auto& callback) {
              client.Update(path,
                            {.size = size, .locations = locations, .if_version = entry.version},
                            callback);
            });
}

void ClientPool::Lookup(const std::string& path, Callback done) {
  StartCall({"lookup", path}, std::move(done),
            [&](AsyncClient& client, const auto& callback) { client.Lookup(path, {}, callback); });
}

void ClientPool::Mkdir(const std::string& path, Callback done) {
  StartCall({"mkdir", path}, std::move(done),
            [&](AsyncClient& client, const auto& callback) { client.Mkdir(path, {}, callback); });
}

void ClientPool::Rename(const std::string& path, const std::string& destination, bool replaces,
                        Callback done) {
  StartCall({"rename", path, destination, replaces}, std::move(done),
            [&](AsyncClient& client, const auto& callback) {
              client.Rename(path, destination, {replaces}, callback);
            });
}

void ClientPool::Delete(const std::string& path, Callback done) {
  StartCall({"delete", path}, std::move(done),
            [&](AsyncClient& client, const auto& callback) { client.Delete(path, callback); });
}

void ClientPool::RemoveTree(const std::string& path, bool is_permanent, Callback done) {
  StartCall({is_permanent ? "remove_tree" : "trash_tree", path}, std::move(done),
            [&](AsyncClient& client, const auto& callback) {
              client.RemoveTree(path, {is_permanent}, callback);
            });
}

void ClientPool::PurgeTrash(const std::string& id, Callback done) {
  StartCall({"purge_trash", id}, std::move(done),
            [&](AsyncClient& client, const auto& callback) { client.PurgeTrash(id, callback); });
}

void ClientPool::SetQuota(const std::string& path, const QuotaLimits& limits, Callback done) {
  StartCall({"set_quota", path}, std::move(done), [&](AsyncClient& client, const auto& callback) {
    client.SetQuota(path, limits, callback);
  });
}

void ClientPool::GetQuota(const std::string& path, Callback done) {
  StartCall({"get_quota", path}, std::move(done),
            [&](AsyncClient& client, const auto& callback) { client.GetQuota(path, callback); });
}

}  // namespace ridgeway::simulation
