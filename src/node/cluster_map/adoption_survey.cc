#include "node/cluster_map/adoption_survey.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/forked_group.h"
#include "node/cluster_map/map_adoption.h"

namespace ridgeway {
namespace {

// A node that has just started gets this time to reach its controller.
constexpr Duration kMinSurveyDuration = 3s;
constexpr Duration kQueryInterval = 500ms;
constexpr size_t kMaxQueryCount = 64;  // In one interval.
constexpr Duration kFirstWarningDelay = 10s;
constexpr Duration kWarningInterval = 60s;

}  // namespace

bool AdoptionSurvey::PollMembers(const ClusterMap& other_map) {
  const TimePoint now = loop_.Now();
  if (!IsRunning()) survey_ = Survey{map_.version(), now, now, now + kFirstWarningDelay};
  // Without a recovery, the operator may yet continue from a witness.
  const bool waits_for_witnesses = !IsRecoveredAfter(other_map, map_);
  const auto has_answered = [&](const Address& address) {
    const auto answer = survey_->answers.find(address);
    return answer != survey_->answers.end() && !(answer->second && waits_for_witnesses);
  };
  std::vector<NodeId> awaited_members;
  std::vector<NodeId> foreign_members;  // Silent, and absent from `other_map`.
  std::vector<Address> query_addresses;
  for (const auto& [id, node] : map_.nodes()) {
    if (!IsClusterMember(node) || id == messenger_.local_node()) continue;
    const std::vector<Address> addresses = ListAddresses(other_map, id);
    if (std::ranges::any_of(addresses, has_answered)) continue;
    query_addresses.insert(query_addresses.end(), addresses.begin(), addresses.end());
    const pb::NodeRecord* other_record = FindSameNode(other_map, map_, id);
    if (IsRemoved(other_record) || IsForeignNodeRemoved(other_map, id)) continue;
    const bool is_witness = std::ranges::any_of(
        addresses, [&](const Address& address) { return survey_->answers.contains(address); });
    (other_record == nullptr && !is_witness ? foreign_members : awaited_members).push_back(id);
  }
  // They have joined this history after the branch. Too few for a quorum cannot have taken over
  // its controller.
  if (2 * std::ssize(foreign_members) > map_.FindGroup(kControllerGroup)->observed().voters_size())
    awaited_members.insert(awaited_members.end(), foreign_members.begin(), foreign_members.end());
  if (awaited_members.empty() && now >= survey_->start_time + kMinSurveyDuration) return true;

  if (now >= survey_->next_query_time) {
    survey_->next_query_time = now + kQueryInterval;
    for (size_t count = 0; count < std::min(query_addresses.size(), kMaxQueryCount); ++count)
      query_peer_(query_addresses[survey_->query_count++ % query_addresses.size()]);
  }
  if (now >= survey_->next_warning_time) {
    survey_->next_warning_time = now + kWarningInterval;
    spdlog::warn(
        "event=map_adoption_pending nodes=[{}] message=[these nodes are witnesses, or do not "
        "answer and may have a later cluster map; see \"A diverged replica\" in operations.md]",
        fmt::join(awaited_members, ", "));
  }
  return false;
}

void AdoptionSurvey::RecordAnswer(const Address& address, bool is_witness) {
  survey_->answers[address] = is_witness;
}

// The member may have moved, and have told only the other controller.
std::vector<Address> AdoptionSurvey::ListAddresses(const ClusterMap& other_map,
                                                   NodeId member) const {
  std::vector<Address> addresses;
  if (const std::optional<Address> address = messenger_.FindAddress(member))
    addresses.push_back(*address);
  for (const pb::NodeRecord* record :
       {map_.FindNode(member), FindSameNode(other_map, map_, member)}) {
    if (record == nullptr) continue;
    const Result<Address> address = Address::Parse(record->address());
    if (address.ok() && std::ranges::count(addresses, *address) == 0) addresses.push_back(*address);
  }
  return addresses;
}

}  // namespace ridgeway
