#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "simulation/environment/machine.h"
#include "simulation/environment/network.h"
#include "simulation/environment/scheduler.h"

namespace ridgeway::simulation {

// The CPU time that a node is charged for its messages.
struct CpuCosts {
  Duration client_frame = 2us;
  Duration client_reply = 7us;
  Duration peer_message{};  // For the sender, and again for the receiver.
  Duration byte{};          // In addition, for each byte of any of these.
};

// Any number of machines in one thread and in virtual time. The seed decides every latency and
// every fault. Simulators share no state, so each thread may run its own.
//
//   Simulator simulator(seed);
//   Machine& machine = simulator.AddMachine();
//   Process& process = machine.Start();
//   auto& server = process.Emplace<Server>(process.GetLoop(), process.GetPeerNetwork());
//   simulator.RunUntil([&] { return server.IsReady(); }, 10s);
//   machine.LosePower();  // Destroys `server`.
class Simulator : public Scheduler {
 public:
  explicit Simulator(uint64_t seed) : Scheduler(seed) {}
  ~Simulator();

  // The first form assigns the addresses 10.0.0.1:7000, 10.0.0.2:7000 and so on.
  Machine& AddMachine();
  Machine& AddMachine(const Address& address);

  size_t GetMachineCount() const { return machines_.size(); }
  Machine& GetMachine(size_t index) { return machines_.at(index); }

  // Each returns null if there is none.
  Machine* FindMachine(const Address& address);
  Process* FindProcess(const Address& address);

  Network& GetNetwork() { return network_; }
  CpuCosts& GetCpuCosts() { return cpu_costs_; }

  // For endpoints.cc and Process.
  ClientEndpoint& AddClientEndpoint(Process& process, Principal principal);
  ClientEndpoint& GetClientEndpoint(uint64_t id) { return client_endpoints_.at(id); }

 private:
  Network network_{*this};
  CpuCosts cpu_costs_;
  std::deque<ClientEndpoint> client_endpoints_;
  std::deque<Machine> machines_;
  absl::flat_hash_map<Address, Machine*> machines_by_address_;
};

}  // namespace ridgeway::simulation
