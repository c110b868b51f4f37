#pragma once

#include "protocol/garbage.pb.h"

// The logged times from which the garbage delay and the retention of the trash count.
namespace ridgeway {

using TimestampList = google::protobuf::RepeatedPtrField<pb::GarbageTimestamp>;  // Oldest first.

// At `max_count` it drops the oldest timestamp, which can only postpone an expiry. It lowers the
// earlier wall times to the new one, which corrects those from clocks that were ahead.
void AppendTimestamp(const pb::GarbageTimestamp& timestamp, int max_count, TimestampList& list);

// Returns true if a sequence below `end_sequence` has no timestamp, or one that is in the future.
bool NeedsTimestamp(const TimestampList& list, uint64_t end_sequence, int64_t latest_wall_time_us);

// Returns the end of the sequences that are dated at or before both times.
uint64_t FindExpiredEnd(const TimestampList& list, int64_t issue_time_us, int64_t wall_time_us);

}  // namespace ridgeway
