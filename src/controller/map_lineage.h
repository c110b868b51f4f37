#pragma once

#include "controller/cluster_map.h"
#include "protocol/node.pb.h"

// A controller that continues from rolled-back disks commits other maps under the same versions,
// but in other terms. The lineage of a map lists the latest terms of the controller's present
// incarnation, so that the two histories can be told apart.
namespace ridgeway {

inline constexpr uint32_t kLineageFeatureVersion = 6;
inline constexpr int kMaxLineageTermCount = 128;

// Returns the term that committed `version` of `map`, or 0 if that precedes the lineage.
uint64_t GetMapTerm(const ClusterMap& map, uint64_t version);

void AppendToLineage(const pb::MapTerm& term, pb::ClusterSettings& settings);

pb::MapLineage GetLineage(const ClusterMap& map);

// True if no ancestor or descendant of `map` has `version` from `term`. A term of 0 or of another
// incarnation shows nothing.
bool ContradictsLineage(const ClusterMap& map, uint64_t version, uint64_t term);

// False if `later_map`, whose version is higher, is from another history than `map`.
bool MayDescendFrom(const ClusterMap& later_map, const ClusterMap& map);

enum class LineageRelation : uint8_t { kSameHistory, kLeftIsFork, kRightIsFork };

// A fork starts a term directly after the version of its disks, and the other history only at its
// next election. So the fork is the one that has branched at the lower version, or else later.
LineageRelation CompareLineages(const pb::MapLineage& left, const pb::MapLineage& right);

}  // namespace ridgeway
