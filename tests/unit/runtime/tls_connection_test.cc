#include "runtime/linux/net/tls_connection.h"

#include <sys/socket.h>

#include "runtime/linux/net/socket.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

struct RecordingHandler final : TlsConnection::Handler {
  void OnMessage(TlsConnection& /*connection*/, std::string_view message) override {
    messages.emplace_back(message);
  }
  void OnClosed(TlsConnection& /*connection*/, const ConnectionError& cause) override {
    error = cause;
  }

  std::vector<std::string> messages;
  std::optional<ConnectionError> error;
};

// Observes the transfers between OpenSSL and the socket, and can fail the writes.
struct TransferMonitor {
  void Attach(SSL& session) {
    BIO_set_callback_arg(SSL_get_wbio(&session), reinterpret_cast<char*>(this));
    BIO_set_callback_ex(
        SSL_get_wbio(&session),
        [](BIO* bio, int operation, const char*, size_t, int, long, int result, size_t*) -> long {
          return reinterpret_cast<TransferMonitor*>(BIO_get_callback_arg(bio))
              ->RecordTransfer(bio, operation, result);
        });
  }

  int RecordTransfer(BIO* bio, int operation, int result) {
    if (operation == BIO_CB_READ && has_fatal_error) ++late_read_count;
    if (operation != (BIO_CB_WRITE | BIO_CB_RETURN)) return result;
    if (fails_writes) result = -1;
    if (result <= 0 && BIO_should_retry(bio) == 0) has_fatal_error = true;
    return result;
  }

  bool fails_writes = false;
  bool has_fatal_error = false;
  int late_read_count = 0;
};

class TlsConnectionTest : public LoopbackTest {
 protected:
  void SetUp() override {
    const Descriptor listener = *OpenSocket(AF_INET, SOCK_STREAM);
    ASSERT_TRUE(BindSocket(listener, *Address::Parse("127.0.0.1:0")).ok());
    ASSERT_EQ(listen(listener.get(), 1), 0);
    OpenSslPointer<SSL> session = context_.CreateClientSession(StreamProtocol::kPeer);
    SSL& sender_session = *session;
    sender_.emplace(*loop, std::move(session), sender_handler_);
    sender_->Connect(GetLocalAddress(listener), {});
    Descriptor socket;
    ASSERT_TRUE(WaitUntil([&] {
      if (!socket.IsOpen()) {
        socket =
            Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      }
      return socket.IsOpen();
    }));
    receiver_.emplace(*loop, context_.CreateServerSession(), receiver_handler_);
    receiver_descriptor_ = socket.get();
    receiver_->Accept(std::move(socket));
    ASSERT_TRUE(WaitUntil([&] { return receiver_->is_established(); }));
    monitor_.Attach(sender_session);
  }

  bool SendUntilFailure() {
    return RepeatUntil([&] { sender_->SendMessage({}, MakePattern(200'000)); },
                       [&] { return sender_handler_.error.has_value(); });
  }

  const TlsContext context_ = *TlsContext::Create(MakeNodeOptions().credentials);
  TransferMonitor monitor_;
  RecordingHandler sender_handler_;
  RecordingHandler receiver_handler_;
  std::optional<TlsConnection> sender_;
  std::optional<TlsConnection> receiver_;
  int receiver_descriptor_ = -1;
};

TEST_F(TlsConnectionTest, NothingIsReadAfterAFatalWriteError) {
  monitor_.fails_writes = true;
  ASSERT_TRUE(SendUntilFailure());
  EXPECT_EQ(monitor_.late_read_count, 0);
}

TEST_F(TlsConnectionTest, AlertIsReportedAfterAWriteToAClosedSocket) {
  receiver_->NotifyClose();
  receiver_.reset();
  ASSERT_TRUE(SendUntilFailure());
  EXPECT_EQ(sender_handler_.error->kind, ConnectionError::Kind::kGracefulClose);
  EXPECT_FALSE(monitor_.has_fatal_error);
}

TEST_F(TlsConnectionTest, OnlyTheAlertIsDeliveredAfterAFailedWrite) {
  receiver_->Detach();
  sender_->SendMessage({}, "stale request");
  ASSERT_TRUE(WaitUntil([&] { return sender_->GetQueuedBytes() == 0; }));
  sender_->NotifyClose();
  ASSERT_EQ(shutdown(receiver_descriptor_, SHUT_WR), 0);
  receiver_->Attach(*loop, receiver_handler_);
  receiver_->NotifyClose();  // Writes before the next read, and gets EPIPE.
  ASSERT_TRUE(WaitUntil([&] { return receiver_handler_.error.has_value(); }));
  EXPECT_TRUE(receiver_handler_.messages.empty());
  EXPECT_EQ(receiver_handler_.error->kind, ConnectionError::Kind::kGracefulClose);
}

TEST_F(TlsConnectionTest, MessagesQueuedBehindABlockedShortRecordArriveInOrder) {
  receiver_->Detach();
  std::vector<std::string> expected_messages;
  const auto send_message = [&] {
    sender_->SendMessage(
        {}, expected_messages.emplace_back(MakePattern(5000 + expected_messages.size())));
    loop->RunOnce(0s);
  };
  while (!sender_->HasOutputBacklog()) send_message();
  for (int count = 0; count < 10; ++count) send_message();
  receiver_->Attach(*loop, receiver_handler_);
  ASSERT_TRUE(
      WaitUntil([&] { return receiver_handler_.messages.size() == expected_messages.size(); }));
  EXPECT_TRUE(receiver_handler_.messages == expected_messages);
}

}  // namespace
}  // namespace ridgeway
