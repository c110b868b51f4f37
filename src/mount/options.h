#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.h"
#include "ridgeway/attributes.h"

namespace ridgeway::mount {

struct Owner {
  uint32_t uid = 0;
  uint32_t gid = 0;
};

struct Options {
  std::string root_path = "/";  // Canonical.
  Duration directory_ttl = 5s;
  Duration file_ttl = 0s;
  Duration conflict_timeout = 10s;  // For how long a call is repeated after conflicts.
  size_t max_cached_names = 500'000;
  std::optional<Layout> default_layout;  // Of files that have no layout.
  Owner default_owner;                   // Of entries that have no owner.
};

}  // namespace ridgeway::mount
