#pragma once

#include "controller/cluster_map.h"
#include "protocol/node.pb.h"

// A controller that continues from rolled-back disks commits other maps under the same versions,
// but in other terms. The lineage of a map lists the latest terms of the controller's present
// incarnation, so that the two histories can be told apart. A recovery of the controller starts a
// new lineage, and keeps the former one, since it may have continued either history.
namespace ridgeway {

inline constexpr uint32_t kLineageFeatureVersion = 6;
inline constexpr uint32_t kFormerLineageFeatureVersion = 7;
inline constexpr int kMaxLineageTermCount = 128;
inline constexpr int kMaxFormerLineageCount = 4;

// Returns the term that committed `version` of `map`, or 0 if that precedes the lineage.
uint64_t GetMapTerm(const ClusterMap& map, uint64_t version);

void AppendToLineage(const pb::MapTerm& term, pb::ClusterSettings& settings);

// Sets the former lineages in `settings` for a recovery that continues from `newest_map`.
void KeepFormerLineages(const pb::MapDelta& newest_map, pb::ClusterSettings& settings);

pb::MapLineage GetLineage(const ClusterMap& map);

// True if no ancestor or descendant of `map` has `version` from `term`. A term of 0 or of another
// incarnation shows nothing.
bool ContradictsLineage(const ClusterMap& map, uint64_t version, uint64_t term);

// False if `later_map`, whose version is higher, is from another history than `map`.
bool MayDescendFrom(const ClusterMap& later_map, const ClusterMap& map);

// True if the lineages are from different histories. They cannot show which one was rolled back:
// either can have the lower version at the branch, the higher term, or the later clock.
bool AreLineagesInConflict(const pb::MapLineage& left, const pb::MapLineage& right);

// True if `map` is the map that has `lineage`, or may be a descendant of it.
bool ContinuesLineage(const ClusterMap& map, const pb::MapLineage& lineage);

}  // namespace ridgeway
