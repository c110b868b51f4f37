#include "namespace/timestamp_list.h"

#include <algorithm>

#include "runtime/cluster_time.h"

namespace ridgeway {
namespace {

// Before feature version 5, a timestamp had only the issue time, which follows the wall time.
int64_t GetWallTimeUs(const pb::GarbageTimestamp& timestamp) {
  return timestamp.wall_time_us() != 0 ? timestamp.wall_time_us() : timestamp.time_us();
}

}  // namespace

void AppendTimestamp(const pb::GarbageTimestamp& timestamp, int max_count, TimestampList& list) {
  for (auto earlier = list.rbegin();
       earlier != list.rend() && earlier->wall_time_us() > timestamp.wall_time_us(); ++earlier) {
    earlier->set_wall_time_us(timestamp.wall_time_us());
  }
  if (list.size() == max_count) list.DeleteSubrange(0, 1);
  *list.Add() = timestamp;
}

bool NeedsTimestamp(const TimestampList& list, uint64_t end_sequence, int64_t latest_wall_time_us) {
  if (list.empty()) return end_sequence > 0;
  return end_sequence > list.rbegin()->end_sequence() ||
         GetWallTimeUs(*list.rbegin()) > latest_wall_time_us + kMaxClockSkew / 1us;
}

uint64_t FindExpiredEnd(const TimestampList& list, int64_t issue_time_us, int64_t wall_time_us) {
  uint64_t end = 0;
  for (const pb::GarbageTimestamp& timestamp : list) {
    if (timestamp.time_us() <= issue_time_us && GetWallTimeUs(timestamp) <= wall_time_us) {
      end = std::max(end, timestamp.end_sequence());
    }
  }
  return end;
}

}  // namespace ridgeway
