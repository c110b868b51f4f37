#include "runtime/linux/net/socket_bio.h"

#include <sys/socket.h>

#include "base/check.h"
#include "runtime/security/openssl.h"

namespace ridgeway {
namespace {

StreamSocket& GetSocket(BIO* bio) { return *static_cast<StreamSocket*>(BIO_get_data(bio)); }

int FinishTransfer(BIO* bio, ssize_t result, int retry_flag) {
  BIO_clear_retry_flags(bio);
  if (result >= 0) return result;
  if (errno == EAGAIN || errno == EINTR) {
    BIO_set_flags(bio, retry_flag | BIO_FLAGS_SHOULD_RETRY);
  } else if (GetSocket(bio).first_error_number == 0) {
    GetSocket(bio).first_error_number = errno;
  }
  return -1;
}

BIO_METHOD* CreateMethod() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ridgeway socket");
  RIDGEWAY_CHECK(method != nullptr);
  BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
    const ssize_t result = recv(GetSocket(bio).descriptor.get(), data, size, 0);
    GetSocket(bio).has_received |= result > 0;
    return FinishTransfer(bio, result, BIO_FLAGS_READ);
  });
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
    const int descriptor = GetSocket(bio).descriptor.get();
    const int result =
        FinishTransfer(bio, send(descriptor, data, size, MSG_NOSIGNAL), BIO_FLAGS_WRITE);
    if (result >= 0 || BIO_should_retry(bio) != 0) return result;
    shutdown(descriptor, SHUT_RDWR);
    return size;
  });
  BIO_meth_set_ctrl(
      method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
  return method;
}

}  // namespace

void AttachSocketBio(SSL& session, StreamSocket& socket) {
  const ForkGuard fork_guard;
  static const BIO_METHOD* const method = CreateMethod();
  BIO* bio = BIO_new(method);
  RIDGEWAY_CHECK(bio != nullptr);
  BIO_set_data(bio, &socket);
  BIO_set_init(bio, 1);
  SSL_set_bio(&session, bio, bio);
}

}  // namespace ridgeway
