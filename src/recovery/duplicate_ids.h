#pragma once

#include <map>
#include <string>
#include <string_view>

#include "recovery/partition_graph.h"

// The id sets of shard/recovery/id_set.h, compared across shards.
namespace ridgeway::recovery {

using IdSetsByShard = std::map<ShardId, std::string>;  // No set is empty.

std::string UniteOnlineIds(const PartitionGraph& graph);

// For each offline shard, the directories that it holds without a boundary, although they have a
// partition or a boundary elsewhere.
IdSetsByShard FindUndelegatedDirectories(const PartitionGraph& graph);

// Returns the ids that several offline shards have.
std::string FindOfflineDuplicates(const PartitionGraph& graph);

// For each offline shard, its ids that are in `ids`.
IdSetsByShard FindOfflineCopies(const PartitionGraph& graph, std::string_view ids);

}  // namespace ridgeway::recovery
