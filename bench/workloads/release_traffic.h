#pragma once

#include "bench/model/file_samplers.h"
#include "bench/workloads/read_traffic.h"

namespace ridgeway::bench {

// One dataset release. Within the first second of `period` each reader looks up the manifest, and
// from then on takes part in a shuffled pass over the dataset's files. `reader_count` and `rate`
// are those of all processes together; the manifest lookups count towards the rate.
class ReleaseTraffic {
 public:
  ReleaseTraffic(Generator& generator, const NamespaceModel& model, Region dataset, Period period,
                 uint64_t reader_count, double rate);

 private:
  Generator& generator_;
  ReadTraffic reads_;
  EpochFileSampler epoch_;
  size_t started_reader_count_ = 0;
  ClientSampler readers_{generator_.clients(), generator_.random(), 1};
};

}  // namespace ridgeway::bench
