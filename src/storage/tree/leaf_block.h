#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "ridgeway/status.h"
#include "storage/tree/leaf.h"

// Snapshots and batches are blocks: sequences of serialized leaves. A serialized leaf is a format
// version (1 byte), a slot count (1 byte), the size of the rest (varint), and the leaf from its
// base_mask on. A concatenation of blocks is a block.
namespace ridgeway::tree {

void SerializeLeaf(const Leaf& leaf, std::string& block);

// Validates each leaf of the untrusted `block`, except for the order of its keys, and passes it to
// `visitor`, until that returns false. The leaf is valid during the call.
Status VisitLeaves(std::string_view block, absl::FunctionRef<bool(const Leaf&)> visitor);

bool HasSharedFile(const Leaf& leaf);

// Returns true if the keys of `leaf` strictly ascend and each directory has one run.
bool IsSorted(const Leaf& leaf);

// Storage for one leaf outside a tree, with the padding that parsing a malformed record needs.
struct LeafBuffer {
  Leaf leaf;
  char contents[kMaxLeafBytes + kMaxRecordScalarBytes + kRecordPaddingBytes];
};

}  // namespace ridgeway::tree
