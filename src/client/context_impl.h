#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "ridgeway/async_client.h"
#include "runtime/event_loop.h"
#include "runtime/security/credential_file.h"

namespace ridgeway {

// The event loop and the network of a context: those of Linux, or those of the simulator.
class ClientContext::Impl {
 public:
  virtual ~Impl() = default;

  virtual EventLoop& loop() = 0;

  // These four have the contracts of LinuxEventLoop's methods.
  virtual void Run() = 0;
  virtual void RunOnce(Duration max_wait) = 0;
  virtual void Stop() = 0;
  virtual void Post(Task task) = 0;

  virtual Result<std::unique_ptr<AsyncClient>> OpenClient(
      const ClientConfig& config, const std::shared_ptr<CredentialFile>& credential_file,
      const std::function<bool()>& is_interrupted) = 0;

 private:
  friend class ClientContext;

  std::thread thread_;
  std::atomic<bool> is_thread_stopping_ = false;
};

class ContextFactory {
 public:
  virtual ~ContextFactory() = default;
  virtual std::unique_ptr<ClientContext::Impl> CreateContext() = 0;
};

// Makes ClientContext::Create use `factory` on the calling thread. Null selects Linux again.
void SetContextFactory(ContextFactory* factory);

}  // namespace ridgeway
