#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace ridgeway {

struct HotDirectory {
  std::string path;
  double offered_rate = 0;  // Writes per second.
};

// Finds the directories whose writes cause a standing queue. It counts nothing without one.
//
// A directory is hot if it has a large share of the frames, and many frames in the queue. A busy
// node delays a shard's few writes too, and a bulk import queues a few large frames on purpose:
// neither makes a directory hot.
class HotDirectoryDetector {
 public:
  struct Frame {
    TimePoint arrival;
    Duration delay{};  // Of the queues that it passes.
    // That of its first new write. Empty if it has only retransmitted or redirected ones.
    std::string_view directory;
    size_t write_count = 0;
  };

  void ObserveFrame(const Frame& frame, TimePoint now);

  // The result of the last interval, with the highest rate first. Valid until ObserveFrame.
  std::span<const HotDirectory> GetHotDirectories(TimePoint now) const;

  // Returns true if the last interval had hot directories, and the parent of `path` was not one.
  bool IsColdPath(std::string_view path) const;

 private:
  struct Counts {
    size_t frame_count = 0;
    size_t write_count = 0;
  };

  void FinishInterval();

  size_t frame_count_ = 0;  // 0 if no interval is open.
  TimePoint interval_start_;
  TimePoint last_frame_time_;
  TimePoint first_arrival_;
  TimePoint last_arrival_;
  Duration min_delay_{};
  std::map<std::string, Counts, std::less<>> counts_;
  std::vector<HotDirectory> hot_directories_;
};

}  // namespace ridgeway
