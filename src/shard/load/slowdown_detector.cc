#include "shard/load/slowdown_detector.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "base/errors.h"

namespace ridgeway {
namespace {

// About twice the p99 of the SLO.
constexpr Duration kSlowLookupLatency = 5ms;
constexpr Duration kSlowWriteLatency = 20ms;
constexpr uint64_t kMinSampleCount = 4;

constexpr Duration kMinWindowLength = 200ms;
constexpr Duration kLogInterval = 10s;
constexpr int kMaxNamedKeyCount = 3;

void AddLatencySymptom(std::string_view operation, const LatencyHistogram& latencies,
                       Duration threshold, std::vector<std::string>& symptoms) {
  const Duration p99 = latencies.EstimateQuantile(0.99);
  if (p99 > threshold &&
      std::reduce(latencies.counts().begin(), latencies.counts().end()) >= kMinSampleCount) {
    symptoms.push_back(fmt::format("{} p99 {:.0f} ms", operation, ToMilliseconds(p99)));
  }
}

std::string DescribeKeys(const google::protobuf::RepeatedPtrField<pb::HotKey>& keys,
                         const pb::HotKey& total) {
  std::vector<std::string> items;
  for (int index = 0; index < std::min(keys.size(), kMaxNamedKeyCount); ++index) {
    items.push_back(fmt::format("{} {:.0f}%", QuoteExcerpt(keys[index].key()),
                                100 * keys[index].cpu() / total.cpu()));
  }
  return items.empty() ? "unknown" : fmt::to_string(fmt::join(items, ", "));
}

}  // namespace

void SlowdownDetector::AddSlowdown(TimePoint now, Duration send_interval, pb::ShardLoad& report) {
  if (now < window_end_) return;
  window_end_ = now + kMinWindowLength;
  const ReplicaMetrics initial = std::exchange(window_metrics_, metrics_);
  std::vector<std::string> symptoms;
  AddLatencySymptom("lookup", metrics_.lookup_latency - initial.lookup_latency, kSlowLookupLatency,
                    symptoms);
  AddLatencySymptom("write", metrics_.write_latency - initial.write_latency, kSlowWriteLatency,
                    symptoms);
  if (metrics_.shed_count > initial.shed_count) {
    symptoms.push_back(fmt::format("{} requests shed", metrics_.shed_count - initial.shed_count));
  }
  if (send_interval > 0s) {
    symptoms.push_back(fmt::format("send interval {:.1f} ms", ToMilliseconds(send_interval)));
  }
  if (symptoms.empty() || !report.has_total()) return;

  const pb::HotKey& total = report.total();
  pb::Slowdown& slowdown = *report.mutable_slowdown();
  slowdown.set_symptoms(fmt::format("{}, at {:.0f} reads/s and {:.0f} writes/s",
                                    fmt::join(symptoms, ", "), total.reads_per_second(),
                                    total.writes_per_second()));
  slowdown.set_sources(fmt::format(
      "credentials {}; hosts {}; directories {}", DescribeKeys(report.credentials(), total),
      DescribeKeys(report.hosts(), total), DescribeKeys(report.directories(), total)));
  if (now < next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  spdlog::info("event=slow_replica shard={} symptoms=[{}] sources=[{}]", report.shard(),
               slowdown.symptoms(), slowdown.sources());
}

}  // namespace ridgeway
