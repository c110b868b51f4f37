#include "mount/fuse/reply_writer.h"

#include <linux/fuse.h>
#include <unistd.h>

namespace ridgeway::mount {
namespace {

constexpr size_t kInlineReplyCount = 2;
constexpr size_t kBatchReplyCount = 8;

void WriteReplies(int descriptor, const std::vector<std::string>& replies) {
  for (const std::string& reply : replies) {
    std::ignore = write(descriptor, reply.data(), reply.size());
  }
}

}  // namespace

ssize_t ReplyWriter::Write(int descriptor, std::span<const iovec> parts) {
  const bool is_reply = static_cast<const fuse_out_header*>(parts[0].iov_base)->unique != 0;
  if (is_reply && std::this_thread::get_id() == loop_thread_) {
    flush_.Schedule();
    if (++reply_count_ > kInlineReplyCount) {
      descriptor_ = descriptor;
      std::string& reply = queue_.emplace_back();
      for (const iovec& part : parts) reply.append(static_cast<char*>(part.iov_base), part.iov_len);
      const size_t size = reply.size();
      if (queue_.size() == kBatchReplyCount) SubmitQueue();
      return size;
    }
  }
  return writev(descriptor, parts.data(), parts.size());
}

void ReplyWriter::Flush() {
  reply_count_ = 0;
  if (queue_.size() > kInlineReplyCount) return SubmitQueue();
  WriteReplies(descriptor_, queue_);
  queue_.clear();
}

void ReplyWriter::SubmitQueue() {
  threads_.Submit([descriptor = descriptor_, replies = std::exchange(queue_, {})] {
    WriteReplies(descriptor, replies);
  });
}

}  // namespace ridgeway::mount
