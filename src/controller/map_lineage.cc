#include "controller/map_lineage.h"

#include <algorithm>
#include <vector>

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

std::vector<const pb::MapLineage*> ListIncarnations(const pb::MapLineage& lineage) {
  std::vector<const pb::MapLineage*> lineages{&lineage};
  for (const pb::MapLineage& former : lineage.former_lineages()) lineages.push_back(&former);
  return lineages;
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

// The survivor's own log does not count: its last entries may never have been committed.
void KeepFormerLineages(const pb::MapDelta& newest_map, pb::ClusterSettings& settings) {
  for (const pb::MapChange& change : newest_map.changes()) {
    if (!change.has_settings()) continue;
    auto& lineages = *settings.mutable_former_lineages() = change.settings().former_lineages();
    if (lineages.size() >= kMaxFormerLineageCount) lineages.DeleteSubrange(0, 1);
    pb::MapLineage& lineage = *lineages.Add();
    lineage.set_version(newest_map.version());
    *lineage.mutable_terms() = change.settings().lineage();
  }
}

pb::MapLineage GetLineage(const ClusterMap& map) {
  pb::MapLineage lineage;
  lineage.set_version(map.version());
  *lineage.mutable_terms() = map.settings().lineage();
  *lineage.mutable_former_lineages() = map.settings().former_lineages();
  return lineage;
}

bool ContradictsLineage(const ClusterMap& map, uint64_t version, uint64_t term) {
  return ContradictsTerms(map.settings().lineage(), map.version(), version, term);
}

bool MayDescendFrom(const ClusterMap& later_map, const ClusterMap& map) {
  for (const pb::MapLineage& former : later_map.settings().former_lineages()) {
    if (AreLineagesInConflict(former, GetLineage(map))) return false;
  }
  const uint64_t term = GetMapTerm(map, map.version());
  // Only a recovery of the controller removes a lineage.
  if (term != 0 && later_map.settings().lineage().empty()) {
    return later_map.GetLastRecoveryBefore(kMaxShard).incarnation() > raft::GetIncarnation(term);
  }
  return !ContradictsLineage(later_map, map.version(), term);
}

bool AreLineagesInConflict(const pb::MapLineage& left, const pb::MapLineage& right) {
  for (const pb::MapLineage* first : ListIncarnations(left)) {
    for (const pb::MapLineage* second : ListIncarnations(right)) {
      if (HasContradictedTerm(*first, *second) || HasContradictedTerm(*second, *first)) return true;
    }
  }
  return false;
}

bool ContinuesLineage(const ClusterMap& map, const pb::MapLineage& lineage) {
  return lineage.terms().empty() ||
         (lineage.version() <= map.version() && !AreLineagesInConflict(GetLineage(map), lineage));
}

}  // namespace ridgeway
