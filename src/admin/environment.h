#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "ridgeway/client_config.h"
#include "ridgeway/status.h"

namespace ridgeway {

// What a command uses of the operating system, besides its clients and the files that its arguments
// name. The simulator overrides the methods to run the commands themselves in simulated time. So a
// command that talks to a cluster must use no other clock, source of randomness or thread.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual TimePoint Now();
  virtual void Sleep(Duration duration);
  virtual uint64_t GenerateRandom();
  virtual Result<ClientConfig> LoadConfig(const std::string& path);

  // Returns false, and sets errno, after an error.
  virtual bool WriteStandardOutput(std::string_view text);
  virtual void WriteStandardError(std::string_view text);

  // Runs each of `stages` on its own thread, and waits for all. The simulator runs them in
  // sequence, so with a small input a stage may wait only for earlier ones.
  virtual void RunPipeline(const std::vector<std::function<void()>>& stages);

  // Use these three through InterruptDeferral and IsInterrupted.
  virtual void DeferInterrupts();
  virtual void RestoreInterrupts();
  virtual bool IsInterrupted();
};

// Returns the calling thread's environment.
Environment& GetEnvironment();

// Replaces it. Null selects the operating system again.
void SetEnvironment(Environment* environment);

}  // namespace ridgeway
