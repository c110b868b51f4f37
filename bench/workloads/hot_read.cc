#include "bench/workloads/hot_read.h"

#include <algorithm>

#include "base/check.h"
#include "bench/workloads/read_traffic.h"

namespace ridgeway::bench {
namespace {

constexpr uint64_t kSubtreeFileCount = 20'000;
constexpr Duration kSubtreeLifetime = 3s;
constexpr uint64_t kMissingNamePercent = 5;
constexpr uint64_t kDirectoryLookupPercent = 2;

class HotReadWorkload : public Workload {
 public:
  HotReadWorkload(Generator& generator, const NamespaceModel& model)
      : generator_(generator), model_(model), reads_(generator, model, TrafficClass::kForeground) {}

  Status Prepare() override {
    RIDGEWAY_RETURN_IF_ERROR(generator_.ConnectClients(model_.root_path()));
    const double rate = generator_.GetRateShare(generator_.options().rate);
    const Period subtrees = generator_.plan().phases.back().period;
    const FilePosition manifest = model_.LocateFile(model_.GetReleaseRegion(0).files.begin);
    generator_.schedule().AddPoisson({0s, subtrees.begin}, rate, [this, manifest](Duration time) {
      reads_.LookUpFile(generator_.GenerateClient(), manifest, time);
    });
    // All processes draw the same subtrees.
    Random random(generator_.options().seed);
    const uint64_t file_count = std::min(kSubtreeFileCount, model_.file_count());
    for (Duration begin = subtrees.begin; begin < subtrees.end; begin += kSubtreeLifetime) {
      const uint64_t first_file = random.GenerateBelow(model_.file_count() - file_count + 1);
      const IndexRange files{first_file, first_file + file_count};
      generator_.schedule().AddPoisson({begin, std::min(begin + kSubtreeLifetime, subtrees.end)},
                                       rate,
                                       [this, files](Duration time) { ReadSubtree(files, time); });
    }
    return Status();
  }

 private:
  void ReadSubtree(IndexRange files, Duration time) {
    AsyncClient& client = generator_.GenerateClient();
    Random& random = generator_.random();
    FilePosition file = model_.LocateFile(files.begin + random.GenerateBelow(files.size()));
    const uint64_t percentile = random.GenerateBelow(100);
    if (percentile < kDirectoryLookupPercent)
      return reads_.LookUpDirectory(client, file.directory, time);
    if (percentile < kDirectoryLookupPercent + kMissingNamePercent) {
      file.ordinal += model_.directories()[file.directory].file_count;
    }
    reads_.LookUpFile(client, file, time);
  }

  Generator& generator_;
  const NamespaceModel& model_;
  ReadTraffic reads_;
};

}  // namespace

std::unique_ptr<Workload> CreateHotReadWorkload(Generator& generator, const NamespaceModel& model) {
  return std::make_unique<HotReadWorkload>(generator, model);
}

}  // namespace ridgeway::bench
