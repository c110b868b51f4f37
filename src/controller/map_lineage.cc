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
  if (version < terms[0].first_version()) {
    // Unless the lineage was trimmed, no earlier version of its history has a term.
    return terms.size() < kMaxLineageTermCount || term >= terms[0].term();
  }
  return version > last_version ? term < FindTerm(terms, version)
                                : term != FindTerm(terms, version);
}

bool HasContradictedTerm(const pb::MapLineage& lineage, const pb::MapLineage& other) {
  return std::ranges::any_of(lineage.terms(), [&other](const pb::MapTerm& term) {
    return ContradictsTerms(other.terms(), other.version(), term.first_version(), term.term());
  });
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

bool AreLineagesInConflict(const pb::MapLineage& left, const pb::MapLineage& right) {
  return HasContradictedTerm(left, right) || HasContradictedTerm(right, left);
}

}  // namespace ridgeway
