#include "protocol/change_record.h"

#include <xxhash.h>

#include <array>
#include <cstring>

namespace ridgeway {

size_t StartFeedRecord(const FeedRecord& record, std::string& output) {
  const size_t start_offset = output.size();
  std::array<char, sizeof(uint32_t) + 1 + kMaxVarintBytes> header{};
  header[sizeof(uint32_t)] = static_cast<char>(record.kind);
  const bool is_commit = record.kind == FeedRecord::Kind::kCommit;
  const char* const end = EncodeVarint(is_commit ? record.participants.size() : record.intent_id,
                                       &header[sizeof(uint32_t) + 1]);
  output.append(header.data(), end - header.data());
  for (const FeedRecord::Participant& participant : record.participants) {
    AppendVarint(participant.shard, output);
    AppendVarint(participant.intent_id, output);
  }
  if (!record.change.empty()) output.append(record.change);
  return start_offset;
}

void FinishFeedRecord(size_t start_offset, std::string& output) {
  const auto length = static_cast<uint32_t>(output.size() - start_offset - sizeof(uint32_t));
  std::memcpy(&output[start_offset], &length, sizeof(length));
}

uint64_t ExtendHistoryHash(uint64_t history_hash, std::string_view encoded) {
  return XXH3_64bits_withSeed(encoded.data(), encoded.size(), history_hash);
}

bool DecodeFeedRecord(std::string_view encoded, FeedRecord& record) {
  ByteReader reader(encoded);
  record.kind = reader.ReadFixed<FeedRecord::Kind>();
  if (record.kind == FeedRecord::Kind::kPrepare || record.kind == FeedRecord::Kind::kResolution) {
    record.intent_id = reader.ReadVarint();
    return reader.ok();
  }
  record.participants.resize(reader.ReadBoundedVarint(kMaxShard));
  for (FeedRecord::Participant& participant : record.participants) {
    participant = {static_cast<ShardId>(reader.ReadBoundedVarint(kMaxShard)), reader.ReadVarint()};
  }
  record.change = reader.remaining();
  return reader.ok() && record.kind == FeedRecord::Kind::kCommit;
}

void AppendChangeFields(const ChangeFields& fields, std::string& output) {
  const size_t offset = output.size();
  output.resize(offset + 1 + sizeof(fields.time_ns) + 3 * kMaxVarintBytes +
                fields.credential.size() + fields.path.size() + fields.destination.size());
  char* end = &output[offset];
  *end++ = static_cast<char>(fields.kind);
  std::memcpy(end, &fields.time_ns, sizeof(fields.time_ns));
  end += sizeof(fields.time_ns);
  for (const std::string_view text : {fields.credential, fields.path, fields.destination}) {
    end = EncodeVarint(text.size(), end);
    end += text.copy(end, text.size());
  }
  output.resize(end - output.data());
}

ChangeFields DecodeChangeFields(ByteReader& reader) {
  const ChangeFields fields{reader.ReadFixed<Change::Kind>(), reader.ReadFixed<int64_t>(),
                            reader.ReadBytes(), reader.ReadBytes(), reader.ReadBytes()};
  if (fields.kind > Change::Kind::kRemoveTree) reader.Fail();
  return fields;
}

std::string_view GetChangeName(Change::Kind kind) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"create", "mkdir", "update", "delete", "rmdir", "rename", "remove_tree"});
  return kNames.at(static_cast<size_t>(kind));
}

}  // namespace ridgeway
