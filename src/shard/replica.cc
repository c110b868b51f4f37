#include "shard/replica.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/injected_bug.h"
#include "protocol/request_id.h"
#include "protocol/unknown_fields.h"
#include "shard/call_service.h"
#include "shard/coordination/call_encoding.h"
#include "shard/coordination/history_check.h"
#include "shard/cut/cut_store.h"
#include "shard/garbage/release_tracker.h"
#include "shard/heap_compactor.h"
#include "shard/load/load_tracker.h"
#include "shard/load/slowdown_detector.h"
#include "shard/maintenance.h"
#include "shard/migration/hot_directory_splitter.h"
#include "shard/recovery/offline_leader.h"
#include "shard/serving/read_service.h"
#include "shard/serving/write_backlog.h"
#include "shard/state/log_compression.h"
#include "shard/state/snapshot.h"
#include "shard/state/write_batch_reader.h"
#include "shard/transaction/boundary_merger.h"
#include "shard/trash/trash_index.h"

namespace ridgeway {
namespace {

// The components that exist while the replica leads. Destroying them cancels their work.
struct Leader {
  Leader(const ShardContext& context, Responder& responder, ReadBarrier& read_barrier,
         StatusResolver& resolver, const WatermarkClock& watermark_clock, LoadTracker& load)
      : conflicts(context),
        commands(context, conflicts),
        renames(context, [this](ShardId shard) { coordinator.FlushCommits(shard); }),
        writes(context, responder, read_barrier, conflicts, renames, commands,
               [this](std::string_view path, std::string_view source_path) {
                 return calls.quotas().reporter().ExceedsGarbageShare(path, source_path);
               }),
        write_backlog(context, responder, writes),
        coordinator(context, commands, writes),
        boundary_merger(context, commands, coordinator),
        splitter(
            {context, commands, coordinator, writes}, load.hints(),
            [this](std::string_view path) { return calls.quotas().HasPendingRestriction(path); }),
        calls(context, read_barrier, commands, conflicts, coordinator, renames, writes,
              [this, &load](std::string_view destination) {
                load.ObserveIncomingRename(destination);
                splitter.ObserveIncomingRename(destination);
              }),
        maintenance(context, commands, resolver, watermark_clock) {}

  ConflictQueue conflicts;
  CommandRunner commands;
  OptimisticRenames renames;
  WriteService writes;
  WriteBacklog write_backlog;
  Coordinator coordinator;
  BoundaryMerger boundary_merger;
  HotDirectorySplitter splitter;
  CallService calls;
  Maintenance maintenance;
};

CutLimits GetCutLimits(const ReplicaContext& node) {
  return {node.max_pinned_bytes, node.max_scan_image_bytes, node.max_image_bytes};
}

}  // namespace

struct Replica::Components {
  Components(ShardId shard, const ReplicaContext& node, raft::Group& group)
      : state(shard, node.hash_seed),
        context{
            node,
            node.loop,
            group,
            state,
            metrics,
            [this](const Partition& partition) { return load.sizer().EstimateBytes(partition); },
            [this] { return trash_index.total().entry_count; },
            [this] { return trash_index.GetPurgeableBytes(); },
            [this](uint32_t version) {
              if (leader) leader->commands.RaiseFeatureVersion(version);
            },
            [this] { cuts.DropAllScans(); }},
        admission(node.loop),
        responder(context, admission),
        read_barrier(group),
        resolver(context, [this](pb::Resolve resolve) { ProposeResolve(std::move(resolve)); }),
        lookups(context, responder, resolver, WorkClass::kLookup),
        bypassing_lookups(context, responder, resolver, WorkClass::kLookup),
        scans(context, responder, resolver, WorkClass::kScan),
        overdue_reads(context, responder, resolver, WorkClass::kOverdue),
        watermark_clock(context),
        load(context),
        cuts(node.loop),
        compactor(node.loop, state.name_space.store()) {
    state.changes.set_capacity_bytes(node.change_buffer_bytes);
  }

  void ProposeResolve(pb::Resolve resolve) {
    if (!leader || state.intents.FindByTransaction(resolve.transaction()).empty()) return;
    pb::ShardCommand command;
    *command.mutable_resolve() = std::move(resolve);
    leader->commands.Run(command, nullptr);
  }

  void OnIntentsResolved() {
    for (ReadService* reads : read_services) reads->OnIntentsResolved();
  }

  const pb::GarbageQueueHeader& GetGarbageHeader() const {
    return state.name_space.store().garbage_queue().header();
  }

  void ApplyWriteBatch(ByteReader& reader) {
    const WriteBatchHeader header = WriteBatchHeader::Decode(reader);
    if (!reader.ok()) return ReportUnknownEntry("the header of a write batch has an unknown flag");
    // After a restart with the clocks set back, running clients still date their writes from here.
    context.node.time.AdvanceIssueTime(header.environment.wall_time_ns / 1000);
    admission.ObserveLeaderDelay(header.queue_delay_ms * 1ms);
    const auto apply_write = [&](const auto& write) { ApplyClientWrite(write, header); };
    if (!batch_reader.VisitWrites(reader, header, state, apply_write)) {
      ReportUnknownEntry("a write has an unknown encoding");
    }
  }

  void ApplyClientWrite(const WriteBatchReader::Write& write, const WriteBatchHeader& header) {
    const auto& [request, encoded, slot, destination, credential] = write;
    ++metrics.applied_write_count;
    const ReleaseTracker releases(state);
    const AppliedWrite applied = ApplyWrite(state, request, header, &slot, destination, credential);
    if (applied.partition != nullptr && releases.HasReleases() && applied.partition->quota)
      releases.AttributeReleases(RecordReleaseOwner(state.name_space, *applied.partition));
    if (!leader) return;
    if (destination.transaction != 0) {
      leader->renames.Close(destination, applied.committed_destination);
    }
    if (applied.committed_destination)
      leader->coordinator.CompleteCommitted(destination.transaction,
                                            leader->renames.open_count() > 0);
    leader->writes.OnWriteApplied(request, encoded, applied);
    if (applied.began_transaction) leader->coordinator.StartWrite(applied.transaction, request);
  }

  Status CheckCommandIsKnown(const pb::ShardCommand& command) const {
    RIDGEWAY_RETURN_IF_ERROR(CheckFieldsAreKnown(command));
    if (command.kind_case() == pb::ShardCommand::KIND_NOT_SET) {
      return Status(ErrorCode::kVersionMismatch, "the command has no kind");
    }
    if (command.raise_feature_version() <= context.node.newest_feature_version) return {};
    return Status(
        ErrorCode::kVersionMismatch,
        fmt::format("it raises the feature version to {}; install a later release on this node",
                    command.raise_feature_version()));
  }

  // Skipping an entry of a later release would make this replica diverge.
  void ReportUnknownEntry(std::string_view cause) const {
    context.node.on_fatal_error(
        Status(ErrorCode::kVersionMismatch,
               fmt::format("the log of shard {} has an entry of a later release: {}", state.shard(),
                           cause)));
  }

  void StartLeader() {
    leader =
        std::make_unique<Leader>(context, responder, read_barrier, resolver, watermark_clock, load);
    state.name_space.SetEffectSink(
        std::bind_front(&Coordinator::GetEffectBuffer, &leader->coordinator));
    context.raise_feature_version(context.node.cluster.GetFeatureVersion());
  }

  void CompleteOfflineCommand(const CommandResult& result) {
    offline_leader->OnCommandApplied(result.reply);
    if (state.recovery.is_offline()) return;
    offline_leader.reset();
    StartLeader();
  }

  void ApplyShardCommand(LogIndex index, std::string_view entry, std::string_view bytes) {
    pb::ShardCommand command;
    RIDGEWAY_CHECK(command.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    if (const Status status = CheckCommandIsKnown(command); !status.ok()) {
      return ReportUnknownEntry(status.message());
    }
    const uint64_t last_intent_id = state.last_intent_id;
    const uint64_t migration_count = state.counters.migrations();
    CommandResult result = ApplyCommand(state, command);
    if (state.counters.migrations() != migration_count) {
      const auto record = state.transactions.find(command.decide().number());
      if (record != state.transactions.end()) load.ObserveMigration(record->second.migration());
    }
    if (const pb::SubtreeIntent& subtree = command.prepare().subtree();
        subtree.action() == pb::SubtreeIntent::PIN && !subtree.keeps_no_image()) {
      const bool is_pinned = state.last_intent_id != last_intent_id;
      if (is_pinned) cuts.Pin(state.last_intent_id, state, GetCutLimits(context.node));
      cuts.RecordPinResult(index, is_pinned ? state.last_intent_id : 0);
    }
    if (leader && command.prepare().subtree().verifies_garbage() &&
        state.last_intent_id != last_intent_id) {
      leader->calls.verification().PinImage(state.last_intent_id);
    }
    if (command.has_garbage()) state.garbage_attribution.RemoveCollected(GetGarbageHeader());
    if (command.has_watermark_us()) watermark_clock.OnWatermarkChanged();
    if (offline_leader) return CompleteOfflineCommand(result);
    if (leader) leader->commands.OnCommandApplied(entry, std::move(result));
    if (leader && (command.has_quota() || command.has_reclaim_entry_count())) {
      leader->calls.quotas().ScheduleTick();
    }
    if (command.has_resolve() || command.has_resolve_batch() || command.has_decide() ||
        command.has_repair()) {
      OnIntentsResolved();
      if (leader) leader->conflicts.OnLocksReleased();
    }
  }

  ShardState state;
  ReplicaMetrics metrics;
  ShardContext context;
  Admission admission;
  Responder responder;
  ReadBarrier read_barrier;
  StatusResolver resolver;
  // Two queues, so that a lookup waits for one page of a parallel scan and not for all of them.
  ReadService lookups;
  ReadService bypassing_lookups;  // See ClientOrigin::bypasses_flood.
  ReadService scans;
  ReadService overdue_reads;
  const std::array<ReadService*, 4> read_services{&lookups, &bypassing_lookups, &scans,
                                                  &overdue_reads};
  WatermarkClock watermark_clock;
  LoadTracker load;
  SlowdownDetector slowdowns{context.metrics};
  UnansweredWriteReporter unanswered_writes{context};
  CutStore cuts;
  HeapCompactor compactor;
  TrashIndex trash_index{context.loop, state.name_space};
  std::unique_ptr<Leader> leader;
  std::unique_ptr<OfflineLeader> offline_leader;  // Replaces `leader` while the shard is offline.
  WriteBatchReader batch_reader;
  std::string decompressed_entry;
};

Replica::Replica(ShardId shard, const ReplicaContext& context, raft::Group& group)
    : components_(std::make_unique<Components>(shard, context, group)) {}

Replica::~Replica() = default;

void Replica::HandleFrame(const ClientOrigin& origin, std::string_view frame, TimePoint arrival) {
  Components& components = *components_;
  if ((frame.empty() || frame.size() > kMaxRequestFrameBytes) &&
      !components.responder.AcceptLongPathFrame(origin, frame)) {
    return;
  }

  const auto operation = static_cast<Operation>(frame[0]);
  const bool is_scan = operation == Operation::kList || operation == Operation::kWalk;
  ReadService& lookups = origin.bypasses_flood ? components.bypassing_lookups : components.lookups;
  ReadService& reads = is_scan ? components.scans : lookups;
  const TimePoint now = components.context.loop.Now();
  const Duration delay = now - arrival + (IsWrite(operation) ? 0ns : reads.GetBacklogDelay(now));
  const bool is_overdue = (ByteReader(frame.substr(1)).ReadVarint() & kRequestIdOverdueFlag) != 0;
  if (is_overdue && IsWrite(operation)) {
    components.admission.ObserveOverdueWrite(now);
  } else if (!origin.bypasses_flood) {
    components.admission.ObserveFrame(frame, now, delay);
  }
  components.load.ObserveFrame(
      origin, frame,
      origin.bypasses_flood ? 1 : components.admission.GetQueue(operation).GetOfferedRatio());
  if (components.leader && IsWrite(operation) && delay > kWriteTimeoutSlack / 2) {
    components.leader->writes.handover().OnWriteDelayed();
  }
  if (!IsWrite(operation)) {
    (is_overdue ? components.overdue_reads : reads).Enqueue(origin, frame, arrival);
  } else if (components.leader && is_overdue) {
    components.leader->write_backlog.Enqueue(
        origin, frame, arrival, components.admission.GetQueue(operation).GetStandingDelay(now));
  } else if (components.leader) {
    components.leader->splitter.ObserveFrame(origin, frame, arrival);
    components.leader->writes.Enqueue(origin, frame, arrival, delay);
  } else {
    components.unanswered_writes.ObserveFrame(origin, frame);
    components.responder.RedirectWrites(origin, frame);
  }
}

void Replica::HandleReadBatch(const ClientOrigin& origin, std::string_view frame, bool is_scan) {
  components_->load.ObserveFrame(origin, frame, 1);
  (is_scan ? components_->scans : components_->lookups)
      .Enqueue(origin, frame, components_->context.loop.Now());
}

void Replica::HandleCall(std::string_view request, raft::CallCallback respond) {
  if (!components_->leader && !components_->offline_leader) {
    return respond(Status(ErrorCode::kUnavailable, "not the leader"));
  }
  Result<pb::ShardRequest> parsed = ParseShardRequest(request);
  if (!parsed.ok()) return respond(parsed.status());
  if (Status status = CheckCallHistory(components_->context, parsed->history()); !status.ok()) {
    return respond(std::move(status));
  }
  parsed->clear_history();  // A request that is forwarded gets its own.
  if (components_->offline_leader) {
    return components_->offline_leader->HandleCall(*parsed, std::move(respond));
  }
  components_->leader->calls.HandleCall(*std::move(parsed), std::move(respond));
}

void Replica::AdoptClusterFeatureVersion() {
  const ShardContext& context = components_->context;
  context.raise_feature_version(context.node.cluster.GetFeatureVersion());
}

void Replica::HandleCutRequest(const pb::CutRequest& request, CutCallback respond) {
  components_->cuts.HandleRequest(request, components_->state, std::move(respond));
}

void Replica::ConfirmRead(absl::AnyInvocable<void(bool is_confirmed)> done) {
  components_->read_barrier.Wait(std::move(done));
}

void Replica::DropLargeCuts() {
  components_->cuts.DropLargeCuts(GetCutLimits(components_->context.node),
                                  /*is_leader=*/components_->leader != nullptr);
}

pb::OpenCuts Replica::DescribeCuts() const { return components_->cuts.DescribeCuts(); }

pb::ShardSummary Replica::GetSummary() const {
  const ShardState& state = components_->state;
  pb::ShardSummary summary;
  const TrashUsage& trash = components_->trash_index.total();
  const uint64_t entry_count = state.name_space.store().GetEntryCount();
  summary.set_entry_count(entry_count - std::min(entry_count, trash.entry_count));
  summary.set_trash_entry_count(trash.entry_count);
  summary.set_trash_bytes(trash.memory_bytes);
  // Without /../trash-SHARD.
  summary.set_trash_partition_count(
      std::max<size_t>(state.name_space.partitions().trash_size(), 1) - 1);
  const GarbageQueue& garbage_queue = state.name_space.store().garbage_queue();
  summary.set_garbage_location_count(garbage_queue.header().location_count());
  summary.set_sweep_candidate_count(state.name_space.store().candidate_queue().location_count());
  summary.set_is_garbage_suspended(components_->leader
                                       ? components_->leader->calls.garbage().IsDeliverySuspended()
                                       : garbage_queue.is_suspended());
  summary.set_memory_bytes(state.name_space.tree().GetMemoryBytes());
  CountQuotas(state.name_space, summary);
  summary.set_retry_bytes(state.retries.GetBytes());
  summary.set_partition_count(state.name_space.partitions().size());
  // An offline shard reports no route, since its partitions may belong to other shards.
  summary.set_is_offline(state.recovery.is_offline());
  summary.set_route_version(summary.is_offline() ? 0 : state.name_space.version_clock());
  *summary.mutable_counters() = state.counters;
  summary.set_feature_version(state.feature_version);
  summary.set_intent_count(state.intents.intents().size());
  summary.set_transaction_count(state.transactions.size());
  summary.set_can_import(state.CanImport() && !summary.is_offline());
  if (pb::OpenCuts cuts = DescribeCuts(); cuts.cut_count() > 0)
    *summary.mutable_cuts() = std::move(cuts);
  if (components_->leader) {
    summary.set_unrelieved_overload(components_->leader->splitter.DescribeUnrelievedOverload());
  }
  return summary;
}

std::vector<pb::Route> Replica::GetRoutes() const {
  const Namespace& name_space = components_->state.name_space;
  std::vector<pb::Route> routes;
  for (const Partition* partition : name_space.partitions().FindBelow("/")) {
    routes.push_back(partition->GetRoute(name_space.shard()));
  }
  return routes;
}

pb::ShardLoad Replica::CreateLoadReport() {
  pb::ShardLoad report = components_->load.CreateReport();
  const TimePoint now = components_->context.loop.Now();
  components_->slowdowns.AddSlowdown(now, components_->admission.GetMaxSendInterval(now), report);
  if (components_->leader) components_->leader->splitter.AddRecentSplits(report);
  return report;
}

void Replica::SplitHotDirectory(const std::string& path, const FragmentPlan& plan) {
  if (!components_->leader) return;
  components_->leader->splitter.SplitDirectory(path, plan, /*writes_per_second=*/0);
}

void Replica::SetBalancerHints(const pb::BalancerHints& hints) {
  components_->load.SetHints(hints);
}

bool Replica::ForwardsWrites(const ClientOrigin& origin) const {
  return components_->unanswered_writes.ForwardsWrites(origin);
}

std::optional<TimePoint> Replica::GetLeaderlessSince() const {
  return components_->lookups.leaderless_since();
}

const ReplicaMetrics& Replica::metrics() const { return components_->metrics; }

TrashIndex& Replica::trash_index() const { return components_->trash_index; }

void Replica::CopyWatermarkSamples(const Replica& other) {
  components_->watermark_clock.CopySamples(other.components_->watermark_clock);
}

const ShardState& Replica::state() const { return components_->state; }

void Replica::Apply(LogIndex index, std::string_view command) {
  Components& components = *components_;
  const uint64_t version_clock = components.state.name_space.version_clock();
  const auto state_bytes = static_cast<int64_t>(components.state.GetBytes());
  ByteReader reader(DecompressLogEntry(command, components.decompressed_entry));
  const auto kind = reader.ReadFixed<LogEntryKind>();
  if (kind == LogEntryKind::kWriteBatch) {
    components.ApplyWriteBatch(reader);
  } else if (kind == LogEntryKind::kCommand) {
    components.ApplyShardCommand(index, command, reader.remaining());
  } else {
    return components.ReportUnknownEntry(fmt::format("its kind is {}", static_cast<int>(kind)));
  }
  components.context.node.state_allowance_bytes -=
      static_cast<int64_t>(components.state.GetBytes()) - state_bytes;
  components.cuts.DropAllScansAbove(components.context.node.max_pinned_bytes);
  if (components.leader && components.state.recovery.is_offline()) [[unlikely]] {
    OnLeadershipEnded();
    OnLeadershipStarted();
  }
  if (components.leader) {
    components.leader->writes.OnEntryApplied();
    components.leader->coordinator.AdvanceMigrations();
    components.leader->boundary_merger.ScheduleScan();
    components.leader->maintenance.Schedule();
  }
  if (components.state.name_space.version_clock() != version_clock) {
    if (components.leader) components.leader->calls.quotas().ScheduleTick();
    components.context.node.on_routes_changed(components.state.shard());
  }
}

raft::MemoryShortage Replica::GetMemoryShortage() const {
  const ReplicaContext& node = components_->context.node;
  const EntryTree& tree = state().name_space.tree();
  if (tree.HasCopy() && tree.GetPinnedBytes() > node.max_pinned_bytes + node.pinned_reserve_bytes) {
    return raft::MemoryShortage::kTransient;
  }
  if (node.state_allowance_bytes >= 0) return raft::MemoryShortage::kNone;
  return node.state_allowance_bytes > node.min_state_allowance_bytes
             ? raft::MemoryShortage::kStateSize
             : raft::MemoryShortage::kLimitReached;
}

std::unique_ptr<raft::SnapshotSource> Replica::PinSnapshot() {
  return PinShardSnapshot(components_->state, &components_->context.node.max_pinned_bytes);
}

uint64_t Replica::EstimateSnapshotBytes() const { return components_->state.GetBytes(); }

std::unique_ptr<raft::SnapshotLoader> Replica::CreateLoader() {
  return CreateShardLoader(components_->state, [&components = *components_] {
    components.OnIntentsResolved();
    components.trash_index.Invalidate();
    components.cuts.DropAllCuts();
    int64_t& allowance_bytes = components.context.node.state_allowance_bytes;
    // The node's last measurement may lack the new state.
    allowance_bytes -= std::min(allowance_bytes, static_cast<int64_t>(components.state.GetBytes()));
    components.watermark_clock.OnWatermarkChanged();
    components.context.node.on_routes_changed(components.state.shard());
  });
}

void Replica::OnLeadershipStarted() {
  Components& components = *components_;
  if (!components.state.recovery.is_offline()) return components.StartLeader();
  components.offline_leader = std::make_unique<OfflineLeader>(components.context);
}

void Replica::OnLeadershipEnded() {
  if (components_->offline_leader) return components_->offline_leader.reset();
  components_->state.name_space.SetEffectSink(nullptr);
  components_->leader->writes.RejectAll();
  components_->leader.reset();
}

void Replica::OnProposalsDue() {
  if (components_->leader) components_->leader->writes.FlushBatch();
}

void Replica::OnReadsConfirmed(raft::ReadTicket ticket) {
  if (state().recovery.is_offline() && !IsBugInjected("offline_shard_serves_reads")) {
    return OnReadsFailed(ticket);
  }
  for (ReadService* reads : components_->read_services) reads->OnReadsConfirmed(ticket);
  components_->read_barrier.Complete(ticket, /*confirmed=*/true);
}

void Replica::OnLogConfirmed(raft::ReadTicket ticket,
                             std::span<const std::string_view> unapplied_commands) {
  if (state().recovery.is_offline()) return;
  const UnappliedChanges changes(components_->state, unapplied_commands);
  for (ReadService* reads : components_->read_services) reads->OnLogConfirmed(ticket, changes);
}

void Replica::OnReadsFailed(raft::ReadTicket ticket) {
  for (ReadService* reads : components_->read_services) reads->OnReadsFailed(ticket);
  components_->read_barrier.Complete(ticket, /*confirmed=*/false);
}

}  // namespace ridgeway
