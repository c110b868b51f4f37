#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>

#include "admin/cut/cluster_cut.h"

namespace ridgeway {

// Runs `work`, and keeps `cut` pinned from another thread for as long as that takes. `work` may use
// the cut only while it holds the mutex that it gets. That thread also calls `on_keep_alive`
// about twice a second, with the mutex.
Status RunWithKeepAlive(
    ClusterCut& cut, absl::FunctionRef<Status(std::mutex& cut_mutex)> work,
    absl::FunctionRef<void()> on_keep_alive = [] {});

}  // namespace ridgeway
