#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/address.h"
#include "runtime/principal.h"
#include "simulation/environment/disk.h"
#include "simulation/environment/endpoints.h"
#include "simulation/environment/simulated_loop.h"

namespace ridgeway::simulation {

class Simulator;

// One run of a program, from Machine::Start to its crash. The object lives as long as the
// simulator: after the crash its interfaces accept calls, send nothing and call nothing.
class Process {
 public:
  Process(Simulator& simulator, const Address& address, Disk& disk,
          const Duration& wall_clock_offset);

  Simulator& GetSimulator() { return simulator_; }
  const Address& GetAddress() const { return address_; }
  SimulatedLoop& GetLoop() { return loop_; }
  FileSystem& GetFileSystem() { return disk_; }
  SimulatedPeerNetwork& GetPeerNetwork() { return peer_network_; }
  SimulatedClientPort& GetClientPort() { return client_port_; }

  // A process may have any number of them.
  std::unique_ptr<ClientTransport> CreateClientTransport(Principal principal = {"admin",
                                                                                Role::kAdmin},
                                                         uint8_t feature_version = kFeatureVersion);

  // Keeps `object` until the crash. Objects are destroyed in reverse order, after the pending
  // tasks.
  template <typename T>
  T& Adopt(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  template <typename T, typename... Arguments>
  T& Emplace(Arguments&&... arguments) {
    return Adopt(std::make_unique<T>(std::forward<Arguments>(arguments)...));
  }

 private:
  friend class Machine;

  void Stop();

  Simulator& simulator_;
  const Address address_;
  Disk& disk_;
  SimulatedLoop loop_;
  SimulatedPeerNetwork peer_network_{*this};
  SimulatedClientPort client_port_{*this};
  std::vector<std::shared_ptr<void>> objects_;
};

// An address, a disk and a wall clock, with at most one running process.
//
// A crash may interrupt a background task between any two disk operations. It destroys the
// process's objects, so a process that wants to exit calls Kill through Simulator::Schedule.
class Machine {
 public:
  Machine(Simulator& simulator, const Address& address);

  const Address& GetAddress() const { return address_; }
  Disk& GetDisk() { return disk_; }

  // Requires that no process runs.
  Process& Start();

  // Null if no process runs.
  Process* GetProcess() { return process_; }
  bool IsRunning() const { return process_ != nullptr; }
  bool HasPower() const { return has_power_; }

  // SIGKILL: unsynced data stays in the page cache, peers get OnPeerDisconnected, and clients get
  // OnUnreachable when they send. Does nothing if no process runs.
  void Kill();

  // Silent until the next Start. Drops, reorders and tears unsynced data.
  void LosePower();

  // SIGSTOP and SIGCONT: messages and timers wait, and the clocks keep running. Each does nothing
  // if no process runs.
  void Pause();
  void Resume();

  void JumpWallClock(Duration offset) { wall_clock_offset_ += offset; }

 private:
  friend class Simulator;

  void StopProcess();

  Simulator& simulator_;
  const Address address_;
  Disk disk_;
  Duration wall_clock_offset_{};
  bool has_power_ = true;
  std::vector<std::unique_ptr<Process>> processes_;
  Process* process_ = nullptr;
};

}  // namespace ridgeway::simulation
