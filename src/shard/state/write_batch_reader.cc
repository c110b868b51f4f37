#include "shard/state/write_batch_reader.h"

#include "base/check.h"
#include "base/path.h"

namespace ridgeway {

std::span<const WriteBatchReader::Write> WriteBatchReader::ReadGroup(ByteReader& reader,
                                                                     const Namespace& space) {
  size_t count = 0;
  while (count < kGroupSize && !reader.empty()) {
    Write& write = writes_[count++];
    write.encoded = reader.remaining();
    RIDGEWAY_CHECK(DecodeRequest(reader, write.request));
    write.encoded.remove_suffix(reader.remaining().size());
  }
  const std::span<const Write> writes(writes_.data(), count);
  if (count > 1) PrefetchLeaves(writes, space);
  return writes;
}

void WriteBatchReader::PrefetchLeaves(std::span<const Write> writes, const Namespace& space) {
  std::array<EntryKey, kGroupSize> keys;
  size_t key_count = 0;
  std::string_view directory;
  Resolution resolution;
  bool is_resolved = false;
  for (const Write& write : writes) {
    const std::string_view path = write.request.path;
    if (IsRootPath(path)) continue;
    if (const std::string_view parent = GetParentPath(path); parent != directory) {
      directory = parent;
      is_resolved = false;
      continue;
    }
    const RouteKey key = GetEntryRouteKey(space.hash_seed(), path);
    if (!std::exchange(is_resolved, true)) resolution = space.Resolve(key);
    if (resolution.found()) keys[key_count++] = {resolution.directory_key, key.hash};
  }
  space.tree().Prefetch({keys.data(), key_count}, tree::PrefetchExtent::kLeaf);
}

}  // namespace ridgeway
