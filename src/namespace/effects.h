#pragma once

#include <string>
#include <string_view>

#include "namespace/entry_store.h"

// The physical changes that writes make to a partition during its migration. The source records
// them and the destination replays them on its staged copy.
namespace ridgeway {

void AppendPutEffect(const EntryKey& key, const StoredEntry& entry, std::string& effects);
void AppendEraseEffect(const EntryKey& key, std::string& effects);
void AppendDiscardEffect(DirectoryKey directory, std::string& effects);
void AppendDetachEffect(DirectoryKey directory, std::string& effects);

void ReplayEffects(std::string_view effects, EntryStore& store);

}  // namespace ridgeway
