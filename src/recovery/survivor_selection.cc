#include "recovery/survivor_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/errors.h"
#include "controller/reported_quorum.h"
#include "raft/incarnation.h"

namespace ridgeway::recovery {
namespace {

using NodeList = google::protobuf::RepeatedField<uint32_t>;

std::pair<uint64_t, uint64_t> GetLastPosition(const pb::ReplicaProbe& probe) {
  if (!probe.replica().has_state()) return {};
  return {probe.replica().last_term(), probe.replica().last_index()};
}

// A learner can have the same log as a voter, for which alone the delivery of garbage has waited.
auto RankSurvivor(const pb::ReplicaProbe& probe) {
  return std::pair(GetLastPosition(probe),
                   std::ranges::count(probe.replica().voters(), probe.node()) > 0);
}

template <typename Projection>
const pb::ReplicaProbe& FindMaximum(const ProbesByNode& probes, Projection project) {
  RIDGEWAY_CHECK(!probes.empty());
  const auto project_item = [&](const auto& item) { return std::invoke(project, item.second); };
  return std::ranges::max_element(probes, {}, project_item)->second;
}

Status CheckMajorityIsLost(GroupId group, const NodeList& voters,
                           const pb::VoterReplacement& replacement, const ProbesByNode& probes) {
  const auto has_answered = [&](NodeId voter) { return probes.contains(voter); };
  if (!HasReportedQuorum(voters, replacement, has_answered)) return {};
  std::vector<NodeId> answering_voters;
  std::ranges::copy_if(voters, std::back_inserter(answering_voters), has_answered);
  return MakeArgumentError(
      "shard {} has not lost its majority: nodes {} of its voters [{}] answer; if it elects no "
      "leader, stop those whose disks are old or damaged",
      group, answering_voters, fmt::join(voters, ", "));
}

// A node whose disk was ever rolled back votes in a new group only after all voters have answered.
// So such a group can have a quorum that answers, and still never get a first leader.
bool AwaitsFirstLeaderAndVoter(const pb::ReplicaProbe& newest_map,
                               const pb::ReplicaProbe::Replica& survivor,
                               const ProbesByNode& probes) {
  const uint64_t bootstrap_term =
      raft::GetFirstTerm(raft::GetIncarnation(survivor.last_term())) + 1;
  const auto is_leader = [](const auto& item) { return item.second.replica().is_leader(); };
  const auto has_answered = [&](NodeId voter) { return probes.contains(voter); };
  return newest_map.observed_term() == 0 && survivor.last_term() == bootstrap_term &&
         std::ranges::none_of(probes, is_leader) &&
         !std::ranges::all_of(survivor.voters(), has_answered);
}

// A voter whose disk was rolled back to before it got its replica votes only after all voters have
// answered. The voters that answer besides `survivor` must be no quorum of the old incarnation.
bool AwaitsLostVoterWithoutLog(NodeId survivor, const NodeList& voters,
                               const pb::VoterReplacement& replacement,
                               const ProbesByNode& probes) {
  const auto has_log = [&](NodeId voter) {
    return probes.contains(voter) && probes.at(voter).replica().last_index() > 0;
  };
  const auto is_other_answer = [&](NodeId voter) {
    return voter != survivor && probes.contains(voter);
  };
  return has_log(survivor) && !HasReportedQuorum(voters, replacement, has_log) &&
         !std::ranges::all_of(voters, [&](NodeId voter) { return probes.contains(voter); }) &&
         !HasReportedQuorum(voters, replacement, is_other_answer);
}

uint64_t GetLowestGarbageDelayMs(const ProbesByNode& probes) {
  std::optional<uint64_t> garbage_delay_s;
  for (const auto& [node, probe] : probes) {
    if (!probe.has_garbage_settings()) continue;
    garbage_delay_s = std::min(garbage_delay_s.value_or(UINT64_MAX), probe.garbage_delay_s());
  }
  return garbage_delay_s.value_or(0) * 1000;
}

uint64_t GetControllerSilenceMs(const pb::ReplicaProbe& probe) {
  return probe.has_controller_silence_ms() ? probe.controller_silence_ms() : UINT64_MAX;
}

// A collector can get a location that a replica still has only after the replica was replaced, and
// after the garbage delay. Both periods may start when the node loses contact, so they do not add
// up. They start earlier for a node that the newest map has as down, and one that it has as leaving
// is replaced without a delay.
bool MayHaveMissedDelivery(const pb::ReplicaProbe& probe, const ProbesByNode& probes) {
  uint64_t silence_ms = GetControllerSilenceMs(probe);
  if (probe.has_write_silence_ms()) silence_ms = std::min(silence_ms, probe.write_silence_ms());
  uint64_t map_age_ms = UINT64_MAX;
  for (const auto& [node, other] : probes)
    map_age_ms = std::min(map_age_ms, GetControllerSilenceMs(other));
  const bool is_leaving = probe.is_leaving_in_map() || !probe.is_active();
  return std::max(map_age_ms, probe.is_down_in_map() ? silence_ms : 0) >=
         std::max(is_leaving ? 0 : probe.replacement_delay_ms(), GetLowestGarbageDelayMs(probes));
}

// The controller's request stands for all shards, which a later command may recover.
bool IsMapConfirmed(GroupId group, const pb::ReplicaProbe& survivor, const ProbesByNode& probes) {
  if (group != kControllerGroup) return !MayHaveMissedDelivery(survivor, probes);
  return std::ranges::none_of(probes, [&](const auto& item) {
    const pb::ReplicaProbe& probe = item.second;
    return (probe.node() == survivor.node() || probe.has_garbage_settings()) &&
           MayHaveMissedDelivery(probe, probes);
  });
}

}  // namespace

Result<pb::ReformGroupRequest> SelectSurvivor(GroupId group, const ProbesByNode& probes,
                                              bool allows_empty) {
  const pb::ReplicaProbe& newest_map = FindMaximum(probes, &pb::ReplicaProbe::map_version);
  const pb::ReplicaProbe& survivor = FindMaximum(probes, RankSurvivor);
  std::set<NodeId> members(newest_map.replica_nodes().begin(), newest_map.replica_nodes().end());
  // An earlier membership of the survivor may name nodes that have left the group since.
  const bool has_newest_membership =
      GetLastPosition(survivor) >=
      std::pair(newest_map.observed_term(), newest_map.observed_index());
  if (has_newest_membership) {
    members.insert(survivor.replica().members().begin(), survivor.replica().members().end());
  }
  const NodeList& voters =
      has_newest_membership ? survivor.replica().voters() : newest_map.observed_voters();
  const pb::VoterReplacement& replacement =
      has_newest_membership ? survivor.replica().replacement() : newest_map.observed_replacement();
  if (!AwaitsFirstLeaderAndVoter(newest_map, survivor.replica(), probes) &&
      !AwaitsLostVoterWithoutLog(survivor.node(), voters, replacement, probes)) {
    RIDGEWAY_RETURN_IF_ERROR(CheckMajorityIsLost(group, voters, replacement, probes));
  }
  if (!survivor.replica().has_state() && !allows_empty) {
    return MakeArgumentError(
        "none of the nodes {} answers with a loaded replica of shard {}; start one, or pass "
        "--allow-empty to give up all entries of the shard",
        std::vector(members.begin(), members.end()), group);
  }

  const auto get_term = [](const pb::ReplicaProbe& probe) {
    return std::max(probe.observed_term(), probe.replica().term());
  };
  pb::ReformGroupRequest request;
  request.set_group(group);
  const auto rank_for_empty_replica = [](const pb::ReplicaProbe& probe) {
    return std::pair(!probe.has_replica(), probe.is_active());
  };
  request.set_node(survivor.replica().has_state()
                       ? survivor.node()
                       : FindMaximum(probes, rank_for_empty_replica).node());
  request.set_incarnation(raft::GetIncarnation(get_term(FindMaximum(probes, get_term))) + 1);
  // The new terms must outrank every entry that the survivor or a returning replica has.
  RIDGEWAY_CHECK(raft::GetFirstTerm(request.incarnation()) > get_term(survivor));
  request.set_is_former_voter(survivor.replica().has_state() &&
                              std::ranges::count(voters, survivor.node()) == 0);
  const auto later_term = std::ranges::upper_bound(
      newest_map.term_starts(), survivor.replica().last_term(), {}, &pb::TermStart::term);
  if (later_term != newest_map.term_starts().end())
    request.set_first_overwritten_index(later_term->index());
  request.set_min_map_version(newest_map.map_version());
  request.set_map_holder(newest_map.node());
  request.set_is_map_unconfirmed(!IsMapConfirmed(group, survivor, probes));
  for (const NodeId member : members) {
    if (!probes.contains(member)) request.add_lost_nodes(member);
  }
  return request;
}

}  // namespace ridgeway::recovery
