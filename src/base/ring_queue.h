#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace ridgeway {

// A double-ended queue that reuses its elements, so that they keep their allocated memory. A push
// returns an element with any earlier value, and the caller sets every field. A push or a pop
// invalidates references.
template <typename Element>
class RingQueue {
 public:
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }

  Element& operator[](size_t index) { return slots_[(first_ + index) & mask_]; }
  const Element& operator[](size_t index) const { return slots_[(first_ + index) & mask_]; }

  Element& PushBack() {
    GrowIfFull();
    return (*this)[size_++];
  }

  Element& PushFront() {
    GrowIfFull();
    --first_;
    ++size_;
    return (*this)[0];
  }

  void PopFront() {
    ++first_;
    if (--size_ == 0) first_ = 0;  // The first slots are the most likely to be cached.
    if (slots_.size() > std::max(kMaxIdleSlotCount, 4 * size_)) Resize(slots_.size() / 2);
  }

  // Removes `count` elements, starting at `index`.
  void Erase(size_t index, size_t count) {
    if (count == 0) return;
    for (size_ -= count; index < size_; ++index) std::swap((*this)[index], (*this)[index + count]);
  }

 private:
  static constexpr size_t kMaxIdleSlotCount = 512;

  void GrowIfFull() {
    if (size_ == slots_.size()) Resize(std::max<size_t>(2 * size_, 4));
  }

  void Resize(size_t slot_count) {
    std::rotate(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(first_ & mask_),
                slots_.end());
    first_ = 0;
    slots_.resize(slot_count);
    slots_.shrink_to_fit();
    mask_ = slot_count - 1;
  }

  std::vector<Element> slots_;  // Their count is a power of two.
  size_t mask_ = 0;
  size_t first_ = 0;
  size_t size_ = 0;
};

}  // namespace ridgeway
