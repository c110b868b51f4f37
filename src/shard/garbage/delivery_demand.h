#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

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

 private:
  struct Demand {
    uint64_t end = 0;
    uint64_t suspension_count = 0;
    TimePoint start_time;
    TimePoint probe_time;
    Duration max_probe_interval{};
    std::optional<TimePoint> delivery_time;  // The first.
  };

  bool IsOpen(TimePoint now, const Position& position) const;

  std::optional<Demand> demand_;
};

}  // namespace ridgeway
