#pragma once

#include <string>

#include "namespace/namespace.h"
#include "protocol/audit.pb.h"

namespace ridgeway {

// The work of one CutRequest.walk. It has no state besides the request, so any replica with the cut
// can continue the scan.
class CutScanner {
 public:
  // Resolves the request's path in the cut `name_space`. Fails with not_found if the shard lacks
  // it, and with invalid_argument if it is neither in nor above the request's subtree.
  static Result<CutScanner> Create(const Namespace& name_space, pb::CutRequest request);

  // Returns one page, after a few milliseconds. `tree` is any copy of the cut's tree, so this may
  // run on any thread.
  Result<pb::CutReply> ScanPage(const EntryTree& tree) const;

 private:
  class PageBuilder;

  CutScanner() = default;

  pb::CutRequest request_;
  uint64_t hash_seed_ = 0;
  bool accepts_attributes_ = false;
  std::string path_;
  EntryId directory_id_ = 0;
  EntryRange owned_range_;
  HashRange requested_range_;
  std::string cursor_name_;
};

}  // namespace ridgeway
