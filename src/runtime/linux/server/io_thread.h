#pragma once

#include <absl/container/flat_hash_map.h>
#include <poll.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/linux/server/datagram_queues.h"
#include "runtime/linux/server/io_thread_options.h"
#include "runtime/linux/server/request_reader.h"
#include "runtime/linux/server/spsc_ring.h"

namespace ridgeway {

// A thread that receives, decrypts, encrypts and sends the datagrams of clients for a node's loop.
// It takes no decision: it reads a socket only while that socket's ring has a free slot, so the
// loop's jobs set the pace, and any excess stays in the kernel. The loop may use the sockets at the
// same time. Only the loop's thread calls the public methods.
class IoThread {
 public:
  // The arguments outlive the result. The thread sleeps until Activate.
  static Result<std::unique_ptr<IoThread>> Start(LinuxEventLoop& loop,
                                                 const AccessControl& access_control,
                                                 const Descriptor& send_socket,
                                                 const IoThreadOptions& options);
  ~IoThread();

  // Takes over the loop's watches of `sockets`, and calls a socket's watcher when its ring has a
  // batch. `sockets` includes those of all earlier calls.
  void Activate(const std::vector<DatagramQueues::ClientSocket>& sockets);

  // Restores the watches. The batches in the rings are still delivered and sent.
  void Deactivate();

  bool IsActive() const { return active_input_count_ > 0; }

  // Returns the oldest batch of `socket`, which is valid until PopRequestBatch, or null.
  const RequestBatch* FindRequestBatch(const Descriptor& socket);
  void PopRequestBatch();

  // Returns false if the thread is inactive or behind. The caller then sends the reply itself.
  bool QueueReply(const ReplyEnvelope& envelope, std::string_view payload);
  void PublishReplies();

  // If the thread has a backlog, moves its oldest replies to `writer`. Returns their datagram
  // count.
  size_t StealReplies(ReplyWriter& writer);

  // The recent mean time for sealing and sending one datagram.
  Duration GetSendTime() const { return send_time_.load(std::memory_order_relaxed); }

  // The total time for receiving and sending, without the polls.
  Duration GetBusyTime() const { return busy_time_.load(std::memory_order_relaxed); }

 private:
  struct Input {
    DatagramQueues::ClientSocket client;
    SpscRing<RequestBatch, 4> ring;
    uint64_t last_ready_poll = 0;  // Only the thread uses it. See Worker::poll_count.
  };

  struct ReplyBatch {
    struct Reply {
      ReplyEnvelope envelope;
      uint32_t payload_bytes = 0;
    };

    std::vector<Reply> replies;
    std::string payloads;
    size_t datagram_count = 0;
  };

  // What only the I/O thread uses.
  struct Worker {
    Worker(const AccessControl& access_control, const Descriptor& send_socket)
        : reader(access_control), writer(send_socket) {}

    RequestReader reader;
    ReplyWriter writer;
    std::vector<Input*> inputs;  // Empty while inactive.
    std::vector<pollfd> descriptors;
    uint64_t poll_count = 0;
    bool is_stopping = false;
  };

  IoThread(LinuxEventLoop& loop, std::unique_ptr<LinuxEventLoop> thread_loop,
           const AccessControl& access_control, const Descriptor& send_socket,
           Duration poll_interval);

  size_t TakeReplies(ReplyWriter& writer);

  // On the loop.
  uint64_t CountQueuedDatagrams() const;
  void PollRings();
  void SetWorkerInputs(std::vector<Input*> inputs);

  // On the thread. The last two return true if more work is waiting.
  void RunWorker(const IoThreadOptions& options);
  void AddBusyTime(Duration busy_time);
  bool PollSockets();
  bool ReceiveRequests();
  bool SendReplies();

  LinuxEventLoop& loop_;
  const std::unique_ptr<LinuxEventLoop> thread_loop_;
  const Duration poll_interval_;
  std::thread thread_;

  alignas(kCacheLineBytes) absl::flat_hash_map<int, std::unique_ptr<Input>> inputs_;  // By socket.
  size_t active_input_count_ = 0;
  Timer poll_timer_{loop_};
  std::atomic<int> pending_update_count_ = 0;  // Calls of SetWorkerInputs that have no effect yet.
  Input* current_input_ = nullptr;             // Of the last FindRequestBatch.
  ReplyBatch* open_reply_batch_ = nullptr;     // Not published yet.
  uint64_t queued_datagram_count_ = 0;

  SpscRing<ReplyBatch, 32> replies_;

  // Makes its holder the consumer of `replies_`. Neither thread ever waits for it.
  alignas(kCacheLineBytes) std::mutex reply_consumer_mutex_;
  std::atomic<uint64_t> taken_datagram_count_ = 0;

  // Written by the thread.
  std::atomic<Duration> send_time_ = Duration::zero();
  std::atomic<Duration> busy_time_ = Duration::zero();
  alignas(kCacheLineBytes) Worker worker_;
};

}  // namespace ridgeway
