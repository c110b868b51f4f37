// With this library in LD_PRELOAD, no resolution of a host name ever ends.

#include <netdb.h>
#include <unistd.h>

extern "C" __attribute__((visibility("default"))) int getaddrinfo(const char* /*name*/,
                                                                  const char* /*service*/,
                                                                  const addrinfo* /*hints*/,
                                                                  addrinfo** /*results*/) {
  while (true) pause();
}
