// Finds out where each `write` with O_APPEND ends, so that no publication takes a part of one.

#include "mount/file_system.h"

namespace ridgeway::mount {
namespace {

// The kernel sends the next request of a split `write` at once. These are the times after a reply
// at which a call counts as ended without other evidence: if /proc shows that its thread may be
// inside `write`, and otherwise with and without AppendCall::is_likely_split.
constexpr Duration kMaxRequestGap = 2s;
constexpr Duration kMaxUnobservedSplitGap = 250ms;
constexpr Duration kMaxUnobservedGap = 5ms;

// The preparation of one request takes far less.
constexpr Duration kMaxCpuTimeBetweenRequests = 20ms;
constexpr Duration kPollInterval = 1ms;
constexpr size_t kMaxAppendingThreadCount = 16384;

constexpr Duration kMaxDrainTime = 100ms;
constexpr Duration kMinIdleTime = 3ms;

constexpr Duration kMaxReadRetryTime = 10s;
constexpr Duration kMaxReadRetryGap = 1s;  // After it, the reader is taken to have stopped.

}  // namespace

// All threads of other PID namespaces have the id 0, but the kernel serializes one node's writes.
void FileSystem::BeginWriteCall(NodeId id, ThreadId thread) {
  has_write_call_starts_ = true;
  OpenFile* const file = nodes_.Get(id)->file.get();
  if (!file) return;
  file->has_recent_invalidation = pending_invalidations_.contains(id);
  file->reloaded_range.reset();
  if (file->partial_append && file->partial_append->call->thread == thread) {
    file->partial_append->call->has_ended = true;
  }
  const auto can_append = [](const Handle* writer) {
    return writer->mode.is_append && writer->error.ok();
  };
  if (std::ranges::none_of(file->writers, can_append)) return;
  const TimePoint now = loop_.Now();
  file->write_started_at = now;
  // The kernel has already chosen the offset, possibly before it took the last reply's size.
  if (file->size_corrected_at && now - *file->size_corrected_at < kMaxSizeCorrectionDelay) {
    file->size_exceeded_at = now;
  }
}

void FileSystem::EndAppendCall(ThreadId thread) {
  const auto removed = append_calls_.extract(thread);
  if (!removed) return;
  if (const std::shared_ptr<AppendCall> call = removed.mapped().lock()) {
    call->has_ended = true;
    call->returned_at = loop_.Now();
  }
}

std::shared_ptr<AppendCall> FileSystem::JoinAppendCall(const Handle& handle,
                                                       const WriteRequest& request) {
  const std::optional<PartialAppend>& partial = handle.node->file->partial_append;
  std::shared_ptr<AppendCall> call = partial ? partial->call : nullptr;
  if (!call || call->has_ended || partial->handle != &handle || call->thread != request.thread) {
    if (call) call->has_ended = true;
    call = std::make_shared<AppendCall>(request.thread);
    if (append_calls_.size() >= kMaxAppendingThreadCount) {
      absl::erase_if(append_calls_, [](const auto& item) { return item.second.expired(); });
    }
    if (request.thread != 0) append_calls_[request.thread] = call;
  }
  ++call->request_count;
  call->is_likely_split = request.may_continue;
  call->has_ended = !has_write_call_starts_ && !request.may_continue;
  return call;
}

// Sets AppendCall::has_ended of the node's last append, unless that is in progress, and so need not
// precede the call of `thread`. It does not wait for a likely split `write` of another descriptor
// or process, which has its own `close`.
Async<Status> FileSystem::DetectAppendEnd(NodePointer node, ThreadId thread, const Handle* caller) {
  using enum ThreadActivity::State;
  if (!node->file || !node->file->partial_append) co_return Status();
  const std::shared_ptr<AppendCall> call = node->file->partial_append->call;
  if (thread != 0 && thread == call->thread) call->has_ended = true;
  const uint32_t reply_count = call->reply_count;
  const auto is_decided = [&] { return call->has_ended || call->request_count != reply_count; };
  if (is_decided()) co_return Status();
  bool waits = !call->is_likely_split;
  if (!waits && node->file->partial_append->handle == caller) {
    waits = co_await RunOnWorker([&, writer = call->thread] {
      const pid_t process_id = host_.GetProcessId(writer);
      return process_id == 0 || process_id == host_.GetProcessId(thread);
    });
  }
  for (std::optional<Duration> first_cpu_time;;) {
    // A request that the kernel has queued by now arrives during the work.
    const Duration gap = loop_.Now() - call->replied_at;
    const ThreadActivity activity =
        co_await RunOnWorker([&, writer = call->thread] { return host_.GetActivity(writer); });
    if (is_decided()) co_return Status();
    Duration max_gap = kMaxRequestGap;
    if (activity.state == kUnknown && waits) {
      max_gap = call->is_likely_split ? kMaxUnobservedSplitGap : kMaxUnobservedGap;
    }
    if (!first_cpu_time && activity.state == kPossiblyInWrite) first_cpu_time = activity.cpu_time;
    call->has_ended =
        activity.state == kOutsideWrite || gap > max_gap ||
        (first_cpu_time && activity.cpu_time - *first_cpu_time > kMaxCpuTimeBetweenRequests);
    if (call->has_ended || !waits) co_return Status();
    co_await AwaitCallback<bool>(
        [&](auto done) { loop_.StartTimer(kPollInterval, [done] { done(true); }); });
  }
}

// Delays a reply with attributes that the kernel will ignore, because it overlaps an append. Its
// caller may be another appender, and continuous appends would keep the size of discarded bytes.
Async<Status> FileSystem::DrainAppends(NodePointer node) {
  const TimePoint started_at = loop_.Now();
  while (node->file && node->file->size_exceeded_at && loop_.Now() - started_at < kMaxDrainTime &&
         (node->file->IsAppending(loop_.Now()) ||
          loop_.Now() - *node->file->size_exceeded_at < kMinIdleTime)) {
    co_await AwaitCallback<bool>(
        [&](auto done) { loop_.StartTimer(kPollInterval, [done] { done(true); }); });
  }
  co_return Status();
}

// The kernel ignores a failed read-ahead, and asks for the page again. Once no append has been seen
// for kMaxSizeCorrectionDelay, that request gets a short reply, which corrects the size. A `write`
// or an invalidation ends the delay, because appenders may be waiting for the read's locked pages.
Async<Status> FileSystem::DelayReadFailure(NodePointer node) {
  const OpenFile& file = *node->file;
  const TimePoint exceeded_at = *file.size_exceeded_at;
  const TimePoint started_at = loop_.Now();
  while (file.size_exceeded_at == exceeded_at && !file.IsAppending(loop_.Now()) &&
         loop_.Now() - exceeded_at < kMaxSizeCorrectionDelay &&
         (loop_.Now() - started_at < kMinIdleTime || !pending_invalidations_.contains(node->id))) {
    co_await AwaitCallback<bool>(
        [&](auto done) { loop_.StartTimer(kPollInterval, [done] { done(true); }); });
  }
  co_return Status();
}

// Returns false once the reader should stop repeating, because continuous appends keep the size.
bool FileSystem::RecordInterruptedRead(OpenFile& file) {
  const TimePoint now = loop_.Now();
  std::optional<InterruptedReads>& reads = file.interrupted_reads;
  if (!reads || now - reads->last_at > kMaxReadRetryGap) reads = InterruptedReads{now, now};
  reads->last_at = now;
  return now - reads->first_at < kMaxReadRetryTime;
}

}  // namespace ridgeway::mount
