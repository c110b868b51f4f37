#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>
#include <string>
#include <utility>

#include "namespace/operations/write_executor.h"
#include "protocol/frame.h"

namespace ridgeway {

// The final answers to the writes that clients may still retry on this shard. A copy shares its
// buckets until either side modifies them; copies are made and destroyed on one thread.
class RetryTable {
 public:
  static constexpr size_t kBucketCount = 64;
  // Bounds the records of one client.
  static constexpr uint64_t kSequenceWindow = 1 << 18;

  struct Record {
    uint64_t sequence = 0;
    uint64_t transaction = 0;  // If not 0, the write is in progress and has no result.
    WriteResult result;
  };

  struct Client {
    uint64_t lowest_sequence = 0;
    int64_t newest_issued_at_us = 0;
    absl::InlinedVector<Record, 1> records;  // In sequence order.

    Record* Find(uint64_t sequence);
    const Record& Insert(Record record);
  };

  // Returns the client of `id`, after freeing the records below its lowest outstanding sequence.
  // Valid until the next call of a non-const method.
  Client& Observe(const WriteId& id);

  // Starts to load what Observe reads for `client`. The misses of consecutive calls overlap.
  void Prefetch(const ClientId& client) const;

  // Returns true if a write without a record may have had one that was freed.
  bool IsExpired(const Client& client, const WriteId& id) const {
    return id.sequence < client.lowest_sequence || id.issued_at_us < watermark_us_;
  }

  // Returns true if the write has no record, and never had one.
  bool IsUnseen(const WriteId& id) const;

  // Does nothing if the client no longer waits for the write.
  void FinishTransaction(const ClientId& client, uint64_t sequence, WriteResult result);

  // Forgets the clients whose newest write was issued before `watermark_us`.
  void AdvanceWatermark(int64_t watermark_us);

  size_t GetClientCount() const;

  // Serializes a bucket in an order that depends only on its contents.
  void AppendBucket(size_t index, std::string& output) const;
  bool LoadBucket(ByteReader& reader);

 private:
  using Bucket = absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Client>;

  Bucket& GetMutableBucket(size_t index);
  Bucket& GetMutableBucket(const ClientId& client) {
    return GetMutableBucket(client.low % kBucketCount);
  }

  std::array<std::shared_ptr<Bucket>, kBucketCount> buckets_;
  int64_t watermark_us_ = 0;
};

}  // namespace ridgeway
