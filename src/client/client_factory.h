#pragma once

#include <memory>

#include "client/routing/seeds.h"
#include "ridgeway/async_client.h"
#include "runtime/client_transport.h"
#include "runtime/event_loop.h"

namespace ridgeway {

class CallScheduler;

// Creates a client that uses no clock, randomness or network but `loop` and `transport`, so that
// the simulator runs the production client. The seeds and the credential
// path in `config` are ignored. `loop` must outlive the client.
std::unique_ptr<AsyncClient> CreateAsyncClient(EventLoop& loop,
                                               std::unique_ptr<ClientTransport> transport,
                                               const Seeds& seeds, const ClientConfig& config);

// The same for one of many clients of a loop, which cost less if they share `scheduler`.
std::unique_ptr<AsyncClient> CreateAsyncClient(std::shared_ptr<CallScheduler> scheduler,
                                               std::unique_ptr<ClientTransport> transport,
                                               const Seeds& seeds, const ClientConfig& config);

}  // namespace ridgeway
