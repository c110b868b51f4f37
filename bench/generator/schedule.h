#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"
#include "bench/model/random.h"

namespace ridgeway::bench {

// The offsets [begin, end) from the start of the run.
struct Period {
  Duration begin{0};
  Duration end{0};

  Duration length() const { return end - begin; }
};

// Merges arrival processes in time order. Arrival times never depend on replies or on when earlier
// arrivals ran, which makes the load open loop. An action may add further arrivals.
class Schedule {
 public:
  using Action = std::function<void(Duration scheduled_time)>;

  explicit Schedule(uint64_t seed) : random_(seed) {}

  void AddEvent(Duration time, Action action);

  // A Poisson process of `rate` arrivals per second.
  void AddPoisson(Period period, double rate, Action action);

  // A Poisson process conditioned on exactly `count` arrivals.
  void AddCounted(Period period, uint64_t count, Action action);

  bool IsEmpty() const { return heap_.empty(); }

  // These two require !IsEmpty().
  Duration GetNextTime() const { return heap_.front().time; }
  void RunNext();

 private:
  struct Stream {
    double time_ns = 0;  // Not rounded, so that rounding does not bias high rates.
    double end_ns = 0;
    double mean_gap_ns = 0;  // 0 for a counted stream.
    uint64_t remaining_count = 0;
    Action action;
  };

  struct Arrival {
    Duration time;
    std::unique_ptr<Stream> stream;
  };

  void AddStream(Period period, double mean_gap_ns, uint64_t count, Action action);
  void GenerateNextArrival(std::unique_ptr<Stream> stream);

  Random random_;
  std::vector<Arrival> heap_;
};

}  // namespace ridgeway::bench
