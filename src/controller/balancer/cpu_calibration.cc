#include "controller/balancer/cpu_calibration.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace ridgeway {
namespace {

// A busy node batches more, so its utilization u grows ever more slowly with its work. On 150
// servers the work was proportional to u / (kUtilizationAsymptote - u).
constexpr double kUtilizationAsymptote = 1.3;
// Relays, copies and wakeups change the work by this factor without any reported load.
constexpr double kWorkTolerance = 1.25;
// A node with less spends most of its time on wakeups and timers.
constexpr double kMinMeasuredUtilization = 0.25;
constexpr double kMinLoadRatio = 0.25;
// Above this the utilization is only a lower bound of the demand.
constexpr double kMaxMeasuredUtilization = 0.85;
// These keep work other than requests from making a negligible load look large.
constexpr double kMaxUtilizationPerCore = 20;
constexpr double kMaxSlowdown = 8;
constexpr double kMinSlowdown = 0.5;
// A node that waits for a core this much, and this much more than others, has a saturated host.
constexpr double kMinWaitFraction = 0.15;
constexpr double kMinWaitRatio = 1.5;
// A burst of relayed reads ends sooner than this.
constexpr Duration kSlowdownRiseTime = 10s;
// A saturated host hardly contradicts a slowdown below 1, so a short skew must not cause one.
constexpr Duration kSpeedupTime = 30s;
// Without evidence, a slowdown returns to 1 with this time constant.
constexpr Duration kSlowdownLifetime = 10min;

// The factor by which waiting for a core lengthens the work of the event loop.
double ComputeWaitFactor(const CpuSample& sample) {
  if (sample.utilization <= 0) return 1;
  return sample.utilization / std::max(sample.utilization - sample.core_wait_fraction,
                                       sample.utilization / kMaxSlowdown);
}

double ComputeMedianWaitFactor(std::span<CpuCalibration* const> nodes) {
  std::vector<double> factors;
  for (const CpuCalibration* node : nodes) factors.push_back(ComputeWaitFactor(node->average));
  std::ranges::sort(factors);
  return factors[(factors.size() - 1) / 2];
}

double EstimateWork(const CpuSample& sample) {
  return sample.utilization / (kUtilizationAsymptote - std::min(sample.utilization, 1.0));
}

// Returns `value` after it has approached `target` for `elapsed`, on a logarithmic scale.
double ApproachTarget(double value, double target, Duration elapsed, Duration time_constant) {
  return target *
         std::pow(value / target, std::exp(-ToSeconds(elapsed) / ToSeconds(time_constant)));
}

// Changes the slowdown only as far as the measurements contradict it. So a host that has lost its
// load is still known to be slow.
void UpdateSlowdown(CpuCalibration& node, const CpuSample& typical, double typical_wait_factor,
                    Duration elapsed) {
  const CpuSample& own = node.average;
  const double load_ratio = own.reported_cpu / typical.reported_cpu;
  const double work_ratio = EstimateWork(own) / EstimateWork(typical);
  const double lower_bound = work_ratio / kWorkTolerance / std::max(load_ratio, kMinLoadRatio);
  if (own.utilization >= kMinMeasuredUtilization && node.slowdown < lower_bound) {
    node.slowdown = ApproachTarget(node.slowdown, lower_bound, elapsed, kSlowdownRiseTime);
  }
  if (typical.utilization >= kMinMeasuredUtilization && load_ratio > 0) {
    const double upper_bound = work_ratio * kWorkTolerance / load_ratio;
    // A host that is wrongly taken to be fast stays overloaded, so that needs stronger evidence.
    const bool can_prove_speed =
        own.utilization < kMaxMeasuredUtilization && load_ratio >= 2 * kMinLoadRatio;
    node.slowdown = std::min(node.slowdown, std::max(upper_bound, 1.0));
    const double fast_slowdown = std::max(upper_bound * kWorkTolerance, kMinSlowdown);
    if (can_prove_speed && fast_slowdown < node.slowdown) {
      node.slowdown = ApproachTarget(node.slowdown, fast_slowdown, elapsed, kSpeedupTime);
    }
  }
  node.slowdown = std::min(node.slowdown, kMaxSlowdown);
  const double wait_ratio = ComputeWaitFactor(own) / typical_wait_factor;
  if (own.core_wait_fraction < kMinWaitFraction || wait_ratio < kMinWaitRatio) return;
  // A leader that never sleeps does not see the requests that the kernel drops, or that go to
  // relays. It is taken to be offered at least a typical load.
  const bool has_unseen_load = node.is_leader && own.utilization >= kMaxMeasuredUtilization;
  const double seen_fraction = has_unseen_load ? std::clamp(load_ratio, 1 / kMaxSlowdown, 1.0) : 1;
  node.slowdown = std::max(node.slowdown, wait_ratio / seen_fraction);
}

}  // namespace

void CpuSample::AddSample(const CpuSample& sample, double weight) {
  reported_cpu += weight * (sample.reported_cpu - reported_cpu);
  utilization += weight * (sample.utilization - utilization);
  core_wait_fraction += weight * (sample.core_wait_fraction - core_wait_fraction);
}

double CalibrateCpu(std::span<CpuCalibration* const> nodes, Duration elapsed) {
  // The mean is weighted by load, so that idle nodes do not count.
  CpuSample typical;
  double total_cpu = 0;
  for (CpuCalibration* node : nodes) {
    node->slowdown = ApproachTarget(node->slowdown, 1, elapsed, kSlowdownLifetime);
    total_cpu += node->average.reported_cpu;
    if (total_cpu > 0) typical.AddSample(node->average, node->average.reported_cpu / total_cpu);
  }
  if (typical.utilization <= 0) return 0;
  if (typical.utilization >= kMaxUtilizationPerCore * typical.reported_cpu) {
    return kMaxUtilizationPerCore;
  }
  const double wait_factor = ComputeMedianWaitFactor(nodes);
  for (CpuCalibration* node : nodes) UpdateSlowdown(*node, typical, wait_factor, elapsed);
  return typical.utilization / typical.reported_cpu;
}

}  // namespace ridgeway
