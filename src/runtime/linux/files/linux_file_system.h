#pragma once

#include <memory>
#include <string>

#include "ridgeway/status.h"
#include "runtime/file_system.h"

namespace ridgeway {

class LinuxEventLoop;

// Creates `directory` if it is missing, and locks it until the result is destroyed or the process
// ends. Fails with unavailable if it is already locked. The lock needs no file in the directory.
// StartDurableWrite needs `loop`, which runs on the calling thread, and not after the file system
// is destroyed.
Result<std::unique_ptr<FileSystem>> OpenLinuxFileSystem(const std::string& directory,
                                                        LinuxEventLoop* loop = nullptr);

}  // namespace ridgeway
