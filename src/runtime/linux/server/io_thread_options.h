#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace ridgeway {

struct IoThreadOptions {
  Duration poll_interval = 100us;    // Must be positive.
  std::optional<size_t> core_index;  // See PinToCore.
  // Ignores OffloadPolicy, so that tests reach the thread without a load. Off, because the thread
  // then delays each request and never sleeps. See journal/design/io-thread.md.
  bool is_always_active = false;
};

}  // namespace ridgeway
