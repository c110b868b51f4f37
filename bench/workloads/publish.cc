#include "bench/workloads/publish.h"

#include <deque>

#include "base/check.h"
#include "base/errors.h"
#include "bench/model/distributions.h"
#include "bench/workloads/published_directory.h"
#include "bench/workloads/write_traffic.h"

namespace ridgeway::bench {
namespace {

constexpr BoundedPareto kFileCounts{.exponent = 0.7, .minimum = 10, .maximum = 10'000};
// Beside its creates, a directory takes a mkdir, a rename and a lookup.
constexpr double kRequestsPerDirectory = 3;
// In each process. With more, a short run would finish none of the largest directories.
constexpr size_t kOpenDirectoryCount = 8;
constexpr uint64_t kFinalPassConcurrency = 16;

class PublishWorkload : public Workload {
 public:
  PublishWorkload(Generator& generator, const NamespaceModel& model)
      : generator_(generator),
        tokens_(MakeTokenSource(generator, TrafficClass::kForeground, 0)),
        parents_{FormatWriterPath(model.root_path(), generator.options().run_key) + "-staging",
                 FormatWriterPath(model.root_path(), generator.options().run_key) + "-published"} {}

  Status Prepare() override {
    RIDGEWAY_RETURN_IF_ERROR(generator_.ConnectClients(parents_.staging));
    pb::ControlRequest request;
    request.mutable_status();
    RIDGEWAY_ASSIGN_OR_RETURN(reply, generator_.CallCluster(request));
    const ShardId last_shard = reply.status().shards_size();
    if (last_shard < 2) return MakeArgumentError("the publish workload needs at least 2 shards");
    RIDGEWAY_RETURN_IF_ERROR(CreateParent(parents_.staging, last_shard - 1));
    RIDGEWAY_RETURN_IF_ERROR(CreateParent(parents_.published, last_shard));
    const double create_share = 1 / (1 + kRequestsPerDirectory / kFileCounts.ComputeMean());
    generator_.schedule().AddPoisson(
        generator_.plan().rated_period,
        generator_.GetRateShare(generator_.options().rate) * create_share,
        [this](Duration time) { CreateFile(time); });
    return Status();
  }

  void Verify() override {
    VisitDirectories(&PublishedDirectory::Verify);
    for (const PublishedDirectory& directory : directories_) {
      generator_.measurements()
          .counters[directory.is_verified() ? "verified_names" : "unverified_names"] +=
          directory.GetNameCount();
    }
  }

  void CleanUp() override {
    VisitDirectories(&PublishedDirectory::Remove);
    // Only the last process finds them empty.
    generator_.RunTasks(2, 1, [this](uint64_t index) {
      generator_.GenerateClient().Rmdir(index == 0 ? parents_.staging : parents_.published,
                                        [this](const Status&) { generator_.EndTask(); });
    });
  }

 private:
  // Idempotent, since every process of the run calls it.
  Status CreateParent(const std::string& path, ShardId shard) {
    MkdirOptions options = MakeMkdirOptions(generator_.options().run_key);
    options.exist_ok = true;
    Status status;
    generator_.RunTasks(1, 1, [&](uint64_t) {
      generator_.GenerateClient().Mkdir(path, options, [&](const Result<Entry>& result) {
        if (!result.ok()) status = result.status();
        generator_.EndTask();
      });
    });
    RIDGEWAY_RETURN_IF_ERROR(status);
    pb::ControlRequest request;
    request.mutable_migrate()->set_path(path);
    request.mutable_migrate()->set_destination(shard);
    return generator_.CallCluster(request).status();
  }

  void CreateFile(Duration time) {
    PublishedDirectory*& directory =
        open_directories_[generator_.random().GenerateBelow(kOpenDirectoryCount)];
    if (directory == nullptr || directory->IsFull()) {
      const auto file_count = static_cast<uint32_t>(kFileCounts.Generate(generator_.random()));
      directory = &directories_.emplace_back(generator_, parents_, tokens_(), file_count, time);
    }
    directory->AddFile(time);
  }

  // Stops after a failure: against a cluster that is down, each step would wait for its timeout.
  void VisitDirectories(void (PublishedDirectory::*step)(const PublishedDirectory::Callback&)) {
    bool has_failed = false;
    generator_.RunTasks(directories_.size(), kFinalPassConcurrency, [&](uint64_t index) {
      if (has_failed) return generator_.EndTask();
      (directories_[index].*step)([&](ErrorCode code) {
        has_failed |= IsFailure(code);
        generator_.EndTask();
      });
    });
  }

  Generator& generator_;
  Random tokens_;
  const PublishedDirectory::Parents parents_;
  std::deque<PublishedDirectory> directories_;
  std::array<PublishedDirectory*, kOpenDirectoryCount> open_directories_{};
};

}  // namespace

std::unique_ptr<Workload> CreatePublishWorkload(Generator& generator, const NamespaceModel& model) {
  return std::make_unique<PublishWorkload>(generator, model);
}

}  // namespace ridgeway::bench
