#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "bench/model/checks.h"
#include "bench/model/namespace_model.h"

namespace ridgeway::bench {

// One name that a writer used. No name is used twice, so its final state is unambiguous.
struct WriterEntry {
  uint64_t token = 0;
  uint64_t id = 0;  // 0 until the creation is acknowledged.
  uint32_t directory = 0;
  uint32_t revision = 0;
  uint32_t client = 0;  // The index of the only client that changes it.
  EntryType type = EntryType::kFile;

  std::string FormatPath(const NamespaceModel& model) const;
  ExpectedEntry GetExpectedEntry() const { return {type, token, id}; }
};

struct WriterRename {
  WriterEntry source;
  WriterEntry destination;
};

// What the writers of one process know about their names. A name whose write is pending is in no
// list. A name whose write ended in doubt is never written again. The lists are deques because
// growing a vector of millions would stall the generator.
class WriteLedger {
 public:
  // Removes and returns a random present entry.
  std::optional<WriterEntry> TakePresentEntry(EntryType type, Random& random);
  void AddPresentEntry(const WriterEntry& entry) { GetPresent(entry.type).push_back(entry); }

  // `code` is the result of the write.
  void RecordCreation(const WriterEntry& entry, ErrorCode code);
  void RecordRemoval(const WriterEntry& entry, ErrorCode code);
  void RecordRename(const WriterRename& rename, ErrorCode code);

  const std::deque<WriterEntry>& present_files() const { return present_files_; }
  const std::deque<WriterEntry>& present_directories() const { return present_directories_; }
  const std::deque<WriterEntry>& absent_entries() const { return absent_entries_; }
  const std::deque<WriterEntry>& entries_in_doubt() const { return entries_in_doubt_; }
  const std::deque<WriterRename>& renames_in_doubt() const { return renames_in_doubt_; }

 private:
  std::deque<WriterEntry>& GetPresent(EntryType type) {
    return type == EntryType::kFile ? present_files_ : present_directories_;
  }

  std::deque<WriterEntry> present_files_;
  std::deque<WriterEntry> present_directories_;
  std::deque<WriterEntry> absent_entries_;
  std::deque<WriterEntry> entries_in_doubt_;
  std::deque<WriterRename> renames_in_doubt_;
};

}  // namespace ridgeway::bench
