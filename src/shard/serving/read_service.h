#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "base/ring_queue.h"
#include "shard/serving/in_doubt_reads.h"
#include "shard/serving/unapplied_changes.h"

namespace ridgeway {

// Serves lookups and scans on leaders and followers. A frame waits for a read confirmation that
// started after its arrival; ownership and intents are checked after that wait.
class ReadService {
 public:
  ReadService(const ShardContext& context, Responder& responder, StatusResolver& resolver,
              WorkClass work_class);

  void Enqueue(const ClientOrigin& origin, std::string_view frame, TimePoint arrival);

  void OnReadsConfirmed(raft::ReadTicket ticket);
  void OnLogConfirmed(raft::ReadTicket ticket, const UnappliedChanges& changes);
  void OnReadsFailed(raft::ReadTicket ticket);
  void OnIntentsResolved() { in_doubt_reads_.OnIntentsResolved(); }

  // How long confirmed frames have been waiting for a slice.
  Duration GetBacklogDelay(TimePoint now) const;

  // Set while only the other followers, and not the leader, confirm the reads.
  std::optional<TimePoint> leaderless_since() const { return leaderless_since_; }

 private:
  // Lookups whose cache misses overlap.
  static constexpr size_t kBatchSize = EntryTree::kMaxBatchSize;

  struct Frame {
    ClientOrigin origin;
    TimePoint arrival;
    TimePoint confirmed_at;
    raft::ReadTicket ticket = 0;
    std::string bytes;
    size_t offset = 0;  // Of the first request that is not served.
  };

  struct Read {
    const Frame* frame = nullptr;
    std::string_view encoded;
    Request request;
    EntrySlot slot;
  };

  void FillFrame(const ClientOrigin& origin, std::string_view bytes, TimePoint arrival,
                 Frame& frame);
  void AddConfirmedFrame(const ClientOrigin& origin, std::string_view bytes, TimePoint arrival);
  bool HasWork() const { return confirmed_count_ > 0 || !failed_frames_.empty(); }
  bool RunSlice();
  void RejectFailedFrames();

  void ServeBatch();
  void ServeScan(const Read& read);

  bool ShouldShed(const Request& request, Duration delay) const;
  size_t DecodeBatch();
  void ServeLookup(const Read& read);
  void Answer(const Read& read, const Resolution& resolution, Reply reply,
              std::optional<HashRange> page_hashes = std::nullopt);
  void ReleaseServedFrames();

  const ShardContext& context_;
  Responder& responder_;
  const WorkClass work_class_;
  InDoubtReads in_doubt_reads_;

  RingQueue<Frame> frames_;  // The confirmed ones come first.
  std::deque<Frame> failed_frames_;
  size_t confirmed_count_ = 0;
  raft::ReadTicket log_confirmed_ticket_ = 0;
  size_t queued_bytes_ = 0;

  std::array<Read, kBatchSize> batch_;
  std::string payload_;
  std::optional<TimePoint> leaderless_since_;
  Job job_;
};

}  // namespace ridgeway
