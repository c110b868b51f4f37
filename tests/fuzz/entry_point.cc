// Configure with clang++, -DRIDGEWAY_LIBFUZZER=ON and -DCMAKE_CXX_FLAGS=-fsanitize=fuzzer-no-link.

#include <cstdint>

#include "fuzz/targets.h"

// The first byte selects the target.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using ridgeway::fuzz::kTargets;
  if (size == 0) return 0;
  kTargets[data[0] % kTargets.size()]->run({reinterpret_cast<const char*>(data + 1), size - 1});
  return 0;
}
