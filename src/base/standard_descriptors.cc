#include "base/standard_descriptors.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <initializer_list>

namespace ridgeway {

void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    // open returns the lowest free descriptor.
    if (open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY) != descriptor) {
      std::perror("cannot open /dev/null in place of a closed standard descriptor");
      _exit(EXIT_FAILURE);
    }
  }
}

}  // namespace ridgeway
