#pragma once

#include <openssl/types.h>

#include "base/descriptor.h"

namespace ridgeway {

struct StreamSocket {
  Descriptor descriptor;
  bool has_received = false;
  int first_error_number = 0;  // The kernel reports the cause of a failure only once.
};

// Makes `session` use `socket`, which must outlive it. Unlike OpenSSL's socket BIO, this one never
// raises SIGPIPE, which a library cannot ask its host program to ignore. A failed send shuts the
// socket down and counts as done: OpenSSL allows no read after a failed write, and the socket may
// hold an alert with the cause. The read that follows those bytes reports the failure. The
// caller discards any application data among them.
void AttachSocketBio(SSL& session, StreamSocket& socket);

}  // namespace ridgeway
