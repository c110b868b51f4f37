#include "bench/workloads/job_start.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "bench/workloads/final_pass.h"
#include "bench/workloads/mixed_traffic.h"
#include "bench/workloads/plans.h"
#include "runtime/linux/client/file_host_cache.h"

namespace ridgeway::bench {
namespace {

constexpr Duration kStartLength = 1s;
constexpr Duration kBatchInterval = 10s;
constexpr uint64_t kListedEntryCount = 200;

class JobStartWorkload : public Workload {
 public:
  JobStartWorkload(Generator& generator, const NamespaceModel& model)
      : generator_(generator),
        model_(model),
        dataset_(model.GetReleaseRegion(0)),
        epoch_(model, MakeEpochSampler(generator, dataset_.files)),
        background_(generator, model, TrafficClass::kBackground, model.GetActiveRegion(),
                    model.GetWholeRegion()),
        first_reads_(generator, model, TrafficClass::kNewClient),
        batches_(generator, model, TrafficClass::kForeground) {}

  ~JobStartWorkload() override {
    std::error_code error;
    if (!cache_directory_.empty()) std::filesystem::remove_all(cache_directory_, error);
  }

  Status Prepare() override {
    RIDGEWAY_RETURN_IF_ERROR(generator_.ConnectClients(model_.root_path()));
    const IndexRange clients = generator_.client_range();
    const uint64_t background_count = generator_.options().client_count / 2;
    const uint64_t first_host = std::clamp(background_count, clients.begin, clients.end);
    if (first_host > clients.begin) {
      const double share =
          static_cast<double>(first_host - clients.begin) / static_cast<double>(background_count);
      const double rate = generator_.options().rate * share / generator_.GetRateShare(1);
      background_.CreateInitialEntries(rate);
      background_.AddArrivals({0s, generator_.plan().duration()}, rate);
    }
    return AddHosts(clients.end - first_host);
  }

  void Verify() override { VerifyWrites(generator_, model_, background_.ledger()); }
  void CleanUp() override { RemoveWrittenEntries(generator_, model_, background_.ledger()); }

 private:
  Status AddHosts(uint64_t host_count) {
    RIDGEWAY_RETURN_IF_ERROR(generator_.clients().SeparateHandshakes());
    Period start = generator_.plan().phases[kJobStartPhase].period;
    start.end = std::min(start.end, start.begin + kStartLength);
    for (uint64_t host = 0; host < host_count; ++host) {
      RIDGEWAY_ASSIGN_OR_RETURN(directory, CreateHostDirectory(host));
      generator_.schedule().AddCounted(
          start, kWorkersPerHost,
          [this, directory = directory](Duration time) { StartWorker(directory, time); });
    }
    return Status();
  }

  // Returns an empty string if the environment disables the cache.
  Result<std::string> CreateHostDirectory(uint64_t host) {
    if (cache_directory_.empty()) {
      std::string path = GetHostCacheParentDirectory();
      if (path.empty()) return path;
      path += "/ridgeway-bench-XXXXXX";
      if (mkdtemp(path.data()) == nullptr) return MakeSystemError("create", path);
      cache_directory_ = path;
    }
    const std::string path = fmt::format("{}/{}", cache_directory_, host);
    if (mkdir(path.c_str(), 0700) != 0) return MakeSystemError("create", path);
    return path;
  }

  void StartWorker(const std::string& host_directory, Duration time) {
    AsyncClient& worker = generator_.clients().AddExtraClient(host_directory);
    first_reads_.LookUpFile(worker, model_.LocateFile(dataset_.files.begin), time);
    first_reads_.ListDirectory(worker, epoch_.GenerateFile().directory, kListedEntryCount, time);
    ScheduleBatch(worker,
                  time + Duration(generator_.random().GenerateBelow(kBatchInterval.count())));
  }

  void ScheduleBatch(AsyncClient& worker, Duration start_time) {
    if (start_time >= generator_.plan().duration()) return;
    generator_.schedule().AddEvent(start_time, [this, &worker](Duration time) {
      std::vector<FilePosition> files(generator_.options().batch_size);
      std::ranges::generate(files, [this] { return epoch_.GenerateFile(); });
      batches_.LookUpFiles(worker, files, time);
      ScheduleBatch(worker, time + kBatchInterval);
    });
  }

  Generator& generator_;
  const NamespaceModel& model_;
  const Region dataset_;
  EpochFileSampler epoch_;
  MixedTraffic background_;
  ReadTraffic first_reads_;
  ReadTraffic batches_;
  std::string cache_directory_;
};

}  // namespace

std::unique_ptr<Workload> CreateJobStartWorkload(Generator& generator,
                                                 const NamespaceModel& model) {
  return std::make_unique<JobStartWorkload>(generator, model);
}

}  // namespace ridgeway::bench
