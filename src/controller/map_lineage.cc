#include "controller/map_lineage.h"

#include <algorithm>

#include "raft/incarnation.h"

namespace ridgeway {
namespace {

using MapTerms = google::protobuf::RepeatedPtrField<pb::MapTerm>;

uint64_t FindTerm(const MapTerms& terms, uint64_t version) {
  const auto found = std::find_if(terms.rbegin(), terms.rend(), [version](const pb::MapTerm& term) {
    return term.first_version() <= version;
  });
  return found == terms.rend() ? 0 : found->term();
}

bool ContradictsTerms(const MapTerms& terms, uint64_t last_version, uint64_t version,
                      uint64_t term) {
  if (term == 0 || terms.empty() ||
      raft::GetIncarnation(term) != raft::GetIncarnation(terms[0].term())) {
    return false;
  }
  if (version < terms[0].first_version()) return term >= terms[0].term();
  return version > last_version ? term < FindTerm(terms, version)
                                : term != FindTerm(terms, version);
}

// Returns the first term of `lineage` that `other` contradicts, or null.
const pb::MapTerm* FindBranch(const pb::MapLineage& lineage, const pb::MapLineage& other) {
  for (const pb::MapTerm& term : lineage.terms()) {
    if (ContradictsTerms(other.terms(), other.version(), term.first_version(), term.term()))
      return &term;
  }
  return nullptr;
}

bool IsBranchOfFork(const pb::MapTerm* branch, const pb::MapTerm* other) {
  if (branch == nullptr || other == nullptr) return branch != nullptr;
  if (branch->first_version() != other->first_version()) {
    return branch->first_version() < other->first_version();
  }
  // A skip can be random, so a higher term need not be the later one.
  return std::pair(branch->wall_time_ms(), branch->term()) >
         std::pair(other->wall_time_ms(), other->term());
}

}  // namespace

uint64_t GetMapTerm(const ClusterMap& map, uint64_t version) {
  return FindTerm(map.settings().lineage(), version);
}

void AppendToLineage(const pb::MapTerm& term, pb::ClusterSettings& settings) {
  if (settings.lineage_size() >= kMaxLineageTermCount)
    settings.mutable_lineage()->DeleteSubrange(0, 1);
  *settings.add_lineage() = term;
}

pb::MapLineage GetLineage(const ClusterMap& map) {
  pb::MapLineage lineage;
  lineage.set_version(map.version());
  *lineage.mutable_terms() = map.settings().lineage();
  return lineage;
}

bool ContradictsLineage(const ClusterMap& map, uint64_t version, uint64_t term) {
  return ContradictsTerms(map.settings().lineage(), map.version(), version, term);
}

bool MayDescendFrom(const ClusterMap& later_map, const ClusterMap& map) {
  const uint64_t term = GetMapTerm(map, map.version());
  // Only a recovery of the controller removes a lineage.
  if (term != 0 && later_map.settings().lineage().empty()) {
    return later_map.GetLastRecoveryBefore(kMaxShard).incarnation() > raft::GetIncarnation(term);
  }
  return !ContradictsLineage(later_map, map.version(), term);
}

LineageRelation CompareLineages(const pb::MapLineage& left, const pb::MapLineage& right) {
  const pb::MapTerm* left_branch = FindBranch(left, right);
  const pb::MapTerm* right_branch = FindBranch(right, left);
  if (IsBranchOfFork(left_branch, right_branch)) return LineageRelation::kLeftIsFork;
  return right_branch == nullptr ? LineageRelation::kSameHistory : LineageRelation::kRightIsFork;
}

}  // namespace ridgeway
