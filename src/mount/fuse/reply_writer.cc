#include "mount/fuse/reply_writer.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cstring>

namespace ridgeway::mount {
namespace {

constexpr size_t kInlineReplyCount = 2;
constexpr size_t kBatchReplyCount = 8;

void WriteReplies(int descriptor, std::string_view replies) {
  while (!replies.empty()) {
    fuse_out_header header{};
    std::memcpy(&header, replies.data(), sizeof(header));
    std::ignore = write(descriptor, replies.data(), header.len);
    replies.remove_prefix(header.len);
  }
}

}  // namespace

ssize_t ReplyWriter::Write(int descriptor, std::span<const iovec> parts) {
  const auto& header = *static_cast<const fuse_out_header*>(parts[0].iov_base);
  if (header.unique != 0 && std::this_thread::get_id() == loop_thread_) {
    flush_.Schedule();
    if (++reply_count_ > kInlineReplyCount) {
      descriptor_ = descriptor;
      for (const iovec& part : parts)
        queue_.append(static_cast<char*>(part.iov_base), part.iov_len);
      if (++queued_count_ == kBatchReplyCount) SubmitQueue();
      return header.len;
    }
  }
  return writev(descriptor, parts.data(), parts.size());
}

void ReplyWriter::Flush() {
  reply_count_ = 0;
  if (queued_count_ > kInlineReplyCount) return SubmitQueue();
  WriteReplies(descriptor_, queue_);
  queue_.clear();
  queued_count_ = 0;
}

void ReplyWriter::SubmitQueue() {
  threads_.Submit(
      [descriptor = descriptor_, replies = queue_] { WriteReplies(descriptor, replies); });
  queue_.clear();
  queued_count_ = 0;
}

}  // namespace ridgeway::mount
