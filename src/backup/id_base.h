#pragma once

#include <cstdint>

#include "base/ids.h"
#include "protocol/backup.pb.h"

namespace ridgeway {

inline constexpr ShardId kSeparatedShardCount = 4096;
inline constexpr EntryId kIdGap = MakeEntryId(0, uint64_t{1} << 32);

// No cluster reaches this id. A base above it could wrap around.
inline constexpr EntryId kMaxRestorableId = uint64_t{1} << 63;

// Returns the id base with which the cluster `target` issues no id of the cluster `source`, whose
// backup it restores. The source may have gone on issuing ids after the backup, so the base
// separates the clusters twice:
// - The low 16 bits of their ids differ while each has at most kSeparatedShardCount shards, however
//   many ids they issue.
// - It is at least kIdGap above every known id, which also covers the source's own predecessors.
//
// `random_bits` makes it unlikely that two targets of one backup share ids. A base grows by at most
// 2 * kIdGap, so that ids stay below 2^53 for many restores. A target whose base is high enough
// keeps it.
EntryId ChooseIdBase(const pb::IdUsage& source, const pb::IdUsage& target, uint64_t random_bits);

}  // namespace ridgeway
