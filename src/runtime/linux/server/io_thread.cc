#include "runtime/linux/server/io_thread.h"

#include <sys/epoll.h>

#include "base/check.h"
#include "base/errors.h"
#include "runtime/linux/loop/background_thread.h"
#include "runtime/linux/loop/thread_scheduling.h"

namespace ridgeway {
namespace {

// The thread polls the sockets again after sending this many datagrams, which takes about 80 us.
constexpr size_t kSendBatchSize = 16;

// All shards share the ring of replies, so this bounds the delay that one causes for another. The
// loop sends the excess.
constexpr uint64_t kMaxQueuedDatagramCount = 96;
// One commit answers hundreds of writes, faster than the thread sends. The reply to a read does not
// wait behind them, because it has the lower limit.
constexpr uint64_t kMaxQueuedDatagramCountForWrites = 384;

// The weight of a batch in the mean time of a send is the inverse.
constexpr int kSendTimeSmoothing = 16;

// Most sockets belong to followers or to overdue writes, and are quiet. One that was empty in this
// many polls is included in only a part of them.
constexpr uint64_t kQuietPollCount = 1000;
constexpr uint64_t kPollsPerQuietPoll = 4;

TimePoint ReadClock() { return std::chrono::steady_clock::now(); }

}  // namespace

Result<std::unique_ptr<IoThread>> IoThread::Start(LinuxEventLoop& loop,
                                                  const AccessControl& access_control,
                                                  const Descriptor& send_socket,
                                                  const IoThreadOptions& options) {
  RIDGEWAY_CHECK(options.poll_interval > 0ns);
  RIDGEWAY_ASSIGN_OR_RETURN(thread_loop, LinuxEventLoop::Create());
  std::unique_ptr<IoThread> io(new IoThread(loop, std::move(thread_loop), access_control,
                                            send_socket, options.poll_interval));
  io->thread_ = StartThread("ridgeway-io", [io = io.get(), options] { io->RunWorker(options); });
  return io;
}

IoThread::IoThread(LinuxEventLoop& loop, std::unique_ptr<LinuxEventLoop> thread_loop,
                   const AccessControl& access_control, const Descriptor& send_socket,
                   Duration poll_interval)
    : loop_(loop),
      thread_loop_(std::move(thread_loop)),
      poll_interval_(poll_interval),
      worker_(access_control, send_socket) {}

IoThread::~IoThread() {
  if (!thread_.joinable()) return;
  thread_loop_->Post([this] { worker_.is_stopping = true; });
  thread_.join();
}

void IoThread::Activate(const std::vector<DatagramQueues::ClientSocket>& sockets) {
  if (std::exchange(active_input_count_, sockets.size()) == sockets.size()) return;
  std::vector<Input*> inputs;
  for (const DatagramQueues::ClientSocket& client : sockets) {
    std::unique_ptr<Input>& input = inputs_[client.socket->get()];
    if (!input) input = std::make_unique<Input>();
    if (input->client.socket == nullptr) input->client = client;
    inputs.push_back(input.get());
    loop_.Unwatch(client.socket->get());
  }
  SetWorkerInputs(std::move(inputs));
}

void IoThread::Deactivate() {
  for (const auto& [descriptor, input] : inputs_) {
    // At the limit of watches, the thread stays responsible for all sockets.
    if (!loop_.Watch(descriptor, EPOLLIN, input->client.watcher).ok()) return;
  }
  active_input_count_ = 0;
  PublishReplies();
  SetWorkerInputs({});
}

void IoThread::SetWorkerInputs(std::vector<Input*> inputs) {
  ++pending_update_count_;
  thread_loop_->Post([this, inputs = std::move(inputs)] {
    worker_.inputs = inputs;
    worker_.descriptors.resize(inputs.size());
    --pending_update_count_;
  });
  PollRings();
}

// A batching loop wakes at this interval anyway, so the thread makes no system call to wake it. The
// timer is due just before that poll.
void IoThread::PollRings() {
  if (IsActive() || pending_update_count_ > 0) {
    poll_timer_.Start(loop_.GetPollInterval(poll_interval_) * 3 / 4, [this] { PollRings(); });
  }
  for (const auto& [descriptor, input] : inputs_) {
    if (input->ring.FindOldestSlot() != nullptr) input->client.watcher->OnReady(EPOLLIN);
  }
}

const RequestBatch* IoThread::FindRequestBatch(const Descriptor& socket) {
  const auto position = inputs_.find(socket.get());
  if (position == inputs_.end()) return nullptr;
  current_input_ = position->second.get();
  const RequestBatch* batch = current_input_->ring.FindOldestSlot();
  if (batch == nullptr) return nullptr;
  PrefetchBytes(batch->requests.data(), batch->requests.size() * sizeof(OpenedRequest));
  PrefetchBytes(batch->buffer.get(), batch->used_bytes);
  return batch;
}

void IoThread::PopRequestBatch() {
  Input& input = *current_input_;
  input.ring.Pop();
  if (input.ring.FindOldestSlot() != nullptr) input.client.watcher->OnReady(EPOLLIN);
}

bool IoThread::QueueReply(const ReplyEnvelope& envelope, std::string_view payload) {
  if (open_reply_batch_ == nullptr) {
    const uint64_t max_count =
        envelope.context.is_for_writes ? kMaxQueuedDatagramCountForWrites : kMaxQueuedDatagramCount;
    if (!IsActive() || CountQueuedDatagrams() >= max_count) return false;
    open_reply_batch_ = replies_.FindFreeSlot();
    if (open_reply_batch_ == nullptr) return false;
    open_reply_batch_->replies.clear();
    open_reply_batch_->payloads.clear();
    open_reply_batch_->datagram_count = 0;
  }
  ReplyBatch& batch = *open_reply_batch_;
  batch.replies.push_back({envelope, static_cast<uint32_t>(payload.size())});
  batch.payloads.append(payload);
  batch.datagram_count += CountFragments(payload);
  if (batch.datagram_count >= kSendBatchSize) PublishReplies();
  return true;
}

void IoThread::PublishReplies() {
  if (open_reply_batch_ == nullptr) return;
  queued_datagram_count_ += std::exchange(open_reply_batch_, nullptr)->datagram_count;
  replies_.Push();
}

uint64_t IoThread::CountQueuedDatagrams() const {
  return queued_datagram_count_ - taken_datagram_count_.load(std::memory_order_relaxed);
}

// The thread itself sends a single batch before the loop could.
size_t IoThread::StealReplies(ReplyWriter& writer) {
  return IsActive() && CountQueuedDatagrams() >= 2 * kSendBatchSize ? TakeReplies(writer) : 0;
}

// On either thread. Returns 0 while the other one is taking replies.
size_t IoThread::TakeReplies(ReplyWriter& writer) {
  const std::unique_lock lock(reply_consumer_mutex_, std::try_to_lock);
  size_t datagram_count = 0;
  while (lock.owns_lock() && datagram_count < kSendBatchSize) {
    const ReplyBatch* batch = replies_.FindOldestSlot();
    if (batch == nullptr) break;
    std::string_view payloads = batch->payloads;
    PrefetchBytes(batch->replies.data(), batch->replies.size() * sizeof(ReplyBatch::Reply));
    for (const ReplyBatch::Reply& reply : batch->replies) {
      writer.AddReply(reply.envelope, payloads.substr(0, reply.payload_bytes));
      payloads.remove_prefix(reply.payload_bytes);
    }
    datagram_count += batch->datagram_count;
    replies_.Pop();
  }
  taken_datagram_count_.fetch_add(datagram_count, std::memory_order_relaxed);
  return datagram_count;
}

// An active thread polls at an interval, so that neither a client nor the loop has to wake it.
void IoThread::RunWorker(const IoThreadOptions& options) {
  PreferLowLatency();
  if (options.core_index) {
    PinToCore(*options.core_index);
    thread_loop_->InhibitHalts();
  }
  thread_loop_->EnableBatching(options.poll_interval);
  while (!worker_.is_stopping) {
    const bool has_requests = ReceiveRequests();
    const bool has_replies = SendReplies();
    if (has_requests || has_replies) {
      thread_loop_->RunOnce(0ns);
    } else if (worker_.inputs.empty()) {
      thread_loop_->RunOnce(Duration::max());
    } else {
      // A batching loop sleeps for the rest of its interval, whatever positive limit it gets.
      thread_loop_->RunOnce(thread_loop_->GetBatchingInterval() > 0ns ? 1ns
                                                                      : options.poll_interval);
    }
  }
}

void IoThread::AddBusyTime(Duration busy_time) {
  busy_time_.store(GetBusyTime() + busy_time, std::memory_order_relaxed);
}

// Unlike epoll, a poll without a timeout joins no wait queue, so a sender runs no callback.
bool IoThread::PollSockets() {
  const bool polls_all = ++worker_.poll_count % kPollsPerQuietPoll == 0;
  for (size_t index = 0; index < worker_.inputs.size(); ++index) {
    const Input& input = *worker_.inputs[index];
    const bool is_quiet = worker_.poll_count > input.last_ready_poll + kQuietPollCount;
    // The kernel skips a negative descriptor.
    worker_.descriptors[index] = {.fd = polls_all || !is_quiet ? input.client.socket->get() : -1,
                                  .events = POLLIN};
  }
  return poll(worker_.descriptors.data(), worker_.descriptors.size(), 0) > 0;
}

bool IoThread::ReceiveRequests() {
  if (!PollSockets()) return false;
  bool has_full_batch = false;
  size_t datagram_count = 0;
  Duration busy_time{};
  for (size_t index = 0; index < worker_.inputs.size(); ++index) {
    if (worker_.descriptors[index].revents == 0) continue;
    Input& input = *worker_.inputs[index];
    input.last_ready_poll = worker_.poll_count;
    RequestBatch* batch = input.ring.FindFreeSlot();
    if (batch == nullptr) continue;
    worker_.reader.ReadBatch(*input.client.socket, *batch);
    if (batch->summary.datagram_count == 0) continue;
    has_full_batch |= batch->summary.datagram_count == ReceiveQueue::kBatchSize;
    datagram_count += batch->summary.datagram_count;
    busy_time += batch->io_time;
    batch->CountArrivals(*thread_loop_);
    input.ring.Push();
  }
  if (datagram_count == 0) return false;
  AddBusyTime(busy_time);
  return has_full_batch;
}

bool IoThread::SendReplies() {
  if (replies_.IsEmpty()) return false;
  const TimePoint start_time = ReadClock();
  const size_t datagram_count = TakeReplies(worker_.writer);
  // The loop may be preempted with the lock, so this thread must not spin. An inactive thread never
  // finds it taken.
  if (datagram_count == 0) return false;
  worker_.writer.SendAll();
  const Duration busy_time = ReadClock() - start_time;
  // The limit keeps a preemption from counting against the shards.
  const Duration sample = std::min(busy_time / static_cast<int64_t>(datagram_count), kSliceLength);
  send_time_.store(GetSendTime() + (sample - GetSendTime()) / kSendTimeSmoothing,
                   std::memory_order_relaxed);
  AddBusyTime(busy_time);
  return !replies_.IsEmpty();
}

}  // namespace ridgeway
