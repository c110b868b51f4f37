#include "bench/workloads/mixed_traffic.h"

namespace ridgeway::bench {
namespace {

constexpr double kWriteFraction = kBackgroundWriteShare / kBackgroundShare;
constexpr uint64_t kListLimit = 100;

}  // namespace

EpochSampler MakeEpochSampler(const Generator& generator, IndexRange files) {
  const RunOptions& options = generator.options();
  return {files, DeriveKey(options.seed, files.end), generator.client_range(),
          options.client_count};
}

MixedTraffic::MixedTraffic(Generator& generator, const NamespaceModel& model,
                           TrafficClass traffic_class, Region skewed_region, Region uniform_region)
    : generator_(generator),
      model_(model),
      random_(generator.random()),
      uniform_directories_(uniform_region.directories),
      hot_directories_(skewed_region.directories, model.seed()),
      hot_files_(model, hot_directories_, random_),
      epoch_(model, MakeEpochSampler(generator, uniform_region.files)),
      reads_(generator, model, traffic_class),
      writes_(generator, model, traffic_class, uniform_region.directories.begin) {}

void MixedTraffic::CreateInitialEntries(double rate) {
  writes_.CreateInitialEntries(uniform_directories_,
                               generator_.GetRateShare(rate) * kWriteFraction);
}

void MixedTraffic::AddArrivals(Period period, double rate) {
  generator_.schedule().AddPoisson(period, generator_.GetRateShare(rate), [this](Duration time) {
    random_.GenerateChance(kWriteFraction) ? SendWrite(time) : SendRead(time);
  });
}

void MixedTraffic::AddHotSetMoves(Duration interval) {
  for (int64_t move = 1; move * interval < generator_.plan().duration(); ++move) {
    generator_.schedule().AddEvent(move * interval, [this, move](Duration) {
      hot_directories_.Reshuffle(DeriveKey(model_.seed(), move));
    });
  }
}

void MixedTraffic::SendRead(Duration time) {
  FilePosition file =
      random_.GenerateChance(0.5) ? hot_files_.GenerateFile() : epoch_.GenerateFile();
  AsyncClient& client = generator_.GenerateClient();
  const uint64_t percentile = random_.GenerateBelow(100);
  if (percentile < 1) return reads_.ListDirectory(client, file.directory, kListLimit, time);
  if (percentile < 3) return reads_.LookUpDirectory(client, file.directory, time);
  if (percentile < 13) file.ordinal += model_.directories()[file.directory].file_count;
  reads_.LookUpFile(client, file, time);
}

void MixedTraffic::SendWrite(Duration time) {
  const uint32_t directory =
      random_.GenerateChance(0.5)
          ? hot_directories_.Generate(random_)
          : uniform_directories_.begin + random_.GenerateBelow(uniform_directories_.size());
  const uint64_t permille = random_.GenerateBelow(1000);
  if (permille < 500) return writes_.CreateEntry(EntryType::kFile, directory, time);
  if (permille < 750) return writes_.RemoveEntry(EntryType::kFile, directory, time);
  if (permille < 950) return writes_.RenameEntry(EntryType::kFile, directory, time);
  if (permille < 970) return writes_.CreateEntry(EntryType::kDirectory, directory, time);
  if (permille < 985) return writes_.RemoveEntry(EntryType::kDirectory, directory, time);
  writes_.RenameEntry(EntryType::kDirectory, directory, time);
}

}  // namespace ridgeway::bench
