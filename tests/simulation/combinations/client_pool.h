#pragma once

#include <any>
#include <list>
#include <string>
#include <string_view>

#include "ridgeway/async_client.h"
#include "simulation/combinations/state_observer.h"

namespace ridgeway::simulation {

// One call of a client, as the checkers see it.
struct CallRecord {
  std::string_view operation;  // The name of the Python method, or "trash_tree".
  std::string path;            // For the trash, the id of the tree.
  std::string destination;
  bool replaces = false;
  uint64_t size = 0;
  std::vector<ObjectId> new_objects;

  TimePoint start_time;
  Status status;
  std::any value;  // Of a Result that is ok.

  template <typename Value>
  const Value& GetValue() const {
    return std::any_cast<const Value&>(value);
  }
};

// Production clients with short and long timeouts. Each call takes a random one.
class ClientPool {
 public:
  using Callback = std::function<void(const CallRecord&)>;

  ClientPool(Simulator& simulator, SimulatedCluster& cluster);

  // Calls `start(client, callback)`, where `callback` takes a Status or any Result.
  template <typename Start>
  void StartCall(CallRecord record, Callback done, const Start& start) {
    const auto call = BeginCall(std::move(record));
    start(SelectClient(), [this, call, done = std::move(done)]<typename Outcome>(Outcome outcome) {
      if constexpr (std::is_same_v<Outcome, Status>) {
        call->status = std::move(outcome);
      } else {
        call->status = outcome.status();
        if (outcome.ok()) call->value = *std::move(outcome);
      }
      EndCall(call, done);
    });
  }

  // These follow the rules of ownership: each write has new objects.
  void CreateFile(const std::string& path, bool replaces, size_t padding_count, Callback done = {});
  void UpdateFile(const std::string& path, const Entry& entry, Callback done = {});

  void Lookup(const std::string& path, Callback done = {});
  void Mkdir(const std::string& path, Callback done = {});
  void Rename(const std::string& path, const std::string& destination, bool replaces,
              Callback done = {});
  void Delete(const std::string& path, Callback done = {});
  void RemoveTree(const std::string& path, bool is_permanent, Callback done = {});
  void PurgeTrash(const std::string& id, Callback done = {});
  void SetQuota(const std::string& path, const QuotaLimits& limits, Callback done = {});
  void GetQuota(const std::string& path, Callback done = {});

  const std::list<CallRecord>& pending_calls() const { return pending_calls_; }
  const std::vector<Address>& addresses() const { return addresses_; }
  uint64_t call_count() const { return call_count_; }

  Signal<CallRecord> call_started;
  Signal<CallRecord> call_ended;

 private:
  using CallHandle = std::list<CallRecord>::iterator;

  AsyncClient& SelectClient();
  CallHandle BeginCall(CallRecord record);
  void EndCall(CallHandle call, const Callback& done);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  Random& random_;
  std::vector<Address> addresses_;
  std::vector<AsyncClient*> clients_;  // One for each address.
  std::list<CallRecord> pending_calls_;
  uint64_t call_count_ = 0;
  ObjectId last_object_ = 0;
};

}  // namespace ridgeway::simulation
