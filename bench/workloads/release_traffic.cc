#include "bench/workloads/release_traffic.h"

#include <algorithm>

#include "bench/workloads/mixed_traffic.h"

namespace ridgeway::bench {

ReleaseTraffic::ReleaseTraffic(Generator& generator, const NamespaceModel& model, Region dataset,
                               Period period, uint64_t reader_count, double rate)
    : generator_(generator),
      reads_(generator, model, TrafficClass::kRelease),
      epoch_(model, MakeEpochSampler(generator, dataset.files)) {
  const FilePosition manifest = model.LocateFile(dataset.files.begin);
  const Period entry_period{period.begin, std::min<Duration>(period.begin + 1s, period.end)};
  generator.schedule().AddCounted(
      entry_period, generator.GetCountShare(reader_count), [this, manifest](Duration time) {
        reads_.LookUpFile(generator_.clients().GetClient(started_reader_count_++), manifest, time);
      });
  const double manifest_rate = static_cast<double>(reader_count) / ToSeconds(period.length());
  generator.schedule().AddPoisson(
      period, generator.GetRateShare(rate - manifest_rate), [this](Duration time) {
        const size_t reader = readers_.GenerateIndex(started_reader_count_);
        reads_.LookUpFile(generator_.clients().GetClient(reader), epoch_.GenerateFile(), time);
      });
}

}  // namespace ridgeway::bench
