#pragma once

#include <array>
#include <cstddef>
#include <new>
#include <vector>

namespace ridgeway::mount {

// A base class for promise types, which reuses their coroutines' frames. Dozens of calls end
// together, and malloc caches only seven blocks of a size.
class PooledFrame {
 public:
  // NOLINTNEXTLINE(cert-dcl54-cpp,misc-new-delete-overloads)
  static void* operator new(size_t size) {
    std::vector<void*>* const frames = FindFreeFrames(size);
    if (frames == nullptr) return ::operator new(size);
    if (frames->empty()) return ::operator new((size / kStepBytes + 1) * kStepBytes);
    void* const frame = frames->back();
    frames->pop_back();
    return frame;
  }

  static void operator delete(void* frame, size_t size) {
    std::vector<void*>* const frames = FindFreeFrames(size);
    if (frames == nullptr || frames->size() == kMaxFrameCount) return ::operator delete(frame);
    frames->push_back(frame);
  }

 private:
  static constexpr size_t kStepBytes = 128;
  static constexpr size_t kMaxFrameCount = 256;  // Of each size.
#ifdef __SANITIZE_ADDRESS__
  static constexpr size_t kSizeCount = 0;  // Reuse would hide a use after free.
#else
  static constexpr size_t kSizeCount = 16;
#endif

  struct Pool {
    ~Pool() {
      for (const std::vector<void*>& frames : free_frames) {
        for (void* const frame : frames) ::operator delete(frame);
      }
    }

    std::array<std::vector<void*>, kSizeCount> free_frames;
  };

  static std::vector<void*>* FindFreeFrames(size_t size) {
    thread_local Pool pool;
    const size_t index = size / kStepBytes;
    return index < pool.free_frames.size() ? &pool.free_frames[index] : nullptr;
  }
};

}  // namespace ridgeway::mount
