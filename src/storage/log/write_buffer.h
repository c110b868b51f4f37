#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "storage/log/format.h"
#include "storage/log/index.h"

namespace ridgeway::wal {

// The records that are not durable yet. Each group has a queue of chunks of bounded size, and a
// commit takes one chunk from every group that is within its rate limit.
class WriteBuffer {
 public:
  struct DurableWrite {
    GroupId group;
    LogSequence sequence;
  };

  struct BufferedWrite {
    LogSequence sequence;
    TimePoint ready_time;  // From which a commit takes the next chunk of the write's group.
  };

  WriteBuffer(const Index& index, size_t max_chunk_bytes);

  // Aborts on an entry that would make the log unrecoverable. If `joins_previous`, the record is
  // committed together with the previous one of its group, which must be of this loop task.
  BufferedWrite Add(const Record& record, TimePoint now, bool joins_previous = false);

  // Appends the next commit's records to `payload`. FinishCommit must follow before the next call.
  // Each group then waits for `chunk_interval` times the fraction of a full chunk that it has in
  // this commit, so a group with few writes is not delayed.
  void StartCommit(TimePoint now, Duration chunk_interval, std::string& payload);
  void FinishCommit(std::vector<DurableWrite>& durable_writes);

  bool IsEmpty() const { return chunk_count_ == 0; }
  size_t GetBytes(GroupId group) const;

  // The base of the group's log once its buffered writes are durable.
  LogIndex GetBaseIndex(GroupId group) const;

  // The earliest time at which a buffered chunk was or will be ready to commit, or
  // TimePoint::max().
  TimePoint GetEarliestReadyTime() const;

 private:
  struct Chunk {
    std::string records;
    TimePoint ready_time;  // Its first write, or the end of the wait for the rate limit.
    LogSequence last_sequence = 0;
    bool is_committing = false;
  };

  struct GroupQueue {
    void TrackIndexes(const Record& record);

    LogIndex base_index = 0;
    LogIndex last_index = 0;
    size_t byte_count = 0;
    TimePoint throttle_end_time;
    std::deque<Chunk> chunks;
    std::string unused_buffer;  // The capacity of the last durable chunk.
  };

  const size_t max_chunk_bytes_;
  std::map<GroupId, GroupQueue> queues_;
  size_t chunk_count_ = 0;
  LogSequence last_sequence_ = 0;
};

}  // namespace ridgeway::wal
