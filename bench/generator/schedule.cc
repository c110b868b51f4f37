#include "bench/generator/schedule.h"

#include <algorithm>
#include <cmath>

namespace ridgeway::bench {

void Schedule::AddEvent(Duration time, Action action) {
  AddCounted({time, time}, 1, std::move(action));
}

void Schedule::AddPoisson(Period period, double rate, Action action) {
  if (rate > 0) AddStream(period, 1e9 / rate, 0, std::move(action));
}

void Schedule::AddCounted(Period period, uint64_t count, Action action) {
  AddStream(period, 0, count, std::move(action));
}

void Schedule::RunNext() {
  std::ranges::pop_heap(heap_, std::greater<>(), &Arrival::time);
  Arrival arrival = std::move(heap_.back());
  heap_.pop_back();
  arrival.stream->action(arrival.time);
  GenerateNextArrival(std::move(arrival.stream));
}

void Schedule::AddStream(Period period, double mean_gap_ns, uint64_t count, Action action) {
  GenerateNextArrival(std::make_unique<Stream>(Stream{static_cast<double>(period.begin.count()),
                                                      static_cast<double>(period.end.count()),
                                                      mean_gap_ns, count, std::move(action)}));
}

void Schedule::GenerateNextArrival(std::unique_ptr<Stream> stream) {
  const double log_fraction = std::log(random_.GenerateFraction());
  if (stream->mean_gap_ns > 0) {
    stream->time_ns -= stream->mean_gap_ns * log_fraction;
    if (stream->time_ns >= stream->end_ns) return;
  } else {
    if (stream->remaining_count == 0) return;
    // The minimum of remaining_count uniform times in the rest of the period.
    stream->time_ns -= (stream->end_ns - stream->time_ns) *
                       std::expm1(log_fraction / static_cast<double>(stream->remaining_count--));
  }
  const Duration time(static_cast<int64_t>(stream->time_ns));
  heap_.push_back({time, std::move(stream)});
  std::ranges::push_heap(heap_, std::greater<>(), &Arrival::time);
}

}  // namespace ridgeway::bench
