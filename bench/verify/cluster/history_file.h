#pragma once

#include <functional>
#include <iosfwd>

#include "bench/verify/history.h"

// Histories as JSON Lines. Each is a line with "format_version" and "roots", and then one line for
// each operation. A file may hold many.
namespace ridgeway::verify {

Status WriteHistory(const History& history, std::ostream& output);

// Calls `visit` for each history, and holds one at a time. Stops at the first error. Fails with
// invalid_argument and the line number for malformed input, and for input with no history.
Status ReadHistories(std::istream& input, const std::function<Status(const History&)>& visit);

}  // namespace ridgeway::verify
