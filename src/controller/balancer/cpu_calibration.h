#pragma once

#include <span>

#include "base/time.h"

// Converts the load that replicas report, which has a fixed cost for each request, to the measured
// utilization of each node's event loop. See journal/design/planner.md.
namespace ridgeway {

struct CpuSample {
  double reported_cpu = 0;
  double utilization = 0;  // See pb::NodeLoad::loop_utilization.
  double core_wait_fraction = 0;

  // Updates a moving average, in which `sample` has `weight`.
  void AddSample(const CpuSample& sample, double weight);
};

struct CpuCalibration {
  CpuSample average;
  bool is_leader = false;  // Of any shard, or placement is making it one.
  // How many times as long as a typical host this one takes for the same work.
  double slowdown = 1;
};

// Updates each `slowdown`, `elapsed` after the previous call. Returns the utilization that one core
// of reported load causes on a typical host.
double CalibrateCpu(std::span<CpuCalibration* const> nodes, Duration elapsed);

}  // namespace ridgeway
