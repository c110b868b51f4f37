#pragma once

#include <algorithm>

#include "protocol/garbage_messages.h"
#include "shard/shard_context.h"

// How a leader reads the garbage queue and the candidates of its shard.
namespace ridgeway {

// Returns the end of the queue's sequences whose delay has passed.
inline uint64_t ComputeDueEnd(const ShardContext& context) {
  const GarbageQueue& queue = context.state.name_space.store().garbage_queue();
  const ClusterTime& time = context.node.time;
  const TimePoint now = context.loop.Now();
  return queue.GetDueEnd(time.GetIssueTimeUs(now),
                         time.GetWallTimeBounds(now)
                                 .value_or(TimeBounds())
                                 .GetExpiryTime(queue.header().settings().delay_s() * 1s) /
                             1us);
}

// Returns the sequences from the first remaining one at or after `first`, for one page at most.
// `Queue` is GarbageQueue or CandidateQueue.
template <typename Queue>
pb::SequenceRange FindQueuePage(const Queue& queue, const EntryTree& tree, uint64_t first,
                                uint64_t end) {
  pb::SequenceRange page;
  queue.Scan(first, end, tree, [&](uint64_t sequence, std::span<const Location>) {
    page.set_first(sequence);
    page.set_end(std::min(end, sequence + kMaxGarbagePageSize));
    return false;
  });
  return page;
}

template <typename Queue>
pb::GarbageReply ReadQueuePage(const Queue& queue, const EntryTree& tree,
                               const pb::SequenceRange& page, size_t limit) {
  pb::GarbageReply reply;
  pb::SequenceRange* range = nullptr;
  queue.Scan(page.first(), page.end(), tree,
             [&](uint64_t sequence, std::span<const Location> locations) {
               const size_t count = std::min(locations.size(), limit);
               AppendLocations(locations.first(count), *reply.mutable_locations());
               if (range == nullptr || range->end() != sequence) {
                 range = reply.add_ranges();
                 range->set_first(sequence);
               }
               range->set_end(sequence + count);
               limit -= count;
               return limit > 0;
             });
  return reply;
}

}  // namespace ridgeway
