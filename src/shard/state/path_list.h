#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace ridgeway {

// A front-coded list of paths. If they are added in sorted order, each common prefix is stored
// once.
class PathList {
 public:
  // Returns the index of `path`. `previous_path` is that of the previous call, or empty.
  uint32_t AddPath(std::string_view path, std::string_view previous_path);

  std::string GetPath(uint32_t index) const;
  uint64_t GetMemoryBytes() const;

 private:
  struct Item {
    uint64_t suffix_offset = 0;
    uint32_t size_bytes = 0;
    uint32_t shared_bytes = 0;
    uint32_t base_index = 0;  // An earlier path that has the shared bytes, and stores the last one.
  };

  std::vector<Item> items_;
  std::string suffixes_;
};

}  // namespace ridgeway
