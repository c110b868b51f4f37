#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "client/calls/batch.h"

// LookupMany without an allocation for each path and each entry. It is for a binding that converts
// both anyway.
namespace ridgeway {

// Strings in one buffer. Each is empty until it is set.
class PackedStrings {
 public:
  explicit PackedStrings(size_t count = 0) : spans_(count) {}

  size_t size() const { return spans_.size(); }
  std::string_view operator[](size_t index) const {
    return {bytes_.data() + spans_[index].offset, spans_[index].size};
  }

  void Append(std::string_view value) {
    spans_.emplace_back();
    Set(size() - 1, value);
  }

  void Set(size_t index, std::string_view value) {
    spans_[index] = {bytes_.size(), value.size()};
    bytes_.append(value);
  }

 private:
  struct Span {
    size_t offset = 0;
    size_t size = 0;
  };

  std::string bytes_;
  std::vector<Span> spans_;
};

// Delivers for each path the input of DecodeEntry, which is empty if the path does not exist. If
// any lookup fails otherwise, delivers the error of the first such path.
void StartPackedLookups(ClientCore& core, PackedStrings paths, ResultCallback<PackedStrings> done);

}  // namespace ridgeway
