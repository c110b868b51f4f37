#pragma once

#include "base/time.h"

namespace ridgeway {

// Of a ticket under the initial key, which the controller can retire only after that time.
inline constexpr Duration kInitialKeyTicketLifetime = 100s;

}  // namespace ridgeway
