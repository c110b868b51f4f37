#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/log/format.h"
#include "storage/log/index.h"

namespace ridgeway::wal {

// The records that are not durable yet. Each group has a queue of chunks of bounded size, and a
// commit takes one chunk from every group.
class WriteBuffer {
 public:
  struct DurableWrite {
    GroupId group;
    LogSequence sequence;
  };

  WriteBuffer(const Index& index, size_t max_chunk_bytes);

  // Aborts on an entry that would make the log unrecoverable.
  LogSequence Add(const Record& record, TimePoint now);

  // Appends the next commit's records to `payload`. FinishCommit must follow before the next call.
  void StartCommit(std::string& payload);
  void FinishCommit(std::vector<DurableWrite>& durable_writes);

  bool IsEmpty() const { return chunk_count_ == 0; }
  size_t GetBytes(GroupId group) const;
  std::optional<TimePoint> GetOldestWriteTime() const;

 private:
  struct Chunk {
    std::string records;
    TimePoint first_write_time;
    LogSequence last_sequence = 0;
    bool is_committing = false;
  };

  struct GroupQueue {
    void TrackIndexes(const Record& record);

    LogIndex base_index = 0;
    LogIndex last_index = 0;
    size_t byte_count = 0;
    std::deque<Chunk> chunks;
    std::string unused_buffer;  // The capacity of the last durable chunk.
  };

  const size_t max_chunk_bytes_;
  std::map<GroupId, GroupQueue> queues_;
  size_t chunk_count_ = 0;
  LogSequence last_sequence_ = 0;
};

}  // namespace ridgeway::wal
