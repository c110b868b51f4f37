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

  // Those of the credential's Identity, if the principal was decoded from one.
  uint64_t serial = 0;
  int64_t expires_at_s = 0;

  bool Permits(std::string_view path, Access access) const {
    return role != Role::kClient || std::ranges::any_of(grants, [&](const Grant& grant) {
             return grant.access >= access && HasPathPrefix(path, grant.prefix);
           });
  }
};

}  // namespace ridgeway
