#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "protocol/frame.h"
#include "shard/state/client_records.h"

namespace ridgeway {

// The final answers to the writes that clients may still retry on this shard. A copy shares its
// buckets until either side modifies them; copies are made and destroyed on one thread.
//
// A record is never evicted. Each batch of writes carries a `max_bytes` for the table, and a write
// for whose result there is no space is not executed. See journal/design/resource-limits.md.
class RetryTable {
 public:
  static constexpr size_t kBucketCount = 64;
  // Bounds the records of one client.
  static constexpr uint64_t kSequenceWindow = 1 << 18;

  struct Client {
    uint64_t lowest_sequence = 0;
    int64_t newest_issued_at_us = 0;
    ClientRecords records;
  };

  // Returns the client of `id`, after freeing the records below its lowest outstanding sequence.
  // Valid until the next call of a non-const method other than PutRecord. Returns null if the
  // client is new and the table has no space for it.
  Client* Observe(const WriteId& id, uint64_t max_bytes);

  // Returns true if `client` may add a record for the write `id`.
  bool HasSpace(const Client& client, const WriteId& id, uint64_t max_bytes) const;

  // Returns the stored copy.
  RetryRecord PutRecord(Client& client, const RetryRecord& record);

  // Frees the records of `id` below `lowest_sequence`.
  void ReleaseRecords(const ClientId& id, uint64_t lowest_sequence);

  // Start to load what Observe reads for `client`. Each reads what the previous one loads. The
  // result of the last is null for an unknown client, and valid until the table changes.
  void PrefetchBucket(const ClientId& client) const;
  void PrefetchSlot(const ClientId& client) const;
  const Client* PrefetchClient(const ClientId& client) const;

  // Returns true if a write without a record may have had one that was freed.
  bool IsExpired(const Client& client, const WriteId& id) const {
    return id.sequence < client.lowest_sequence || id.issued_at_us < watermark_us_;
  }

  // Returns true if the write has no record, and never had one.
  bool IsUnseen(const WriteId& id) const;

  // Does nothing if the client no longer waits for the write.
  void FinishTransaction(const ClientId& id, uint64_t sequence, const WriteResult& result);

  // Forgets the clients whose newest write was issued before `watermark_us`.
  void AdvanceWatermark(int64_t watermark_us);

  int64_t watermark_us() const { return watermark_us_; }
  size_t GetClientCount() const;

  // The issue time of the newest write, or the watermark if that is later. Visits every client.
  int64_t FindNewestIssueTimeUs() const;

  // The size of the clients and their records, without spare capacity. Equal on all replicas.
  uint64_t GetBytes() const { return bytes_; }

  // Adds a block of RetryTableWriter. Returns false if it is malformed.
  bool LoadBlock(std::string_view block);

 private:
  friend class RetryTableWriter;

  using Bucket = absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Client>;

  Bucket& GetMutableBucket(size_t index);
  Bucket& GetMutableBucket(const ClientId& client) {
    return GetMutableBucket(client.low % kBucketCount);
  }
  void LoadClient(ByteReader& reader);
  void EraseExpiredClients(size_t bucket_index);
  Client* FindClient(const ClientId& id);
  Client& AddClient(const ClientId& id);
  void ReleaseRecords(Client& client, uint64_t lowest_sequence);

  std::array<std::shared_ptr<Bucket>, kBucketCount> buckets_;
  // If set, at most the `newest_issued_at_us` of each client of a bucket. AdvanceWatermark skips
  // the buckets in which no client can expire.
  std::array<std::optional<int64_t>, kBucketCount> min_issued_at_us_;
  int64_t watermark_us_ = 0;
  uint64_t bytes_ = 0;
};

// Serializes a table in an order that depends only on its contents. A block is a sequence of
// sections, each with the watermark and a list of clients. A client may appear in several sections.
class RetryTableWriter {
 public:
  // `table` must outlive the writer, and must not change.
  explicit RetryTableWriter(const RetryTable& table) : table_(table) {}

  // Appends until `output` has about `target_bytes`. Returns false after the last block.
  bool AppendBlock(size_t target_bytes, std::string& output);

 private:
  void CollectClients();
  void AppendSection(std::string& output);

  const RetryTable& table_;
  size_t next_bucket_index_ = 0;
  std::vector<const RetryTable::Bucket::value_type*> clients_;  // The next one is the last.
  size_t next_record_index_ = 0;
};

}  // namespace ridgeway
