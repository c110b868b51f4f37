#include "bench/workloads/workloads.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/check.h"
#include "bench/workloads/checkpoint_coordinator.h"
#include "bench/workloads/checkpoint_writer.h"
#include "bench/workloads/final_pass.h"
#include "bench/workloads/hot_read.h"
#include "bench/workloads/isolation.h"
#include "bench/workloads/job_start.h"
#include "bench/workloads/mixed_traffic.h"
#include "bench/workloads/plans.h"
#include "bench/workloads/publish.h"
#include "bench/workloads/release_traffic.h"

namespace ridgeway::bench {
namespace {

using Action = CheckpointCoordinator::Action;

constexpr double kReleaseReadShare = 0.30 * kPeakReadShare;
constexpr double kCheckpointWriteShare = 0.25 * kPeakWriteShare;
constexpr double kHotSubtreeShare = 0.7;
constexpr uint64_t kReleaseReaderCount = 10'000;

// Composes the workloads from the kinds of traffic. The deques keep their elements' addresses,
// which scheduled actions hold.
class StandardWorkload : public Workload {
 public:
  StandardWorkload(Generator& generator, const NamespaceModel& model)
      : generator_(generator),
        model_(model),
        options_(generator.options()),
        plan_(generator.plan()),
        epoch_(model, MakeEpochSampler(generator, model.GetWholeRegion().files)),
        reads_(generator, model, TrafficClass::kForeground),
        writes_(generator, model, TrafficClass::kForeground) {}

  Status Prepare() override {
    RIDGEWAY_RETURN_IF_ERROR(generator_.ConnectClients(model_.root_path()));
    if (options_.workload == "peak" || options_.workload == "node-fault") {
      AddPeak();
    } else if (options_.workload == "checkpoint") {
      AddSingleCheckpoint();
    } else if (options_.workload == "release") {
      AddSingleRelease();
    } else if (options_.workload == "oscillate") {
      AddOscillation();
    } else if (options_.workload == "blip") {
      AddBlip();
    } else {
      AddSingleOperation();
    }
    return Status();
  }

  void Verify() override {
    for (const WriteLedger* ledger : GetLedgers()) VerifyWrites(generator_, model_, *ledger);
  }

  void CleanUp() override {
    for (const WriteLedger* ledger : GetLedgers())
      RemoveWrittenEntries(generator_, model_, *ledger);
    for (CheckpointCoordinator& coordinator : coordinators_) coordinator.CleanUp();
  }

 private:
  void AddPeak() {
    AddSteadyBackground(options_.rate * kBackgroundShare);
    const Duration cycle_length = GetCycleLength(options_);
    for (int64_t cycle = 0; cycle * cycle_length + 1ms < plan_.duration(); ++cycle) {
      const Period period{cycle * cycle_length,
                          std::min((cycle + 1) * cycle_length, plan_.duration())};
      releases_.emplace_back(generator_, model_, model_.GetReleaseRegion(cycle), period,
                             (options_.client_count * 2 + 4) / 5,
                             options_.rate * kReleaseReadShare);
      Checkpoint checkpoint = Checkpoint::Make(generator_, model_, cycle);
      checkpoint.burst = {period.begin, period.begin + period.length() / 2};
      checkpoint.temporary_fraction = 0.5;
      const double write_count = options_.rate * kCheckpointWriteShare * ToSeconds(period.length());
      checkpoint.file_count = std::llround(write_count / (1 + checkpoint.temporary_fraction));
      AddCheckpoint(checkpoint, {Action::kRename, Action::kList, Action::kRemovePrevious});
    }
  }

  void AddSingleCheckpoint() {
    AddSteadyBackground(GetCheckpointBackgroundRate(options_));
    Checkpoint checkpoint = Checkpoint::Make(generator_, model_, 0);
    checkpoint.burst = plan_.rated_period;
    checkpoint.file_count = std::llround(options_.rate * ToSeconds(checkpoint.burst.length()));
    AddCheckpoint(checkpoint, {Action::kList, Action::kRename, Action::kRemove});
  }

  void AddSingleRelease() {
    const double release_share = kReleaseReadShare / (kReleaseReadShare + kBackgroundShare);
    AddSteadyBackground(options_.rate * (1 - release_share));
    releases_.emplace_back(generator_, model_, model_.GetReleaseRegion(0), plan_.rated_period,
                           std::min(options_.client_count, kReleaseReaderCount),
                           options_.rate * release_share);
  }

  void AddOscillation() {
    AddSteadyBackground(options_.rate * (1 - kHotSubtreeShare));
    const double rate = options_.rate * kHotSubtreeShare;
    std::array<MixedTraffic*, 2> subtrees{};
    for (size_t index = 0; index < subtrees.size(); ++index) {
      const Region region = model_.GetReleaseRegion(index);
      subtrees[index] =
          &mixes_.emplace_back(generator_, model_, TrafficClass::kHotSubtree, region, region);
      subtrees[index]->CreateInitialEntries(rate);
    }
    for (size_t phase = 0; phase < plan_.phases.size(); ++phase) {
      const Period period = plan_.phases[phase].period;
      const Duration interval =
          phase == kOscillateSteadyPhase ? period.length() : kSwapIntervals[phase];
      for (Duration begin = period.begin; begin < period.end; begin += interval) {
        subtrees[0]->AddArrivals({begin, std::min(begin + interval, period.end)}, rate);
        std::swap(subtrees[0], subtrees[1]);
      }
    }
  }

  void AddBlip() {
    MixedTraffic& background = AddBackground(options_.rate);
    const bool restarts = options_.variant == "restart";
    for (size_t phase = 0; phase < plan_.phases.size(); ++phase) {
      double factor = 1;
      if (phase == kBlipCutPhase && restarts) factor = 0;  // A process that is down sends nothing.
      if (phase == kBlipReturnPhase && options_.variant == "overload") factor = kBlipOverloadFactor;
      background.AddArrivals(plan_.phases[phase].period, options_.rate * factor);
    }
    const Period cut = plan_.phases[kBlipCutPhase].period;
    if (restarts) return AddRestart(cut);
    Schedule& schedule = generator_.schedule();
    schedule.AddEvent(cut.begin, [this](Duration) { generator_.clients().SetConnected(false); });
    schedule.AddEvent(cut.end, [this](Duration) { generator_.clients().SetConnected(true); });
  }

  // The old clients may finish their calls until the middle of the cut: a call of a process that
  // has exited cannot time out. Each new client sends a lookup within a second of the cut's end.
  void AddRestart(Period cut) {
    Schedule& schedule = generator_.schedule();
    schedule.AddEvent(cut.begin + cut.length() / 2,
                      [this](Duration) { RIDGEWAY_CHECK(generator_.clients().Restart().ok()); });
    schedule.AddCounted({cut.end, cut.end + 1s}, generator_.clients().size(),
                        [this, client = size_t{0}](Duration time) mutable {
                          reads_.LookUpFile(generator_.clients().GetClient(client++),
                                            GenerateFile(), time);
                        });
  }

  void AddSingleOperation() {
    double rate = generator_.GetRateShare(options_.rate);
    Schedule::Action send;
    if (options_.workload == "lookup") {
      send = [this](Duration time) {
        reads_.LookUpFile(generator_.GenerateClient(), GenerateFile(), time);
      };
    } else if (options_.workload == "lookup-batch") {
      rate /= static_cast<double>(options_.batch_size);
      send = [this](Duration time) {
        std::vector<FilePosition> files(options_.batch_size);
        std::ranges::generate(files, [this] { return GenerateFile(); });
        reads_.LookUpFiles(generator_.GenerateClient(), files, time);
      };
    } else if (options_.workload == "create") {
      send = [this](Duration time) {
        writes_.CreateEntry(EntryType::kFile, GenerateDirectory(), time);
      };
    } else if (options_.workload == "rename") {
      writes_.CreateInitialEntries(model_.GetWholeRegion().directories, rate);
      send = [this](Duration time) {
        writes_.RenameEntry(EntryType::kFile, GenerateDirectory(), time);
      };
    } else {
      RIDGEWAY_CHECK(options_.workload == "list");
      send = [this](Duration time) {
        reads_.ListDirectory(generator_.GenerateClient(), GenerateFile().directory,
                             options_.list_limit, time);
      };
    }
    generator_.schedule().AddPoisson(plan_.rated_period, rate, std::move(send));
  }

  MixedTraffic& AddBackground(double rate) {
    MixedTraffic& background =
        mixes_.emplace_back(generator_, model_, TrafficClass::kBackground, model_.GetActiveRegion(),
                            model_.GetWholeRegion());
    background.CreateInitialEntries(rate);
    background.AddHotSetMoves(GetCycleLength(options_) / 2);
    return background;
  }

  void AddSteadyBackground(double rate) {
    AddBackground(rate).AddArrivals({0s, plan_.duration()}, rate);
  }

  void AddCheckpoint(const Checkpoint& checkpoint, std::deque<Action> actions) {
    checkpoint_writers_.emplace_back(generator_, checkpoint);
    if (generator_.client_range().begin != 0) return;
    CheckpointCoordinator* previous = coordinators_.empty() ? nullptr : &coordinators_.back();
    coordinators_.emplace_back(generator_, checkpoint, std::move(actions), previous);
  }

  FilePosition GenerateFile() { return epoch_.GenerateFile(); }
  uint32_t GenerateDirectory() {
    return generator_.random().GenerateBelow(model_.directories().size());
  }

  std::vector<const WriteLedger*> GetLedgers() const {
    std::vector<const WriteLedger*> ledgers = {&writes_.ledger()};
    for (const MixedTraffic& mix : mixes_) ledgers.push_back(&mix.ledger());
    return ledgers;
  }

  Generator& generator_;
  const NamespaceModel& model_;
  const RunOptions& options_;
  const Plan& plan_;
  EpochFileSampler epoch_;
  ReadTraffic reads_;
  WriteTraffic writes_;
  std::deque<MixedTraffic> mixes_;
  std::deque<ReleaseTraffic> releases_;
  std::deque<CheckpointWriter> checkpoint_writers_;
  std::deque<CheckpointCoordinator> coordinators_;
};

}  // namespace

std::unique_ptr<Workload> CreateWorkload(Generator& generator, const NamespaceModel& model) {
  if (generator.options().workload == "isolation") return CreateIsolationWorkload(generator, model);
  if (generator.options().workload == "publish") return CreatePublishWorkload(generator, model);
  if (generator.options().workload == "hot-read") return CreateHotReadWorkload(generator, model);
  if (generator.options().workload == "job-start") return CreateJobStartWorkload(generator, model);
  return std::make_unique<StandardWorkload>(generator, model);
}

}  // namespace ridgeway::bench
