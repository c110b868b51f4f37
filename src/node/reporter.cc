#include "node/reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/report_table.h"
#include "node/controller_call.h"

namespace ridgeway {
namespace {

constexpr int kUrgentReportsPerInterval = 25;
constexpr int kIntervalsPerTimeout = 2;

}  // namespace

void Reporter::ReportSoon() {
  if (std::exchange(is_urgent_, true)) return;
  ScheduleReport();
}

void Reporter::OnMapChanged() {
  if (first_controller_version_ && dependencies_.map.version() >= *first_controller_version_) {
    dependencies_.replicas.TrustMap();
  }
  // The controller ignores a route delta against an old map, so it is computed again.
  if ((awaits_routes_ && std::ranges::any_of(CreateReport().groups(),
                                             [this](const pb::GroupReport& group) {
                                               return HasUnreportedRoutes(group);
                                             })) ||
      !is_controller_reachable_) {
    ReportSoon();
  }
}

void Reporter::AnnounceStop() {
  is_stopping_ = true;
  ReportSoon();
}

pb::NodeReport Reporter::CreateReport() const {
  pb::NodeReport report;
  report.set_node(local_node_);
  report.set_address(dependencies_.options.address.ToString());
  report.set_failure_domain(dependencies_.options.failure_domain);
  *report.mutable_process() = dependencies_.options.process;
  *report.mutable_load() = dependencies_.monitor.load();
  report.set_stopping(is_stopping_);
  for (const auto& [id, member] : dependencies_.replicas.members()) {
    if (id != kControllerGroup) report.set_replica_count(report.replica_count() + 1);
    const raft::Group& group = *member->group;
    if (member->replica != nullptr) {
      pb::ShardLoad load = member->replica->CreateLoadReport();
      if (group.IsLeader() || load.has_total()) *report.add_loads() = std::move(load);
    }
    if (!group.IsLeader()) continue;
    pb::GroupReport& group_report = *report.add_groups();
    group_report.set_group(id);
    pb::GroupObservation& observation = *group_report.mutable_observation();
    observation.set_leader(local_node_);
    observation.set_term(group.GetTerm());
    observation.set_applied_index(group.GetAppliedIndex());
    const raft::Membership& membership = group.GetMembership();
    observation.mutable_voters()->Assign(membership.voters.begin(), membership.voters.end());
    observation.mutable_learners()->Assign(membership.learners.begin(), membership.learners.end());
    if (member->replica != nullptr) *group_report.mutable_summary() = member->replica->GetSummary();
  }
  return report;
}

bool Reporter::HasUnreportedRoutes(const pb::GroupReport& group) const {
  return group.has_summary() &&
         group.summary().route_version() + 1 > dependencies_.map.GetRouteVersion(group.group());
}

void Reporter::ScheduleReport() {
  if (is_in_flight_) return;
  const Duration interval = GetReportInterval(dependencies_.map.nodes().size());
  const TimePoint due_time =
      last_report_time_ + (is_urgent_ ? interval / kUrgentReportsPerInterval : interval);
  timer_.Start(std::max(due_time - dependencies_.loop.Now(), Duration(0)),
               [this] { SendReport(); });
}

void Reporter::SendReport() {
  is_urgent_ = false;
  is_in_flight_ = true;
  awaits_routes_ = false;
  last_report_time_ = dependencies_.loop.Now();
  pb::ControllerRequest request;
  *request.mutable_report() = CreateReport();
  for (pb::GroupReport& group : *request.mutable_report()->mutable_groups()) {
    if (!HasUnreportedRoutes(group)) continue;
    awaits_routes_ = true;
    *group.mutable_routes() = dependencies_.map.DiffRoutes(
        group.group(), group.summary().route_version() + 1,
        dependencies_.replicas.FindReplica(group.group())->GetRoutes());
  }
  CallController(dependencies_.caller, request,
                 kIntervalsPerTimeout * GetReportInterval(dependencies_.map.nodes().size()),
                 [this](const Result<pb::ControllerReply>& reply) { HandleReply(reply); });
}

void Reporter::HandleReply(const Result<pb::ControllerReply>& reply) {
  is_in_flight_ = false;
  if (std::exchange(is_controller_reachable_, reply.ok()) != reply.ok()) {
    spdlog::log(reply.ok() ? spdlog::level::info : spdlog::level::warn,
                "event=controller_contact reachable={}", reply.ok());
  }
  if (reply.ok()) {
    const uint64_t version = reply->report().map_version();
    first_controller_version_ = first_controller_version_.value_or(version);
    if (dependencies_.map.version() >= version) dependencies_.replicas.TrustMap();
    dependencies_.relay.ExpectVersion(version, reply->report().controller_leader());
    for (const auto& [id, member] : dependencies_.replicas.members()) {
      if (member->replica != nullptr) member->replica->SetBalancerHints(reply->report().hints());
    }
  } else {
    dependencies_.relay.FetchFromAnyNode();
  }
  ScheduleReport();
}

}  // namespace ridgeway
