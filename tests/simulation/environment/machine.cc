#include "simulation/environment/machine.h"

#include "base/check.h"
#include "simulation/environment/simulator.h"

namespace ridgeway::simulation {

Process::Process(Simulator& simulator, const Address& address, Disk& disk,
                 const Duration& wall_clock_offset)
    : simulator_(simulator),
      address_(address),
      disk_(disk),
      loop_(simulator, disk, wall_clock_offset) {}

std::unique_ptr<ClientTransport> Process::CreateClientTransport(Principal principal,
                                                                uint8_t feature_version) {
  ClientEndpoint& endpoint = simulator_.AddClientEndpoint(*this, std::move(principal));
  endpoint.feature_version = feature_version;
  return std::make_unique<SimulatedClientTransport>(endpoint);
}

void Process::Stop() {
  loop_.Stop();
  while (!objects_.empty()) objects_.pop_back();
}

Machine::Machine(Simulator& simulator, const Address& address)
    : simulator_(simulator), address_(address), disk_(simulator.GetRandom()) {}

Process& Machine::Start() {
  RIDGEWAY_CHECK(!IsRunning());
  has_power_ = true;
  processes_.push_back(std::make_unique<Process>(simulator_, address_, disk_, wall_clock_offset_));
  process_ = processes_.back().get();
  // Alternate boots run with and without io_uring.
  disk_.SetAsyncWriteLoop(processes_.size() % 2 == 1 ? &process_->GetLoop() : nullptr);
  return *process_;
}

void Machine::Kill() {
  if (!IsRunning()) return;
  process_->GetLoop().InterruptDiskWork();
  process_->GetPeerNetwork().ResetConnections();
  StopProcess();
  disk_.CrashProcess();
}

void Machine::LosePower() {
  has_power_ = false;
  Kill();
  disk_.LosePower();
}

void Machine::Pause() {
  if (IsRunning()) process_->GetLoop().Pause();
}

void Machine::Resume() {
  if (IsRunning()) process_->GetLoop().Resume();
}

void Machine::StopProcess() {
  if (IsRunning()) std::exchange(process_, nullptr)->Stop();
}

}  // namespace ridgeway::simulation
