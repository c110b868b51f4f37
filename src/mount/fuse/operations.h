#pragma once

#define FUSE_USE_VERSION 312
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <fuse_lowlevel.h>

#include "mount/file_system.h"
#include "mount/fuse/reply_writer.h"

namespace ridgeway::mount {

// The user data of the FUSE session.
struct RequestContext {
  FileSystem& file_system;
  EventLoop& loop;
  std::optional<ReplyWriter>& reply_writer;
  bool has_store = false;
  bool caches_files = false;
  unsigned protocol_minor_version = 0;  // The kernel's.
  uint32_t init_reply_flags = 0;        // To add to the next reply.
  size_t pending_count = 0;             // Operations that have not ended.
  absl::node_hash_map<uint64_t, Listing> listings;
  uint64_t last_listing_handle = 0;
  uint64_t last_lock_wait_id = 0;
  absl::flat_hash_map<fuse_req_t, uint64_t> lock_wait_ids;
};

// Translates FUSE requests into calls of a FileSystem. They must arrive on the loop's thread.
fuse_lowlevel_ops CreateOperations();

// libfuse 3.14 accepts FUSE_CAP_PARALLEL_DIROPS but does not pass it on, so the kernel would look
// up one name of a directory at a time. These functions add it to the reply.
fuse_custom_io CreateDeviceFunctions();

}  // namespace ridgeway::mount
