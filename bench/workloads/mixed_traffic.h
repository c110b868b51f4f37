#pragma once

#include "bench/model/file_samplers.h"
#include "bench/workloads/read_traffic.h"
#include "bench/workloads/write_traffic.h"

namespace ridgeway::bench {

// The shares of `peak`'s total rate: 15 reads to 1 write.
inline constexpr double kPeakReadShare = 15.0 / 16;
inline constexpr double kPeakWriteShare = 1.0 / 16;
inline constexpr double kBackgroundReadShare = 0.70 * kPeakReadShare;
inline constexpr double kBackgroundWriteShare = 0.75 * kPeakWriteShare;
inline constexpr double kBackgroundShare = kBackgroundReadShare + kBackgroundWriteShare;

// Returns this process's part of shuffled passes over `files`.
EpochSampler MakeEpochSampler(const Generator& generator, IndexRange files);

// The background mix of reads and writes. Half of the requests choose a directory of
// `skewed_region` by Zipf popularity; the other half are uniform over `uniform_region`.
class MixedTraffic {
 public:
  MixedTraffic(Generator& generator, const NamespaceModel& model, TrafficClass traffic_class,
               Region skewed_region, Region uniform_region);

  // Call once before the run. `rate` is that of all processes together, here and below.
  void CreateInitialEntries(double rate);

  void AddArrivals(Period period, double rate);

  // Moves the hot set at each multiple of `interval`, in every process alike.
  void AddHotSetMoves(Duration interval);

  const WriteLedger& ledger() const { return writes_.ledger(); }

 private:
  void SendRead(Duration time);
  void SendWrite(Duration time);

  Generator& generator_;
  const NamespaceModel& model_;
  Random& random_;
  IndexRange uniform_directories_;
  ZipfSampler hot_directories_;
  ZipfFileSampler hot_files_;
  EpochFileSampler epoch_;
  ReadTraffic reads_;
  WriteTraffic writes_;
};

}  // namespace ridgeway::bench
