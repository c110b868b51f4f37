#pragma once

#include <deque>
#include <memory>
#include <string>

#include "runtime/client_port.h"
#include "runtime/linux/net/receive_batch.h"
#include "runtime/linux/net/send_batch.h"
#include "runtime/linux/server/address_validator.h"
#include "runtime/linux/server/datagram_queues.h"
#include "runtime/linux/server/node_endpoint.h"
#include "runtime/security/access_control.h"

namespace ridgeway {

// The UDP half of a node's ClientPort. A datagram that fails authentication gets no reply.
class DatagramServer final : private DatagramQueues::Receiver {
 public:
  DatagramServer(LinuxEventLoop& loop, AccessControl& access_control, ClientPort::Handler& handler,
                 NodeEndpointStatistics& statistics);

  Status Bind(const Address& address);
  DatagramQueues& GetQueues() { return queues_; }

  void SendFrame(const ClientOrigin& origin, std::string_view frame);

  // Delivers the frames that waited for `credential` to become known.
  void ReleaseWaitingFrames(const AccessControl::KnownCredential& credential);

 private:
  struct WaitingFrame {
    KeyLabel credential_id;
    GroupId destination;
    ClientOrigin origin;
    std::string frame;
    TimePoint arrival;
  };

  DatagramSource::Batch ReadBatch(const Descriptor& socket, size_t max_count) override;
  void DeliverBatch() override;
  void DiscardBatch() override { statistics_.stale_datagram_count += batch_size_; }
  bool ProcessDatagram(size_t index);
  void EnqueueFrame(WaitingFrame frame);
  ClientOrigin CreateOrigin(size_t index, const SecretKey& session_key, AddressToken missing_token);
  AddressToken ValidateSource(size_t index, const RequestHeader& header);
  void SendWithheldReplies(const Address& source);
  TimePoint GetArrivalTime(size_t index);
  void SendReply(const ClientOrigin& origin, DatagramType type, std::string_view payload);
  void SendDatagrams(const ClientOrigin& origin, DatagramType type, std::string_view payload);

  LinuxEventLoop& loop_;
  AccessControl& access_control_;
  ClientPort::Handler& handler_;
  NodeEndpointStatistics& statistics_;
  DatagramQueues queues_;
  ReceiveBatch received_;
  std::unique_ptr<SendBatch> replies_;
  // Reused for the next request of the same certificate. An atomic update of the reference count
  // waits for all earlier stores, which costs 150 ns after a frame was queued.
  std::shared_ptr<const void> last_principal_owner_;
  PayloadBuffer payload_{};
  NonceSequence nonces_{NonceSequence::Direction::kReply};
  uint32_t next_reply_id_;
  size_t batch_size_ = 0;
  TimePoint batch_time_;
  Duration batch_wall_time_{};
  std::deque<WaitingFrame> waiting_frames_;
  AddressValidator address_validator_;
};

}  // namespace ridgeway
