#include "controller/balancer/balancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/path.h"
#include "controller/events.h"

namespace ridgeway {
namespace {

// A round takes time in proportion to the routes and the nodes, so they bound the rate of rounds.
constexpr Duration kMinRoundInterval = 10ms;
constexpr Duration kRoundIntervalPerRoute = 15us;
constexpr Duration kRoundIntervalPerNode = 40us;
constexpr Duration kSplitTimeout = 2s;
constexpr Duration kMigrationTimeout = 60s;
constexpr Duration kMergeTimeout = 10s;
constexpr Duration kNodePollInterval = 20ms;

// In the order of BalancerAction::change.
constexpr std::array kEventKinds = {"split", "migrate", "merge", "leader_move", "split"};

struct Round {
  ClusterMap map;
  ReportTable reports;
  std::vector<BalancerAction> actions;
};

Status GetStatus(const Result<pb::ShardAdminReply>& reply) {
  if (!reply.ok()) return reply.status();
  if (reply->error() == 0) return {};
  return Status(static_cast<ErrorCode>(reply->error()), reply->message());
}

}  // namespace

Balancer::Balancer(const ControllerContext& context, MapEditor& editor, const NodeTracker& tracker,
                   const std::deque<pb::Event>& earlier_events)
    : context_(context),
      editor_(editor),
      tracker_(tracker),
      policy_(std::make_shared<BalancerPolicy>(context.balancer)),
      hints_(policy_->hints()),
      // The first round waits until every node has reported.
      last_round_(context.loop.Now() + 2 * GetReportInterval(editor.map().nodes().size())),
      timer_(context.loop) {
  for (const pb::Event& event : earlier_events) ObserveEvent(event);
  ScheduleRound(/*is_urgent=*/false);
}

void Balancer::AddHints(pb::ReportReply& reply) {
  if (!editor_.map().settings().balancer_enabled()) return;
  *reply.mutable_hints() = hints_;
  hint_time_ = context_.loop.Now();
}

// A node ignores the reply to a report once it has sent the next, so no earlier hints can follow.
void Balancer::WaitForNodes(Task done) {
  const auto may_split = [this](const auto& item) {
    const ReportTable::NodeEntry* entry = tracker_.reports().FindNode(item.first);
    return item.second.up() && (entry == nullptr || entry->report.splits_hot_directories());
  };
  if (editor_.map().settings().balancer_enabled() ||
      (tracker_.HaveRunningNodesReportedSince(hint_time_) &&
       std::ranges::none_of(editor_.map().nodes(), may_split))) {
    return done();
  }
  context_.loop.StartTimer(kNodePollInterval, guard_.Wrap([this, done = std::move(done)]() mutable {
    WaitForNodes(std::move(done));
  }));
}

void Balancer::ScheduleRound(bool is_urgent) {
  Duration interval = kMinRoundInterval + kRoundIntervalPerNode * editor_.map().nodes().size();
  for (const auto& [shard, routes] : editor_.map().routes()) {
    interval += kRoundIntervalPerRoute * routes->routes.size();
  }
  if (!is_urgent) interval = std::max(interval, GetReportInterval(editor_.map().nodes().size()));
  if (last_round_ + interval >= next_round_) return;
  next_round_ = last_round_ + interval;
  timer_.Start(std::max(next_round_ - context_.loop.Now(), Duration(0)), [this] { StartRound(); });
}

void Balancer::StartRound() {
  last_round_ = context_.loop.Now();
  next_round_ = TimePoint::max();
  // A move could bring two copies of a disputed directory onto one shard.
  if (!editor_.map().settings().balancer_enabled() || !editor_.map().settings().disputes().empty())
    return ScheduleRound(/*is_urgent=*/false);
  const auto round = std::make_shared<Round>(Round{editor_.map(), tracker_.reports()});
  is_round_running_ = true;
  context_.loop.RunInBackground(
      BackgroundExecutor::kPlan,
      [policy = policy_, round, hash_seed = context_.cluster.hash_seed(), now = last_round_,
       wall_time = context_.time.GetWallTime(last_round_)] {
        round->actions =
            policy->PlanActions({round->map, round->reports, hash_seed, now, wall_time});
      },
      guard_.Wrap([this, round, stamp = editor_.CreateActionStamp()] {
        FinishRound(std::move(round->actions), stamp);
      }));
}

void Balancer::FinishRound(std::vector<BalancerAction> actions, const pb::ChangeStamp& stamp) {
  is_round_running_ = false;
  for (Task& update : std::exchange(pending_updates_, {})) update();
  hints_ = policy_->hints();
  for (BalancerAction& action : actions) {
    if (editor_.map().settings().balancer_enabled() ||
        std::holds_alternative<ReportedSplit>(action.change)) {
      StartAction(std::make_shared<BalancerAction>(std::move(action)), stamp);
    } else {
      FinishAction(action, Status(ErrorCode::kUnavailable, "the balancer was turned off"));
    }
  }
  ScheduleRound(/*is_urgent=*/policy_->HasPlannedMoves());
}

void Balancer::UpdatePolicy(Task update) {
  if (!is_round_running_) return update();
  pending_updates_.push_back(std::move(update));
}

void Balancer::BeginCommand(const pb::ControlRequest& request) {
  const Result<std::string> path =
      NormalizePath(request.migrate().path() + request.split().path() + request.merge().path());
  if (!path.ok()) return;
  UpdatePolicy(
      [this, id = request.stamp().id(), path = *path, is_migration = request.has_migrate(),
       now = context_.loop.Now()] { policy_->BeginManualCommand(id, path, is_migration, now); });
}

void Balancer::EndCommand(uint64_t id) {
  UpdatePolicy([this, id, now = context_.loop.Now()] { policy_->EndManualCommand(id, now); });
}

void Balancer::ObserveEvent(const pb::Event& event) {
  EndCommand(~event.id());  // If this is the event of a command that has timed out.
  if (event.manual_directory_id() == 0 && event.departures().empty() &&
      !event.has_merged_directory()) {
    return;
  }
  const TimePoint now = context_.loop.Now();
  // The wall time may have jumped back.
  const Duration age =
      std::chrono::abs(context_.time.GetWallTime(now) - event.wall_time_us() * 1us);
  UpdatePolicy([this, event, time = now - age] {
    if (event.manual_directory_id() != 0)
      policy_->ObserveManualChange(event.manual_directory_id(), time);
    for (const pb::Departure& departure : event.departures())
      policy_->ObserveDeparture(departure, time);
    if (event.has_merged_directory()) policy_->ObserveMerge(event.merged_directory());
  });
}

void Balancer::StartAction(const ActionPointer& action, const pb::ChangeStamp& stamp) {
  if (std::holds_alternative<SplitAction>(action->change)) {
    SendSplitRequest(action, stamp, 0);
  } else if (const auto* migrate = std::get_if<MigrateAction>(&action->change)) {
    pb::ShardAdminRequest request;
    *request.mutable_migrate() = migrate->request;
    *request.mutable_stamp() = stamp;
    context_.executor.CallShard(migrate->source, request, kMigrationTimeout,
                                guard_.Wrap([this, action](const auto& reply) {
                                  FinishAction(*action, GetStatus(reply));
                                }));
  } else if (const auto* merge = std::get_if<MergeAction>(&action->change)) {
    const DirectoryLayout layout{{{merge->range, merge->destination}}, merge->into_parent};
    context_.executor.ApplyLayout(
        merge->path, [layout] { return Result<DirectoryLayout>(layout); }, stamp, kMergeTimeout,
        guard_.Wrap([this, action](const auto& reply) {
          FinishAction(*action, reply.ok() ? Status() : reply.status());
        }));
  } else if (std::holds_alternative<ReportedSplit>(action->change)) {
    FinishAction(*action, {});
  } else {
    const auto& leader = std::get<LeaderAction>(action->change);
    pb::GroupRecord group = *editor_.map().FindGroup(leader.shard);
    leader.ApplyTo(group, context_.time.GetWallTime(context_.loop.Now()));
    editor_.PutGroup(std::move(group));
    FinishAction(*action, {});
  }
}

void Balancer::SendSplitRequest(const ActionPointer& action, const pb::ChangeStamp& stamp,
                                size_t request_index) {
  const auto& split = std::get<SplitAction>(action->change);
  if (request_index == split.requests.size()) return FinishAction(*action, {});
  pb::ShardAdminRequest request;
  *request.mutable_split() = split.requests[request_index];
  *request.mutable_stamp() = stamp;
  context_.executor.CallShard(split.shard, request, kSplitTimeout,
                              guard_.Wrap([this, action, stamp, request_index](const auto& reply) {
                                const Status status = GetStatus(reply);
                                if (!status.ok()) return FinishAction(*action, status);
                                SendSplitRequest(action, stamp, request_index + 1);
                              }));
}

void Balancer::FinishAction(const BalancerAction& action, const Status& status) {
  UpdatePolicy([this, id = action.id, code = status.code(), now = context_.loop.Now()] {
    policy_->FinishAction(id, code, now);
  });
  const char* kind = kEventKinds[action.change.index()];
  if (status.ok()) {
    pb::Event event;
    event.set_wall_time_us(context_.time.GetWallTime(context_.loop.Now()) / 1us);
    event.set_kind(kind);
    event.set_description(action.description);
    event.set_reason(action.reason);
    event.mutable_departures()->Assign(action.departures.begin(), action.departures.end());
    if (action.merged_directory) *event.mutable_merged_directory() = *action.merged_directory;
    LogEvent(event);
    return editor_.RecordEvent(std::move(event));
  }
  spdlog::info("event={}_failed description=[{}] error=[{}]", kind, action.description,
               status.ToString());
}

}  // namespace ridgeway
