#include <nlohmann/json.hpp>

#include "simulation/combinations/feature.h"
#include "simulation/combinations/path_generator.h"
#include "simulation/combinations/procedures.h"

namespace ridgeway::simulation {
namespace {

// Two collectors, and an operator who changes the settings and ends suspensions.
class GarbageCollection final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    world_.command_started.Subscribe(
        [this](const CommandRecord& command) { restore_count_ += command.HasArgument("restore"); });
    world_.command_ended.Subscribe(
        [this](const CommandRecord& command) { restore_count_ -= command.HasArgument("restore"); });
  }

  void PrepareCluster(Actor& actor) override {
    if (random_.GenerateBool(0.85)) EnableQueue(actor);
    for (int count = 0; count < 2; ++count) ScheduleRead();
  }

  void RunActivePhase(Actor& actor) override {
    const double change_probability = Choose({0.0, 0.1, 0.7});
    while (WaitForNextAction(actor, 1s)) {
      if (!random_.GenerateBool(change_probability)) {
        EndSuspensions(actor);
        continue;
      }
      if (random_.GenerateBool(0.5)) ReplaceFileAndCrashParticipant(actor);
      if (random_.GenerateBool(0.65)) {
        EnableQueue(actor);
      } else {
        world_.RunCommand(actor, "garbage disable --timeout 2");
      }
    }
  }

  void CompleteProcedures(Actor& actor) override {
    for (int attempt = 0; attempt < 10; ++attempt) {
      if (EnableQueue(actor) && !EndSuspensions(actor)) return;
      actor.Sleep(1s);
    }
    world_.Fail("the operator cannot enable the garbage queue and end its suspensions");
  }

 private:
  // The observer omits the padding of large files, which a copy keeps when it is updated.
  void RemoveCopies(Actor& actor, const CommandRecord& refusal) {
    const size_t separator = refusal.errors.find(", \"/");
    if (world_.observer().FindSharedObjects().empty() && separator != std::string::npos) {
      const size_t start = refusal.errors.find('/', separator);
      const size_t end = refusal.errors.find('"', start);
      constexpr std::string_view kTrashNote = "\" in the trash (id ";
      if (refusal.errors.compare(end, kTrashNote.size(), kTrashNote) == 0) {
        const size_t id_start = end + kTrashNote.size();
        world_.clients().PurgeTrash(
            refusal.errors.substr(id_start, refusal.errors.find(')', id_start) - id_start));
      } else {
        world_.clients().Delete(refusal.errors.substr(start, end - start));
      }
    }
    RemoveSharingFiles(world_, actor);
  }

  bool EnableQueue(Actor& actor) {
    const int delay_s =
        random_.GenerateBool(0.6) ? usual_delay_s_ : Choose({0, 0, 2, 10, 3600, 86400});
    const CommandRecord command =
        world_.RunCommand(actor, fmt::format("garbage enable --delay {} --timeout 2", delay_s));
    if (command.HasError("delete all but one")) RemoveCopies(actor, command);
    return command.has_succeeded();
  }

  // The rename returns, and its destination resolves the intent only after an election.
  void ReplaceFileAndCrashParticipant(Actor& actor) {
    PathGenerator paths(world_);
    const std::string destination = paths.SelectFile();
    world_.clients().Rename(paths.SelectFile(), destination, /*replaces=*/true);
    for (int count = 0; count < 100 && !world_.forbids_faults(); ++count) {
      for (const auto& [id, shard] : world_.observer().shards()) {
        const std::optional<size_t> leader_index = world_.cluster().FindLeaderIndex(id);
        if (!leader_index || !shard.HasLockOn(destination)) continue;
        actor.Sleep(300us);  // Its reply to the prepare leaves first.
        world_.faults().EndFaultAfter(world_.faults().CrashNode(*leader_index), 100ms);
        return actor.Sleep(5ms);
      }
      actor.Sleep(200us);
    }
  }

  // Tries each reason, also those that the command must refuse. Returns false if there was none.
  bool EndSuspensions(Actor& actor) {
    const CommandRecord status = world_.RunCommand(actor, "garbage status --timeout 1");
    if (!status.has_succeeded() || restore_count_ > 0) return true;
    const std::vector<std::string> reasons = nlohmann::json::parse(status.output).at("suspensions");
    for (const std::string& reason : reasons) {
      const CommandRecord command =
          world_.RunCommand(actor, "garbage resume --timeout 2 " + reason);
      if (command.HasError("delete all but one")) RemoveCopies(actor, command);
    }
    return !reasons.empty();
  }

  void ScheduleRead() {
    if (world_.has_failed()) return;
    const Duration max_interval = world_.IsActive() ? max_read_interval_ : 200ms;
    world_.simulator().Schedule(random_.GenerateDuration({}, max_interval), [this] {
      const size_t limit = random_.GenerateBool(0.4) ? random_.GenerateBetween(1, 8) : 100'000;
      world_.clients().StartCall(
          {"read_garbage"}, std::bind_front(&GarbageCollection::AcknowledgeBatch, this),
          [&](AsyncClient& client, const auto& callback) { client.ReadGarbage(limit, callback); });
    });
  }

  // Some batches stay unacknowledged, and some receipts arrive much later.
  void AcknowledgeBatch(const CallRecord& read) {
    ScheduleRead();
    if (!read.status.ok() || read.GetValue<GarbageBatch>().locations.empty() ||
        random_.GenerateBool(0.2))
      return;
    if (std::ranges::count(read.GetValue<GarbageBatch>().locations, kFailedServer,
                           &Location::server) > 0)
      return;
    const Duration delay = random_.GenerateDuration({}, random_.GenerateBool(0.9) ? 1ms : 20s);
    world_.simulator().Schedule(delay, [this, batch = read.GetValue<GarbageBatch>()] {
      world_.clients().StartCall({"acknowledge_garbage"}, {},
                                 [&](AsyncClient& client, const auto& callback) {
                                   client.AcknowledgeGarbage(batch, callback);
                                 });
    });
  }

  const int usual_delay_s_ = Choose({0, 0, 1, 4, 60, 3600});
  const Duration max_read_interval_ = Choose<Duration>({200ms, 200ms, 2s});
  int restore_count_ = 0;  // Of those that run.
};

const FeatureRegistration<GarbageCollection> kRegistration("garbage", 0.75);

}  // namespace
}  // namespace ridgeway::simulation
