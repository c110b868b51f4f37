#pragma once

#include <absl/functional/function_ref.h>

#include "ridgeway/async_client.h"
#include "ridgeway/client.h"

namespace ridgeway {

using CallStarter = absl::FunctionRef<void(AsyncClient&, size_t index, StatusCallback done)>;

// Runs all of `call_count` calls, a bounded number at a time. Returns the first error.
Status RunConcurrentCalls(Client& client, size_t call_count, CallStarter start_call);

}  // namespace ridgeway
