#include "namespace/effects.h"

#include "base/check.h"
#include "base/injected_bug.h"
#include "protocol/frame.h"

namespace ridgeway {
namespace {

enum class EffectKind : uint8_t {
  kPut = 0,
  kErase = 1,
  kDiscard = 2,
  kDetach = 3,
  kPutWithAttributes = 4
};

void AppendEffectHeader(EffectKind kind, const EntryKey& key, std::string& effects) {
  AppendFixed(kind, effects);
  AppendVarint(key.directory, effects);
  AppendFixed(key.hash, effects);
  AppendBytes(key.name, effects);
}

}  // namespace

void AppendPutEffect(const EntryKey& key, const StoredEntry& entry, std::string& effects) {
  const std::string& block = entry.attributes.attribute_block;
  AppendEffectHeader(block.empty() ? EffectKind::kPut : EffectKind::kPutWithAttributes, key,
                     effects);
  AppendVarint(entry.children_key, effects);
  AppendVarint(entry.nesting_bytes << 1 | (entry.delegated ? 1 : 0), effects);
  AppendEntry(entry.attributes, effects);
  if (!block.empty()) AppendBytes(block, effects);
}

void AppendEraseEffect(const EntryKey& key, std::string& effects) {
  AppendEffectHeader(EffectKind::kErase, key, effects);
}

void AppendDiscardEffect(DirectoryKey directory, std::string& effects) {
  AppendEffectHeader(EffectKind::kDiscard, {directory}, effects);
}

void AppendDetachEffect(DirectoryKey directory, std::string& effects) {
  AppendEffectHeader(EffectKind::kDetach, {directory}, effects);
}

void ReplayEffects(std::string_view effects, EntryStore& store) {
  StoredEntry entry;
  for (ByteReader reader(effects); !reader.empty();) {
    const auto kind = reader.ReadFixed<EffectKind>();
    const EntryKey key{reader.ReadVarint(), reader.ReadFixed<NameHash>(), reader.ReadBytes()};
    RIDGEWAY_CHECK(reader.ok());
    switch (kind) {
      case EffectKind::kPut:
      case EffectKind::kPutWithAttributes: {
        entry.children_key = reader.ReadVarint();
        const uint64_t directory_bits = reader.ReadVarint();
        entry.delegated = (directory_bits & 1) != 0;
        entry.nesting_bytes = directory_bits >> 1;
        RIDGEWAY_CHECK(DecodeEntry(reader, entry.attributes));
        if (kind == EffectKind::kPutWithAttributes)
          entry.attributes.attribute_block = reader.ReadBytes();
        store.Put(key, entry);
        break;
      }
      case EffectKind::kErase:
        store.Erase(key);
        break;
      case EffectKind::kDetach:
        // The keys stay in use on the source, and may migrate here after a restore.
        store.AddGarbage(GarbageKind::kMigrated, {key.directory});
        break;
      case EffectKind::kDiscard:
        // The source has released the locations.
        store.AddGarbage(IsBugInjected("import_releases_discarded_copy") ? GarbageKind::kReleased
                                                                         : GarbageKind::kRemoved,
                         {key.directory});
        break;
    }
  }
}

}  // namespace ridgeway
