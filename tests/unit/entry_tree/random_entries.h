#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <string>
#include <tuple>

#include "base/attribute_block.h"
#include "storage/entry_tree.h"

namespace ridgeway {

using ModelKey = std::tuple<DirectoryKey, NameHash, std::string>;
using Model = std::map<ModelKey, StoredEntry>;

inline EntryKey ToEntryKey(const ModelKey& key) {
  return {std::get<0>(key), std::get<1>(key), std::get<2>(key)};
}
inline ModelKey ToModelKey(const EntryKey& key) {
  return {key.directory, key.hash, std::string(key.name)};
}

struct KeySpace {
  uint64_t directory_count = 20;
  uint64_t hash_count = uint64_t{kMaxNameHash} + 1;
};

// Generates keys and entries that reach every field width, alphabet and size limit.
class RandomEntries {
 public:
  explicit RandomEntries(uint64_t seed, KeySpace space = {}) : random_(seed), space_(space) {}

  uint64_t GenerateBelow(uint64_t limit) { return random_() % limit; }

  // Values are negated so that both ends of each range occur.
  ModelKey GenerateKey() {
    const uint64_t directory = GenerateBelow(space_.directory_count);
    const auto hash = static_cast<NameHash>(GenerateBelow(space_.hash_count));
    return {directory % 2 == 0 ? directory / 2 : ~(directory / 2),
            hash % 2 == 0 ? hash / 2 : ~(hash / 2), GenerateName()};
  }

  StoredEntry GenerateEntry() {
    StoredEntry entry;
    Entry& attributes = entry.attributes;
    attributes.id = GenerateBelow(2) == 0 ? GenerateInteger() : GenerateInteger() << 16;
    attributes.type = GenerateBelow(4) == 0 ? EntryType::kDirectory : EntryType::kFile;
    attributes.size = GenerateInteger();
    attributes.mtime_ns = static_cast<int64_t>(GenerateInteger());
    attributes.version = GenerateBelow(4) == 0 ? GenerateInteger() : 1;
    entry.children_key = attributes.is_directory() ? attributes.id : 0;
    if (GenerateBelow(8) == 0) entry.children_key = GenerateInteger();
    entry.delegated = GenerateBelow(8) == 0;
    entry.nesting_bytes = GenerateBelow(8) == 0 ? GenerateBelow(1 << 16) : 0;
    attributes.locations.resize(GenerateBelow(200) == 0 ? kMaxLocationCount >> GenerateBelow(4)
                                                        : GenerateBelow(9));
    const uint64_t shift = GenerateBelow(64);
    for (Location& location : attributes.locations) {
      location = {static_cast<uint32_t>(random_() >> 32 >> shift / 2), random_() >> shift};
    }
    if (attributes.is_directory()) attributes.locations.clear();  // See EncodeRecord.
    // The tree does not parse a block.
    if (GenerateBelow(4) == 0) {
      attributes.attribute_block.assign(
          GenerateBelow(50) == 0 ? kMaxAttributeBlockBytes >> GenerateBelow(4) : GenerateBelow(20),
          static_cast<char>(random_()));
    }
    return entry;
  }

  // Puts `count` random entries into both `tree` and `model`.
  void PutEntries(size_t count, EntryTree& tree, Model& model) {
    for (size_t index = 0; index < count; ++index) {
      const ModelKey key = GenerateKey();
      tree.Put(ToEntryKey(key), model[key] = GenerateEntry());
    }
  }

 private:
  uint64_t GenerateInteger() {
    const uint64_t shift = GenerateBelow(64);
    return random_() >> shift;
  }

  std::string GenerateName() {
    static constexpr std::string_view kAlphabets[] = {"01", "0123456789abcdef", "az09._-", ""};
    const std::string_view alphabet = kAlphabets[GenerateBelow(std::size(kAlphabets))];
    std::string name(
        GenerateBelow(30) == 0 ? kMaxNameBytes - GenerateBelow(4) : 1 + GenerateBelow(40), '\0');
    for (char& symbol : name) {
      symbol = alphabet.empty() ? static_cast<char>(random_())
                                : alphabet[GenerateBelow(alphabet.size())];
    }
    if (name.size() > 10 && GenerateBelow(2) == 0) {
      name.replace(0, 6, "shard-").replace(name.size() - 4, 4, ".tar");
    }
    return name;
  }

  std::mt19937_64 random_;
  KeySpace space_;
};

// Checks that the count, a full scan and a lookup of each key all agree with `model`.
inline testing::AssertionResult MatchesModel(const EntryTree& tree, const Model& model) {
  if (tree.entry_count() != model.size()) {
    return testing::AssertionFailure() << tree.entry_count() << " entries, not " << model.size();
  }
  auto expected = model.begin();
  bool matches = true;
  StoredEntry found;
  tree.ScanAll([&](const EntryKey& key, const StoredEntry& entry) {
    matches = expected != model.end() && key == ToEntryKey(expected->first) &&
              entry == expected->second && tree.Find(key, found) && found == entry;
    if (matches) ++expected;
    return matches;
  });
  if (matches && expected == model.end()) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << "mismatch at index " << std::distance(model.begin(), expected);
}

inline std::vector<std::string> SerializeTree(const EntryTree& tree, size_t block_bytes) {
  std::vector<std::string> blocks;
  EntryTreeWriter writer(tree);
  for (std::string block; writer.AppendBlock(block_bytes, block); block.clear()) {
    blocks.push_back(block);
  }
  return blocks;
}

inline EntryTree LoadTree(const std::vector<std::string>& blocks) {
  EntryTreeLoader loader;
  for (const std::string& block : blocks) {
    const Status status = loader.AddBlock(block);
    EXPECT_TRUE(status.ok()) << status.ToString();
  }
  return loader.Finish();
}

}  // namespace ridgeway
