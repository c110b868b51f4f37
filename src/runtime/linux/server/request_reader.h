#pragma once

#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "runtime/linux/loop/linux_event_loop.h"
#include "runtime/linux/net/receive_batch.h"
#include "runtime/linux/server/reply_writer.h"
#include "runtime/receive_queue.h"
#include "runtime/security/access_control.h"

namespace ridgeway {

// An authentic datagram. Its ticket may still be expired, revoked, or of a retired key.
struct OpenedRequest {
  TimePoint arrival;
  std::string_view payload;  // In the buffer of its batch.
  ReplyContext context;
  Ticket ticket;
  GroupId destination = 0;
  Address source;
  uint16_t datagram_bytes = 0;
  DatagramType type{};
  uint8_t oldest_feature_version = 0;  // The range that the client supports.
  uint8_t newest_feature_version = 0;
};

// The result of one read from a socket.
struct RequestBatch {
  static constexpr size_t kBufferBytes = ReceiveQueue::kBatchSize * kMaxDatagramBytes;

  void CountArrivals(LinuxEventLoop& loop) const {
    for (const OpenedRequest& request : requests) loop.CountArrival(absl::HashOf(request.source));
  }

  DatagramSource::Batch summary;
  Duration io_time{};  // For receiving and decrypting it.
  // Without the datagrams that failed authentication. Empty if ReceiveQueue::IsStale(summary).
  std::vector<OpenedRequest> requests;
  std::array<CredentialKey, ReceiveQueue::kBatchSize> credential_keys{};
  size_t used_bytes = 0;
  std::unique_ptr<char[]> buffer = std::make_unique_for_overwrite<char[]>(kBufferBytes);
};

// Receives the datagrams of clients, and authenticates and decrypts them. Each thread has its own.
class RequestReader {
 public:
  // Uses only the thread-safe method of `access_control`.
  explicit RequestReader(const AccessControl& access_control) : access_control_(access_control) {}

  // Replaces the content of `batch` with up to ReceiveQueue::kBatchSize datagrams.
  void ReadBatch(const Descriptor& socket, RequestBatch& batch);

 private:
  void OpenRequest(size_t index, RequestBatch& batch);
  Address FindLocalAddress(size_t index);
  TimePoint GetArrivalTime(size_t index);

  const AccessControl& access_control_;
  SessionKeyDeriver deriver_;
  ReceiveBatch received_{ReceiveQueue::kBatchSize, kMaxDatagramBytes};
  TimePoint receive_time_;
  Duration receive_wall_time_{};
};

}  // namespace ridgeway
