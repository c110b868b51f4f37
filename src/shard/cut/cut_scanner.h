#pragma once

#include <string>

#include "protocol/audit.pb.h"
#include "shard/state/tree_image.h"

namespace ridgeway {

// The work of one CutRequest.walk. It has no state besides the request, so any replica with the cut
// can continue the scan.
class CutScanner {
 public:
  // Fails with invalid_argument if the request's path is neither in nor above its subtree.
  static Result<CutScanner> Create(pb::CutRequest request);

  // Returns one page, after a few milliseconds, on any thread. Fails with not_found if `image`
  // lacks the request's path.
  Result<pb::CutReply> ScanPage(const TreeImage& image) const;

 private:
  class PageBuilder;

  CutScanner() = default;

  pb::CutRequest request_;
  bool accepts_attributes_ = false;
  bool reports_directory_id_ = false;  // The request has none.
  std::string path_;
  HashRange requested_range_;
  std::string cursor_name_;
};

}  // namespace ridgeway
