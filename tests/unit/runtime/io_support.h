#pragma once

#include <fcntl.h>
#include <liburing.h>
#include <sys/stat.h>

#include <string>

// Ask the kernel directly, so that a fault of the product cannot make a test skip itself.
namespace ridgeway {

inline bool HasIoUring() {
  io_uring ring{};
  if (io_uring_queue_init(1, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) != 0) {
    return false;
  }
  io_uring_queue_exit(&ring);
  return true;
}

inline bool HasDirectIo(const std::string& path) {
  struct statx attributes {};
  return statx(AT_FDCWD, path.c_str(), 0, STATX_DIOALIGN, &attributes) == 0 &&
         attributes.stx_dio_offset_align != 0;
}

}  // namespace ridgeway
