#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "base/path.h"

namespace ridgeway {

enum class Role : uint8_t { kClient, kAdmin, kNode };
enum class Access : uint8_t { kRead, kWrite };  // kWrite includes kRead.

struct Grant {
  std::string prefix;  // Canonical.
  Access access = Access::kRead;
};

// The authenticated holder of a credential.
struct Principal {
  std::string name;
  Role role = Role::kClient;
  std::vector<Grant> grants;  // The admin and node roles need none.

  bool Permits(std::string_view path, Access access) const {
    return role != Role::kClient || std::ranges::any_of(grants, [&](const Grant& grant) {
             return grant.access >= access && HasPathPrefix(path, grant.prefix);
           });
  }
};

}  // namespace ridgeway
