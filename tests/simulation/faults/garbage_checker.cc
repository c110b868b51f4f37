#include "simulation/faults/garbage_checker.h"

#include <fmt/format.h>

#include <set>

#include "base/check.h"
#include "base/errors.h"
#include "client/client_factory.h"
#include "client/control.h"
#include "protocol/garbage_messages.h"
#include "simulation/faults/invariant_checker.h"

namespace ridgeway::simulation {
namespace {

using ObjectSet = std::set<uint64_t>;

void InsertObjects(const std::vector<Location>& locations, ObjectSet& objects) {
  for (const Location& location : locations) {
    if (location.server != DuplicateWriter::kServer) objects.insert(location.object);
  }
}

// A file had each of these at some time after `operation` was invoked.
ObjectSet GetObservedObjects(const verify::OperationRecord& operation) {
  ObjectSet objects;
  if (operation.entry) InsertObjects(operation.entry->locations, objects);
  for (const NamedEntry& child : operation.listing) InsertObjects(child.entry.locations, objects);
  return objects;
}

}  // namespace

Status GarbageChecker::StartCollectors() {
  pb::ControlRequest request;
  pb::GarbageSettings& settings =
      *request.mutable_garbage()->mutable_command()->mutable_configure();
  settings.set_version(1);
  settings.set_enabled(true);
  settings.set_delay_s(simulator_.GetRandom().GenerateBool(0.25) ? 1 : 0);
  RIDGEWAY_ASSIGN_OR_RETURN(result, cluster_.Control(request));
  for (const pb::GarbageReply& reply : result.garbage().replies()) {
    RIDGEWAY_RETURN_IF_ERROR(GetReplyStatus(reply));
  }
  for (int index = 0; index < 2; ++index) {
    Process& process = simulator_.AddMachine().Start();
    ScheduleRead(process.GetLoop(),
                 process.Adopt(CreateAsyncClient(process.GetLoop(), process.CreateClientTransport(),
                                                 {cluster_.GetAddresses()}, {.timeout = 2s})));
  }
  Process& process = simulator_.AddMachine().Start();
  AsyncClient& client = process.Adopt(CreateAsyncClient(
      process.GetLoop(), process.CreateClientTransport(), {cluster_.GetAddresses()}, {}));
  duplicate_writer_.emplace(process.GetLoop(), client, simulator_.GetRandom());
  ScheduleReset(process.GetLoop(), client, request);
  return {};
}

// A new version of equal settings resets the verification, and needs no second command to end it.
void GarbageChecker::ScheduleReset(EventLoop& loop, AsyncClient& client,
                                   pb::ControlRequest request) {
  pb::GarbageSettings& settings =
      *request.mutable_garbage()->mutable_command()->mutable_configure();
  settings.set_version(settings.version() + 1);
  loop.StartTimer(simulator_.GetRandom().GenerateDuration({}, 2s), [=, this, &loop, &client] {
    if (is_stopping_) return;
    SendControlRequest(client, request, 2s, [=, this, &loop, &client](const auto&) {
      ScheduleReset(loop, client, request);
    });
  });
}

void GarbageChecker::ScheduleRead(EventLoop& loop, AsyncClient& client) {
  const auto on_batch = [this, &loop, &client](const Result<GarbageBatch>& batch) {
    ScheduleRead(loop, client);
    if (!batch.ok()) return;
    for (const Location& location : batch->locations) {
      if (location.server == DuplicateWriter::kServer) {
        duplicate_writer_->RecordDelivery(location.object);
      } else {
        delivery_times_.try_emplace(location.object, simulator_.Now().time_since_epoch());
      }
    }
    if (simulator_.GetRandom().GenerateBool(0.8))
      client.AcknowledgeGarbage(*batch, [](const Status&) {});
  };
  Random& random = simulator_.GetRandom();
  const size_t limit = random.GenerateBetween(1, random.GenerateBool(0.5) ? 8 : 1000);
  loop.StartTimer(random.GenerateDuration({}, 60ms),
                  [=, &client] { client.ReadGarbage(limit, on_batch); });
}

std::string GarbageChecker::DescribeBacklog() {
  is_stopping_ = true;
  duplicate_writer_->Stop();
  if (!duplicate_writer_->is_stopped()) return "the writer of duplicates is running";
  std::string backlog;
  VisitReplicas(cluster_, [&](size_t, raft::Group& group, const Replica& replica) {
    const auto& header = replica.state().name_space.store().garbage_queue().header();
    if (!group.IsLeader() || header.location_count() == 0) return;
    backlog = fmt::format("shard {} has undelivered garbage: {}", replica.state().shard(),
                          header.ShortDebugString());
  });
  return backlog;
}

std::string GarbageChecker::FindViolation(const verify::History& history) {
  ObjectSet stored_objects;
  uint64_t queued_count = 0;
  VisitReplicas(cluster_, [&](size_t, raft::Group& group, const Replica& replica) {
    if (!group.IsLeader()) return;
    const EntryStore& store = replica.state().name_space.store();
    queued_count += store.garbage_queue().header().next_sequence();
    store.tree().ScanAll([&](const EntryKey&, const StoredEntry& entry) {
      InsertObjects(entry.attributes.locations, stored_objects);
      return true;
    });
  });
  for (const uint64_t object : stored_objects) {
    if (delivery_times_.contains(object))
      return fmt::format("object {} was delivered as garbage, but a file has it", object);
  }
  for (const verify::OperationRecord& operation : history.operations) {
    for (const uint64_t object : GetObservedObjects(operation)) {
      if (stored_objects.contains(object)) continue;
      const auto delivery = delivery_times_.find(object);
      if (delivery == delivery_times_.end()) {
        return fmt::format("object {} leaked after {}", object, verify::FormatOperation(operation));
      }
      if (delivery->second < operation.invoked_at) {
        return fmt::format("object {} was delivered as garbage before {}", object,
                           verify::FormatOperation(operation));
      }
    }
  }
  // A verification hides the release of a live file's location from the collectors, but not here.
  const uint64_t min_count = delivery_times_.size() + duplicate_writer_->min_queued_count();
  const uint64_t max_count = delivery_times_.size() + duplicate_writer_->max_queued_count();
  if (min_count <= queued_count && queued_count <= max_count)
    return duplicate_writer_->FindViolation();
  return fmt::format("the shards queued {} locations, but the deliveries account for {} to {}",
                     queued_count, min_count, max_count);
}

}  // namespace ridgeway::simulation
