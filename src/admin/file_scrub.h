#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/session.h"
#include "base/ids.h"

namespace ridgeway {

struct ScrubReport {
  struct Repair {
    NodeId node = kNoNode;
    uint64_t file_count = 0;
  };
  struct UncheckedNode {
    NodeId node = kNoNode;
    std::string reason;
  };

  // Each formats `repairs` and `unchecked_nodes`.
  std::string FormatJsonMembers() const;
  std::string FormatLines() const;

  std::vector<std::string> problems;  // The damage that remains.
  std::vector<Repair> repairs;
  std::vector<UncheckedNode> unchecked_nodes;
};

// Makes all nodes read their files back, and waits for a limited time for the repairs.
Result<ScrubReport> ScrubNodes(Session& session);

// Makes each node compare its replicas of the given shards with their peers. One that differs then
// serves nothing.
Status RequestStateComparisons(Session& session, const pb::StatusReply& status,
                               const std::map<NodeId, std::vector<ShardId>>& shards_by_node);

}  // namespace ridgeway
