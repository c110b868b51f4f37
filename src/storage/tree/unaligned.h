#pragma once

#include <cstring>

namespace ridgeway::tree {

template <typename Integer>
Integer LoadUnaligned(const char* input) {
  Integer value;
  std::memcpy(&value, input, sizeof(value));
  return value;
}

// Returns the end of the stored value.
template <typename Integer>
char* StoreUnaligned(Integer value, char* output) {
  std::memcpy(output, &value, sizeof(value));
  return output + sizeof(value);
}

}  // namespace ridgeway::tree
