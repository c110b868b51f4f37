#pragma once

#include <memory>
#include <optional>
#include <string>

#include "admin/environment.h"
#include "client/context_impl.h"
#include "simulation/combinations/fiber.h"
#include "simulation/environment/simulator.h"

namespace ridgeway::simulation {

// Blocking code on a simulated machine of its own: a script of a feature, or one run of the command
// line. While it runs, the product's clients and commands use the simulated network and clock.
class Actor final : public Environment, private ContextFactory {
 public:
  // Schedules `body`. Each configuration file that it loads has the contents `config`.
  Actor(Simulator& simulator, ClientConfig config, std::function<void(Actor&)> body);

  ~Actor() override;

  // For the configuration files that it loads later.
  void AddSeeds(const std::vector<Address>& addresses);

  // Its later clients have `principal` instead of the admin role. Commands read the grants from
  // `credential_path`.
  void SetCredential(Principal principal, std::string credential_path);

  const Principal& principal() const { return principal_; }
  const std::string& credential_path() const { return config_.credential_path; }

  bool is_finished() const { return fiber_ == nullptr; }
  const Address& address() const { return process_.GetAddress(); }
  const std::string& standard_output() const { return standard_output_; }
  const std::string& standard_error() const { return standard_error_; }

  // Blocks the body until Wake is called or `timeout` has passed.
  void Block(Duration timeout);
  void Wake();

  // SIGINT. Returns false if the program does not handle it at present.
  bool Interrupt();

  TimePoint Now() override { return simulator_.Now(); }
  void Sleep(Duration duration) override;

 private:
  class Context;

  uint64_t GenerateRandom() override { return simulator_.GetRandom().Generate(); }
  Result<ClientConfig> LoadConfig(const std::string& /*path*/) override { return config_; }
  bool WriteStandardOutput(std::string_view text) override;
  void WriteStandardError(std::string_view text) override { standard_error_ += text; }
  void RunPipeline(const std::vector<std::function<void()>>& stages) override;
  void DeferInterrupts() override { defers_interrupts_ = true; }
  void RestoreInterrupts() override { defers_interrupts_ = false; }
  bool IsInterrupted() override { return is_interrupted_; }
  std::unique_ptr<ClientContext::Impl> CreateContext() override;

  void ScheduleResumption(Duration delay);

  Simulator& simulator_;
  Process& process_;
  ClientConfig config_;
  Principal principal_{"admin", Role::kAdmin};
  std::unique_ptr<Fiber> fiber_;
  Scheduler::EventId resumption_ = 0;  // 0 while the body runs, and after it has returned.
  std::string standard_output_;
  std::string standard_error_;
  bool wakes_after_event_ = false;
  bool defers_interrupts_ = false;
  bool is_interrupted_ = false;
};

}  // namespace ridgeway::simulation
