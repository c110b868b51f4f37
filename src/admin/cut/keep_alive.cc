#include "admin/cut/keep_alive.h"

#include <condition_variable>

#include "admin/environment.h"

namespace ridgeway {

Status RunWithKeepAlive(ClusterCut& cut, absl::FunctionRef<Status(std::mutex& cut_mutex)> work,
                        absl::FunctionRef<void()> on_keep_alive) {
  constexpr Duration kInterval = 500ms;
  std::mutex mutex;
  std::condition_variable finished;
  std::optional<Status> result;
  const auto run_work = [&] {
    Status status = work(mutex);
    const std::lock_guard lock(mutex);
    result = std::move(status);
    finished.notify_one();
  };
  const auto keep_alive = [&] {
    std::unique_lock lock(mutex);
    while (!finished.wait_for(lock, kInterval, [&] { return result.has_value(); })) {
      cut.KeepAlive();
      on_keep_alive();
    }
  };
  GetEnvironment().RunPipeline({run_work, keep_alive});
  return *std::move(result);
}

}  // namespace ridgeway
