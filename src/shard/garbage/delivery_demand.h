#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "protocol/garbage.pb.h"

namespace ridgeway {

// Detects, on a shard's leader, that suspensions keep a polling reader from its due entries. Each
// one aborts the verification, so the reader needs a pause between two of them that outlasts it.
// Nothing here affects safety.
class DeliveryDemand {
 public:
  // Of the queue, at one moment.
  struct Position {
    uint64_t undelivered_first = 0;  // The first entry that no reader has got, or the queue's end.
    uint64_t suspension_count = 0;
  };

  // A reader asks for the entries below `due_end`.
  void RecordProbe(TimePoint now, const Position& position, uint64_t due_end);

  // A reader has got entries for the first time.
  void RecordDelivery(TimePoint now);

  // Returns for how long a reader that still polls has waited, or 0 if no suspension has
  // intervened.
  Duration GetStarvationTime(TimePoint now, const Position& position) const;

  // Called after each command that starts or ends a suspension, with the queue's new header.
  void RecordSuspensions(TimePoint now, const pb::GarbageQueueHeader& header);

  // True if each suspension of `header` probably belongs to a command that is about to end, so that
  // the reader gets its pause if no further one starts. That of a killed command soon is too old.
  bool ExpectsResumption(TimePoint now, const pb::GarbageQueueHeader& header) const;

 private:
  struct Demand {
    uint64_t end = 0;
    uint64_t suspension_count = 0;
    TimePoint start_time;
    TimePoint probe_time;
    Duration max_probe_interval{};
    std::optional<TimePoint> delivery_time;  // The first.
    Duration max_suspension_time{};          // Of those that have ended since `start_time`.
  };

  bool IsOpen(TimePoint now, const Position& position) const;

  std::optional<Demand> demand_;
  std::map<std::string, TimePoint> suspension_start_times_;  // By reason.
};

}  // namespace ridgeway
