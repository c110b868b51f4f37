#include "simulation/environment/simulator.h"

#include <fmt/core.h>

#include "base/check.h"

namespace ridgeway::simulation {

Simulator::~Simulator() {
  // Tasks and processes may use any machine in their destructors.
  CancelGroup(nullptr);
  for (Machine& machine : machines_) machine.StopProcess();
}

Machine& Simulator::AddMachine() {
  const size_t number = machines_.size() + 1;
  return AddMachine(*Address::Parse(
      fmt::format("10.{}.{}.{}:7000", number >> 16, number >> 8 & 0xff, number & 0xff)));
}

Machine& Simulator::AddMachine(const Address& address) {
  RIDGEWAY_CHECK(FindMachine(address) == nullptr);
  Machine& machine = machines_.emplace_back(*this, address);
  machines_by_address_[address] = &machine;
  return machine;
}

Machine* Simulator::FindMachine(const Address& address) {
  const auto iterator = machines_by_address_.find(address);
  return iterator == machines_by_address_.end() ? nullptr : iterator->second;
}

Process* Simulator::FindProcess(const Address& address) {
  Machine* machine = FindMachine(address);
  return machine == nullptr ? nullptr : machine->GetProcess();
}

ClientEndpoint& Simulator::AddClientEndpoint(Process& process, Principal principal) {
  client_endpoints_.push_back({&process, client_endpoints_.size(), std::move(principal)});
  return client_endpoints_.back();
}

}  // namespace ridgeway::simulation
