#include <algorithm>

#include "shard/state/retry_table.h"

namespace ridgeway {
namespace {

// Less than 1 MiB of the largest results.
constexpr size_t kMaxRecordsPerSection = 64;

}  // namespace

bool RetryTableWriter::AppendBlock(size_t target_bytes, std::string& output) {
  if (next_bucket_index_ == RetryTable::kBucketCount && clients_.empty()) return false;
  // A table without clients has a watermark too.
  AppendFixed(table_.watermark_us_, output);
  AppendVarint(0, output);
  for (CollectClients(); !clients_.empty(); CollectClients()) {
    AppendSection(output);
    if (output.size() >= target_bytes) break;
  }
  return true;
}

void RetryTableWriter::CollectClients() {
  while (clients_.empty() && next_bucket_index_ < RetryTable::kBucketCount) {
    const auto& bucket = table_.buckets_[next_bucket_index_++];
    if (bucket == nullptr) continue;
    for (const auto& client : *bucket) clients_.push_back(&client);
    std::ranges::sort(clients_, {}, [](const auto* client) { return client->first; });
  }
}

void RetryTableWriter::AppendSection(std::string& output) {
  const auto& [id, client] = *clients_.back();
  const size_t end_index =
      std::min(client.records.size(), next_record_index_ + kMaxRecordsPerSection);
  AppendFixed(table_.watermark_us_, output);
  AppendVarint(1, output);
  AppendFixed(ClientId{id.first, id.second}, output);
  AppendVarint(client.lowest_sequence, output);
  AppendFixed(client.newest_issued_at_us, output);
  AppendVarint(end_index - next_record_index_, output);
  while (next_record_index_ < end_index) {
    const RetryRecord record = client.records[next_record_index_++];
    AppendVarint(record.sequence, output);
    AppendVarint(record.transaction, output);
    AppendFixed(record.result.disposition, output);
    AppendFixed(record.result.error, output);
    AppendBytes(record.result.entry, output);
  }
  if (end_index < client.records.size()) return;
  clients_.pop_back();
  next_record_index_ = 0;
}

bool RetryTable::LoadBlock(std::string_view block) {
  ByteReader reader(block);
  do {
    watermark_us_ = reader.ReadFixed<int64_t>();
    for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count)
      LoadClient(reader);
  } while (!reader.empty());
  return reader.ok();
}

void RetryTable::LoadClient(ByteReader& reader) {
  const ClientId id{reader.ReadFixed<uint64_t>(), reader.ReadFixed<uint64_t>()};
  Client* client = FindClient(id);
  if (client == nullptr) client = &AddClient(id);
  client->lowest_sequence = reader.ReadVarint();
  client->newest_issued_at_us = reader.ReadFixed<int64_t>();
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
    PutRecord(*client, {reader.ReadVarint(),
                        reader.ReadVarint(),
                        {reader.ReadFixed<Disposition>(), reader.ReadFixed<ErrorCode>(),
                         reader.ReadBytes()}});
  }
}

}  // namespace ridgeway
