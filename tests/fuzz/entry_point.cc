// The libFuzzer program that scripts/fuzz runs. RIDGEWAY_FUZZ_TARGET selects the target; without
// it, the program lists the targets. The target's valid input is written to
// RIDGEWAY_FUZZ_SEED_FILE.
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <iostream>

#include "fuzz/targets.h"

namespace ridgeway::fuzz {
namespace {

const Target& GetSelectedTarget() {
  const char* name = std::getenv("RIDGEWAY_FUZZ_TARGET");
  for (const Target* target : kTargets) {
    if (name != nullptr && target->name == name) return *target;
  }
  for (const Target* target : kTargets) std::cout << target->name << '\n';
  std::exit(name == nullptr ? EXIT_SUCCESS : EXIT_FAILURE);
}

const Target* selected_target = nullptr;

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  selected_target = &GetSelectedTarget();
  if (const char* seed_path = std::getenv("RIDGEWAY_FUZZ_SEED_FILE")) {
    std::ofstream(seed_path, std::ios::binary) << selected_target->make_valid_input();
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  selected_target->run({reinterpret_cast<const char*>(data), size});
  return 0;
}

}  // namespace ridgeway::fuzz
