#include "shard/state/retry_table.h"

#include <algorithm>
#include <vector>

#include "base/prefetch.h"

namespace ridgeway {
namespace {

auto FindLowerBound(RetryTable::Client& client, uint64_t sequence) {
  return std::ranges::lower_bound(client.records, sequence, {}, &RetryTable::Record::sequence);
}

}  // namespace

RetryTable::Record* RetryTable::Client::Find(uint64_t sequence) {
  if (records.empty() || records.back().sequence < sequence) return nullptr;
  auto* found = FindLowerBound(*this, sequence);
  return found->sequence == sequence ? found : nullptr;
}

const RetryTable::Record& RetryTable::Client::Insert(Record record) {
  if (records.empty() || records.back().sequence < record.sequence) {
    return records.emplace_back(std::move(record));
  }
  auto* position = FindLowerBound(*this, record.sequence);
  return *records.insert(position, std::move(record));
}

RetryTable::Bucket& RetryTable::GetMutableBucket(size_t index) {
  std::shared_ptr<Bucket>& bucket = buckets_[index];
  if (bucket.use_count() != 1) {
    bucket = bucket ? std::make_shared<Bucket>(*bucket) : std::make_shared<Bucket>();
  }
  return *bucket;
}

RetryTable::Client& RetryTable::Observe(const WriteId& id) {
  Client& client = GetMutableBucket(id.client)[{id.client.high, id.client.low}];
  client.newest_issued_at_us = std::max(client.newest_issued_at_us, id.issued_at_us);
  if (id.lowest_sequence > client.lowest_sequence) {
    client.lowest_sequence = id.lowest_sequence;
    client.records.erase(client.records.begin(), FindLowerBound(client, id.lowest_sequence));
  }
  return client;
}

void RetryTable::Prefetch(const ClientId& client) const {
  const auto& bucket = buckets_[client.low % kBucketCount];
  if (bucket == nullptr) return;
  const auto found = bucket->find({client.high, client.low});
  if (found != bucket->end()) PrefetchBytes(&found->second, sizeof(Client));
}

bool RetryTable::IsUnseen(const WriteId& id) const {
  if (id.issued_at_us < watermark_us_) return false;
  const std::shared_ptr<Bucket>& bucket = buckets_[id.client.low % kBucketCount];
  if (!bucket) return true;
  const auto found = bucket->find({id.client.high, id.client.low});
  return found == bucket->end() ||
         (!IsExpired(found->second, id) &&
          !std::ranges::binary_search(found->second.records, id.sequence, {}, &Record::sequence));
}

void RetryTable::FinishTransaction(const ClientId& client, uint64_t sequence, WriteResult result) {
  Bucket& bucket = GetMutableBucket(client);
  const auto found = bucket.find({client.high, client.low});
  if (found == bucket.end()) return;
  if (Record* record = found->second.Find(sequence)) *record = {sequence, 0, std::move(result)};
}

void RetryTable::AdvanceWatermark(int64_t watermark_us) {
  watermark_us_ = std::max(watermark_us_, watermark_us);
  const auto is_forgotten = [&](const Bucket::value_type& client) {
    return client.second.newest_issued_at_us < watermark_us_;
  };
  for (size_t index = 0; index < kBucketCount; ++index) {
    if (buckets_[index] && std::ranges::any_of(*buckets_[index], is_forgotten)) {
      Bucket& bucket = GetMutableBucket(index);
      absl::erase_if(bucket, is_forgotten);
      bucket.rehash(0);
    }
  }
}

size_t RetryTable::GetClientCount() const {
  size_t client_count = 0;
  for (const auto& bucket : buckets_) client_count += bucket ? bucket->size() : 0;
  return client_count;
}

void RetryTable::AppendBucket(size_t index, std::string& output) const {
  std::vector<const Bucket::value_type*> clients;
  if (buckets_[index]) {
    for (const auto& client : *buckets_[index]) clients.push_back(&client);
  }
  std::ranges::sort(clients, {}, [](const auto* client) { return client->first; });
  AppendFixed(watermark_us_, output);
  AppendVarint(clients.size(), output);
  for (const auto* item : clients) {
    const auto& [id, client] = *item;
    AppendFixed(ClientId{id.first, id.second}, output);
    AppendVarint(client.lowest_sequence, output);
    AppendFixed(client.newest_issued_at_us, output);
    AppendVarint(client.records.size(), output);
    for (const Record& record : client.records) {
      AppendVarint(record.sequence, output);
      AppendVarint(record.transaction, output);
      AppendFixed(record.result.disposition, output);
      AppendFixed(record.result.error, output);
      AppendBytes(record.result.entry, output);
    }
  }
}

bool RetryTable::LoadBucket(ByteReader& reader) {
  watermark_us_ = reader.ReadFixed<int64_t>();
  for (uint64_t client_count = reader.ReadVarint(); client_count > 0 && reader.ok();
       --client_count) {
    const ClientId id{reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint64_t>()};
    Client& client = GetMutableBucket(id)[{id.high, id.low}];
    client.lowest_sequence = reader.ReadVarint();
    client.newest_issued_at_us = reader.ReadFixed<int64_t>();
    for (uint64_t record_count = reader.ReadVarint(); record_count > 0 && reader.ok();
         --record_count) {
      client.Insert({reader.ReadVarint(),
                     reader.ReadVarint(),
                     {reader.ReadFixed<Disposition>(), reader.ReadFixed<ErrorCode>(),
                      std::string(reader.ReadBytes())}});
    }
  }
  return reader.ok();
}

}  // namespace ridgeway
