#include "shard/migration/inline_entries.h"

#include "base/path.h"
#include "namespace/subtree_reader.h"

namespace ridgeway {

std::optional<std::string> EncodeInlineEntries(const EntryTree& tree, const EntryRange& entries,
                                               size_t max_bytes) {
  EntryBatchBuilder batch;
  size_t boundary_bytes = 0;
  const auto is_within_limit = [&] { return batch.GetSizeBytes() + boundary_bytes <= max_bytes; };
  SubtreeReader(tree, entries).Read([&](const EntryKey& key, const StoredEntry& entry) {
    batch.Add(key, entry);
    if (entry.delegated) boundary_bytes += kMaxPathBytes;
    return is_within_limit();
  });
  if (!is_within_limit()) return std::nullopt;
  return batch.Finish();
}

}  // namespace ridgeway
