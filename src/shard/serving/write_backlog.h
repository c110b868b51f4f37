#pragma once

#include <deque>
#include <string>

#include "shard/serving/write_service.h"

namespace ridgeway {

// Holds a leader's frames of writes that have kRequestIdOverdueFlag, and passes them on while the
// node has spare CPU time and the log is short. A frame that has waited for kMaxOverdueDelay is
// refused. Destruction drops the frames, which their clients then repeat.
class WriteBacklog {
 public:
  WriteBacklog(const ShardContext& context, Responder& responder, WriteService& writes);

  // The arguments are those of WriteService::Enqueue, but `delay` is that of new writes.
  void Enqueue(const ClientOrigin& origin, std::string_view frame, TimePoint arrival,
               Duration delay);

 private:
  struct Frame {
    size_t GetBytes() const { return sizeof(Frame) + bytes.size(); }

    ClientOrigin origin;
    std::string bytes;
    TimePoint arrival;
    Duration socket_delay;
  };

  bool RunSlice();

  const ShardContext& context_;
  Responder& responder_;
  WriteService& writes_;
  std::deque<Frame> frames_;
  size_t queued_bytes_ = 0;
  Timer poll_timer_;
  Job job_;
};

}  // namespace ridgeway
