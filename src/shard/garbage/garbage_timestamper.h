#pragma once

#include "shard/coordination/command_runner.h"

namespace ridgeway {

// Logs the times from which the delay of a garbage queue counts. A location gets its timestamp up
// to 1/64 of the delay after its release, and within a second.
class GarbageTimestamper {
 public:
  GarbageTimestamper(const ShardContext& context, CommandRunner& commands)
      : context_(context), commands_(commands), timer_(context.loop) {}

  // Called after each log entry.
  void ScheduleTimestamp();

  // Called periodically, to correct the timestamps after the clocks were set back.
  void ProposeTimestamp();

 private:
  void DateUnrecordedLocations();

  const ShardContext& context_;
  CommandRunner& commands_;
  bool is_proposed_ = false;
  Timer timer_;
};

}  // namespace ridgeway
