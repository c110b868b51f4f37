#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "ridgeway/operations.h"
#include "ridgeway/status.h"

namespace ridgeway::bench {

enum class TraceOperation : uint8_t { kLookup, kCreate, kDelete, kRename, kMkdir, kRmdir, kList };

struct TraceRequest {
  uint64_t line_number = 0;
  uint64_t at_us = 0;
  TraceOperation operation = TraceOperation::kLookup;
  std::optional<ErrorCode> expected_code;  // Empty: any answer.
  bool replace = false;
  std::string path;
  std::string destination;
  CreateOptions create_options;
};

struct Trace {
  std::vector<std::vector<TraceRequest>> requests_by_client;  // Each in the order of the file.
  uint64_t request_count = 0;
  uint64_t last_at_us = 0;
};

// Reads JSON Lines from `descriptor`, which it does not close. Fails at the first bad line, with
// its number, and for a trace without a request.
Result<Trace> ReadTrace(int descriptor);

}  // namespace ridgeway::bench
