#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/deque.hpp>
#include <boost/dynamic_bitset.hpp>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <string>
#include <tuple>
#include <utility>

#include "protocol/frame.h"
#include "runtime/client_port.h"
#include "shard/coordination/probe_results.h"

namespace ridgeway {

// A write that the leader has accepted and not yet answered. It is linked until it is overdue.
struct PendingWrite
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  using Key = std::tuple<uint64_t, uint64_t, uint64_t>;  // The client's id and the sequence.

  static Key GetKey(const WriteId& id) { return {id.client.high, id.client.low, id.sequence}; }

  bool IsOverdue() const { return !is_linked(); }
  void MarkOverdue() { unlink(); }

  bool HasPassedRenameProbe() const {
    return probe_results != nullptr && probe_results->has_passed_rename_probe;
  }

  ProbeResults& GetOrCreateProbeResults() {
    if (probe_results == nullptr) probe_results = std::make_unique<ProbeResults>();
    return *probe_results;
  }

  Key key;
  ClientOrigin origin;  // Of the last attempt.
  uint64_t first_request_id = 0;
  uint64_t last_request_id = 0;
  TimePoint arrival;    // Of the first attempt.
  std::string encoded;  // The request. Empty unless the write has had to wait outside the log.
  std::unique_ptr<ProbeResults> probe_results;  // Null for most writes.
  Operation operation{};
  bool is_latency_sample = false;
  bool is_bulk = false;
  bool has_met_lock = false;
  bool has_tree_event = false;  // Such a write always has `encoded`.
  size_t record_index = 0;      // For PendingWrites.
};

// The pending writes of a leader, by their id. A record keeps its address until Remove, and is then
// reused, so a steady load allocates nothing. The lowest free one is reused first: consecutive
// writes then have adjacent records, which saves each of them two TLB misses.
class PendingWrites {
 public:
  // Returns the record of `id`, and true if it is new. The caller fills in a new one.
  std::pair<PendingWrite&, bool> FindOrAdd(const WriteId& id) {
    const PendingWrite::Key key = PendingWrite::GetKey(id);
    const auto [position, is_new] = index_.try_emplace(key);
    if (!is_new) return {*position->second, false};
    PendingWrite& write = AcquireRecord();
    position->second = &write;
    write.key = key;
    timely_writes_.push_back(write);
    return {write, true};
  }

  // Returns the first added of the writes that are not overdue, or null.
  PendingWrite* FindOldestTimely() {
    return timely_writes_.empty() ? nullptr : &timely_writes_.front();
  }

  // Starts to load the part of the index that Remove reads for `write`.
  void PrefetchIndex(const PendingWrite& write) const { index_.prefetch(write.key); }

  void Remove(PendingWrite& write) {
    ShrinkIndexIfSparse();
    index_.erase(write.key);
    write.unlink();
    if (!write.encoded.empty()) std::string().swap(write.encoded);
    write.probe_results.reset();
    is_free_.set(write.record_index);
    first_free_index_ = std::min(first_free_index_, write.record_index);
  }

  // `visit` may remove its argument.
  void VisitAll(absl::FunctionRef<void(PendingWrite&)> visit) {
    for (PendingWrite& write : records_) {
      if (!is_free_[write.record_index]) visit(write);
    }
  }

 private:
  // The table takes the position from all but the lowest 7 bits of a hash. So consecutive writes of
  // a batch get adjacent slots, and share a cache miss.
  struct KeyHash {
    size_t operator()(const PendingWrite::Key& key) const {
      constexpr uint64_t kRunLength = 8;
      const auto [high, low, sequence] = key;
      return absl::HashOf(high, low, sequence / kRunLength) ^ sequence % kRunLength;
    }
  };

  using RecordBlockSize = boost::container::deque_options_t<boost::container::block_size<64>>;

  PendingWrite& AcquireRecord() {
    if (first_free_index_ == is_free_.npos) {
      is_free_.push_back(false);
      PendingWrite& write = records_.emplace_back();
      write.record_index = records_.size() - 1;
      return write;
    }
    is_free_.reset(first_free_index_);
    return records_[std::exchange(first_free_index_, is_free_.find_next(first_free_index_))];
  }

  // An index that a burst has enlarged would cost each later write two cache misses.
  void ShrinkIndexIfSparse() {
    peak_count_ = std::max(peak_count_, index_.size());
    if (++removal_count_ < index_.capacity()) return;
    if (peak_count_ < index_.capacity() / 8) index_.rehash(0);
    removal_count_ = peak_count_ = 0;
  }

  boost::container::deque<PendingWrite, void, RecordBlockSize> records_;
  boost::dynamic_bitset<> is_free_;  // For each record.
  size_t first_free_index_ = boost::dynamic_bitset<>::npos;
  boost::intrusive::list<PendingWrite, boost::intrusive::constant_time_size<false>> timely_writes_;
  absl::flat_hash_map<PendingWrite::Key, PendingWrite*, KeyHash> index_;
  size_t removal_count_ = 0;  // Since the index was last considered for shrinking.
  size_t peak_count_ = 0;     // Of the writes in the index, in the same period.
};

}  // namespace ridgeway
