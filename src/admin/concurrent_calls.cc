#include "admin/concurrent_calls.h"

#include "client/blocking_driver.h"

namespace ridgeway {

Status RunConcurrentCalls(Client& client, size_t call_count, CallStarter start_call) {
  // Each call may be a transaction on many shards.
  constexpr size_t kMaxPendingCount = 64;
  if (call_count == 0) return {};
  size_t started_count = 0;
  size_t finished_count = 0;
  Status first_error;
  std::function<void()> start_calls;
  return client.driver().Await<Status>([&](AsyncClient& async_client, const auto& done) {
    start_calls = [&, done] {
      if (finished_count == call_count) return done(first_error);
      while (started_count < std::min(call_count, finished_count + kMaxPendingCount)) {
        start_call(async_client, started_count++, [&](Status status) {
          if (first_error.ok()) first_error = std::move(status);
          ++finished_count;
          start_calls();
        });
      }
    };
    start_calls();
  });
}

}  // namespace ridgeway
