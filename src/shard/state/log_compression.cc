#include "shard/state/log_compression.h"

#include <lz4.h>

#include "base/check.h"
#include "shard/state/log_entry.h"

namespace ridgeway {
namespace {

// A shorter entry has too few writes to repeat much.
constexpr size_t kMinCompressedEntryBytes = 2048;

}  // namespace

std::string_view CompressLogEntry(std::string_view entry, std::string& buffer) {
  if (entry.size() < kMinCompressedEntryBytes) return entry;
  if (buffer.size() < entry.size()) buffer.resize(entry.size());
  buffer[0] = static_cast<char>(LogEntryKind::kCompressed);
  char* const block = EncodeVarint(entry.size(), &buffer[1]);
  const int block_bytes = LZ4_compress_default(entry.data(), block, static_cast<int>(entry.size()),
                                               static_cast<int>(&buffer[entry.size() - 1] - block));
  return block_bytes == 0 ? entry : std::string_view(buffer.data(), block + block_bytes);
}

std::string_view DecompressLogEntry(std::string_view entry, std::string& buffer) {
  ByteReader reader(entry);
  if (reader.ReadFixed<LogEntryKind>() != LogEntryKind::kCompressed) return entry;
  const auto entry_bytes = static_cast<int>(reader.ReadBoundedVarint(LZ4_MAX_INPUT_SIZE));
  buffer.resize(entry_bytes);
  const std::string_view block = reader.remaining();
  RIDGEWAY_CHECK(LZ4_decompress_safe(block.data(), buffer.data(), static_cast<int>(block.size()),
                                     entry_bytes) == entry_bytes);
  return buffer;
}

}  // namespace ridgeway
