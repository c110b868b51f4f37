#include "raft/state_machine.h"

#include <xxhash.h>

namespace ridgeway::raft {

uint64_t SnapshotSource::ComputeDigest() {
  uint64_t digest = 0;
  for (std::string block;;) {
    const Result<bool> has_block = ReadBlock(block);
    if (!has_block.ok() || !*has_block) return digest;
    digest = XXH3_64bits_withSeed(block.data(), block.size(), digest);
  }
}

}  // namespace ridgeway::raft
