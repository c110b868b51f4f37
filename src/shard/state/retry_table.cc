#include "shard/state/retry_table.h"

#include <algorithm>

#include "base/prefetch.h"

namespace ridgeway {
namespace {

// A client's slot in a hash table that is two thirds full. Replicas must agree on this value.
constexpr uint64_t kClientBytes = 160;

}  // namespace

RetryTable::Bucket& RetryTable::GetMutableBucket(size_t index) {
  std::shared_ptr<Bucket>& bucket = buckets_[index];
  if (bucket.use_count() != 1) {
    bucket = bucket ? std::make_shared<Bucket>(*bucket) : std::make_shared<Bucket>();
  }
  return *bucket;
}

RetryTable::Client* RetryTable::FindClient(const ClientId& id) {
  Bucket& bucket = GetMutableBucket(id);
  const auto found = bucket.find({id.high, id.low});
  return found == bucket.end() ? nullptr : &found->second;
}

RetryTable::Client& RetryTable::AddClient(const ClientId& id) {
  bytes_ += kClientBytes;
  return GetMutableBucket(id)[{id.high, id.low}];
}

RetryTable::Client* RetryTable::Observe(const WriteId& id, uint64_t max_bytes) {
  Client* client = FindClient(id.client);
  if (client == nullptr) {
    // An eighth of `max_bytes` is reserved for the records of clients that are already known.
    if (bytes_ >= max_bytes / 8 * 7) return nullptr;
    client = &AddClient(id.client);
    std::optional<int64_t>& min_issued_at_us = min_issued_at_us_[id.client.low % kBucketCount];
    min_issued_at_us = std::min(min_issued_at_us, std::optional(id.issued_at_us));
  }
  client->newest_issued_at_us = std::max(client->newest_issued_at_us, id.issued_at_us);
  ReleaseRecords(*client, id.lowest_sequence);
  return client;
}

// Batches share the first half of the table, and each may take a sixteenth of its unused part.
bool RetryTable::HasSpace(const Client& client, const WriteId& id, uint64_t max_bytes) const {
  if (bytes_ >= max_bytes || id.sequence - client.lowest_sequence >= kSequenceWindow) return false;
  const uint64_t unused_bytes = max_bytes / 2 - std::min(bytes_, max_bytes / 2);
  const uint64_t quota_bytes = std::max(unused_bytes / 16, kMinRetryQuotaBytes);
  if (id.sequence == client.lowest_sequence || client.records.GetBytes() < quota_bytes) return true;
  // The client cannot release the records above a write that it still waits for.
  return bytes_ < max_bytes / 4 * 3 && client.records.GetBytesBelow(id.sequence) < quota_bytes;
}

RetryRecord RetryTable::PutRecord(Client& client, const RetryRecord& record) {
  bytes_ -= client.records.GetBytes();
  const RetryRecord stored = client.records.Put(record);
  bytes_ += client.records.GetBytes();
  return stored;
}

void RetryTable::ReleaseRecords(const ClientId& id, uint64_t lowest_sequence) {
  if (Client* const client = FindClient(id)) ReleaseRecords(*client, lowest_sequence);
}

void RetryTable::ReleaseRecords(Client& client, uint64_t lowest_sequence) {
  if (lowest_sequence <= client.lowest_sequence) return;
  client.lowest_sequence = lowest_sequence;
  bytes_ -= client.records.GetBytes();
  client.records.EraseBelow(lowest_sequence);
  bytes_ += client.records.GetBytes();
}

void RetryTable::PrefetchBucket(const ClientId& client) const {
  PrefetchBytes(buckets_[client.low % kBucketCount].get(), sizeof(Bucket));
}

void RetryTable::PrefetchSlot(const ClientId& client) const {
  const auto& bucket = buckets_[client.low % kBucketCount];
  if (bucket != nullptr) bucket->prefetch({client.high, client.low});
}

const RetryTable::Client* RetryTable::PrefetchClient(const ClientId& client) const {
  const auto& bucket = buckets_[client.low % kBucketCount];
  if (bucket == nullptr) return nullptr;
  const auto found = bucket->find({client.high, client.low});
  if (found == bucket->end()) return nullptr;
  PrefetchBytes(&found->second, sizeof(Client));
  return &found->second;
}

bool RetryTable::IsUnseen(const WriteId& id) const {
  if (id.issued_at_us < watermark_us_) return false;
  const std::shared_ptr<Bucket>& bucket = buckets_[id.client.low % kBucketCount];
  if (!bucket) return true;
  const auto found = bucket->find({id.client.high, id.client.low});
  return found == bucket->end() ||
         (!IsExpired(found->second, id) && !found->second.records.Find(id.sequence));
}

void RetryTable::FinishTransaction(const ClientId& id, uint64_t sequence,
                                   const WriteResult& result) {
  Client* const client = FindClient(id);
  if (client != nullptr && client->records.Find(sequence))
    PutRecord(*client, {sequence, 0, result});
}

void RetryTable::AdvanceWatermark(int64_t watermark_us) {
  watermark_us_ = std::max(watermark_us_, watermark_us);
  for (size_t index = 0; index < kBucketCount; ++index) {
    if (buckets_[index] && min_issued_at_us_[index] < watermark_us_) EraseExpiredClients(index);
  }
}

void RetryTable::EraseExpiredClients(size_t bucket_index) {
  const auto is_expired = [&](const Bucket::value_type& client) {
    return client.second.newest_issued_at_us < watermark_us_;
  };
  uint64_t expired_bytes = 0;
  int64_t min_issued_at_us = INT64_MAX;
  for (const auto& client : *buckets_[bucket_index]) {
    if (is_expired(client)) {
      expired_bytes += kClientBytes + client.second.records.GetBytes();
    } else {
      min_issued_at_us = std::min(min_issued_at_us, client.second.newest_issued_at_us);
    }
  }
  min_issued_at_us_[bucket_index] = min_issued_at_us;
  if (expired_bytes == 0) return;
  bytes_ -= expired_bytes;
  Bucket& bucket = GetMutableBucket(bucket_index);
  absl::erase_if(bucket, is_expired);
  if (bucket.size() <= bucket.capacity() / 4) bucket.rehash(0);
}

int64_t RetryTable::FindNewestIssueTimeUs() const {
  int64_t newest_us = watermark_us_;
  for (const auto& bucket : buckets_) {
    if (!bucket) continue;
    for (const auto& [id, client] : *bucket) {
      newest_us = std::max(newest_us, client.newest_issued_at_us);
    }
  }
  return newest_us;
}

size_t RetryTable::GetClientCount() const {
  size_t client_count = 0;
  for (const auto& bucket : buckets_) client_count += bucket ? bucket->size() : 0;
  return client_count;
}

}  // namespace ridgeway
