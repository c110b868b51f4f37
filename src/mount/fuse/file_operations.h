#pragma once

#include "mount/fuse/operations.h"

namespace ridgeway::mount {

// Sets the handlers of the requests that open a file or have its handle.
void AddFileOperations(fuse_lowlevel_ops& operations);

}  // namespace ridgeway::mount
