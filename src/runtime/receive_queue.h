#pragma once

#include <span>

#include "runtime/event_loop.h"
#include "runtime/queue_class.h"

namespace ridgeway {

// Tells the senders of datagrams apart: the first bytes of the ticket's credential id.
using CredentialKey = uint32_t;

// A queue of request datagrams in the kernel, or in the simulator's model of it.
class DatagramSource {
 public:
  struct Batch {
    size_t datagram_count = 0;
    Duration min_delay{};  // How long the newest datagram has waited in the queue.
    std::span<const CredentialKey> credential_keys;  // Of the authentic datagrams.
  };

  virtual ~DatagramSource() = default;
  // Removes up to `max_count` datagrams from the queue. One of the two calls below follows at once.
  virtual Batch ReadBatch(size_t max_count) = 0;
  virtual void DeliverBatch() = 0;
  virtual void DiscardBatch() = 0;
};

// Reads a DatagramSource in time slices, so that a flood of one queue delays no other.
class ReceiveQueue {
 public:
  static constexpr size_t kBatchSize = 32;

  // The senders of older datagrams have sent them again. Dropping one unopened costs a tenth of
  // serving it, and keeps the queue of a slow node shorter than the clients' longest timeout.
  static constexpr Duration kMaxQueueDelay = 200ms;

  ReceiveQueue(EventLoop& loop, DatagramSource& source, GroupId destination, QueueClass queue_class)
      : source_(source), job_(loop.GetScheduler(), GetWorkClass(queue_class), destination, [this] {
          return ReceiveSlice();
        }) {}

  // A batch that is not full has emptied the queue, and is served whatever its delay.
  static bool IsStale(const DatagramSource::Batch& batch) {
    return batch.datagram_count == kBatchSize && batch.min_delay > kMaxQueueDelay;
  }

  void OnReadable() { job_.Wake(); }

 private:
  static WorkClass GetWorkClass(QueueClass queue_class) {
    if (queue_class == QueueClass::kRead) return WorkClass::kReceive;
    return queue_class == QueueClass::kWrite ? WorkClass::kWrite : WorkClass::kOverdue;
  }

  bool ReceiveSlice() {
    const DatagramSource::Batch batch = source_.ReadBatch(kBatchSize);
    IsStale(batch) ? source_.DiscardBatch() : source_.DeliverBatch();
    return batch.datagram_count == kBatchSize;
  }

  DatagramSource& source_;
  Job job_;
};

}  // namespace ridgeway
