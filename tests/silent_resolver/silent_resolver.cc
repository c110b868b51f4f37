// With this library in LD_PRELOAD, no resolution of a host name ever ends. But while the variable
// RIDGEWAY_TEST_RESOLVED_ADDRESS is set, each name resolves to that address, or fails if it is
// empty.

#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <cstdlib>

extern "C" __attribute__((visibility("default"))) int getaddrinfo(const char* /*name*/,
                                                                  const char* service,
                                                                  const addrinfo* hints,
                                                                  addrinfo** results) {
  const char* const address = getenv("RIDGEWAY_TEST_RESOLVED_ADDRESS");
  if (address == nullptr) {
    while (true) pause();
  }
  if (*address == '\0') return EAI_NONAME;
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return resolve(address, service, hints, results);
}
