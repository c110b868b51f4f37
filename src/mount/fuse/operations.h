#pragma once

#define FUSE_USE_VERSION 312
#include <absl/container/node_hash_map.h>
#include <fuse_lowlevel.h>

#include "mount/file_system.h"

namespace ridgeway::mount {

// The user data of the FUSE session.
struct RequestContext {
  FileSystem& file_system;
  EventLoop& loop;
  bool has_store = false;
  bool caches_files = false;
  size_t pending_count = 0;  // Operations that have not ended.
  absl::node_hash_map<uint64_t, Listing> listings;
  uint64_t last_listing_handle = 0;
};

// Translates FUSE requests into calls of a FileSystem. They must arrive on the loop's thread.
fuse_lowlevel_ops CreateOperations();

}  // namespace ridgeway::mount
