#include "bench/workloads/write_ledger.h"

#include <utility>

namespace ridgeway::bench {
namespace {

// After a wrong answer, which the caller has counted, the name's state is unknown too.
bool IsStateUnknown(ErrorCode code) {
  return IsInDoubt(code) || (code != ErrorCode::kOk && !IsFailure(code));
}

}  // namespace

std::string WriterEntry::FormatPath(const NamespaceModel& model) const {
  constexpr size_t kMaxSuffixBytes = 32;
  const std::string_view parent_path = model.GetDirectoryPath(directory);
  std::string path;
  path.reserve(parent_path.size() + kMaxSuffixBytes);
  path.append(parent_path).push_back('/');
  AppendWriterName(token, revision, path);
  return path;
}

std::optional<WriterEntry> WriteLedger::TakePresentEntry(EntryType type, Random& random) {
  std::deque<WriterEntry>& entries = GetPresent(type);
  if (entries.empty()) return std::nullopt;
  std::swap(entries[random.GenerateBelow(entries.size())], entries.back());
  const WriterEntry entry = entries.back();
  entries.pop_back();
  return entry;
}

void WriteLedger::RecordCreation(const WriterEntry& entry, ErrorCode code) {
  if (IsStateUnknown(code)) return entries_in_doubt_.push_back(entry);
  (code == ErrorCode::kOk ? GetPresent(entry.type) : absent_entries_).push_back(entry);
}

void WriteLedger::RecordRemoval(const WriterEntry& entry, ErrorCode code) {
  if (IsStateUnknown(code)) return entries_in_doubt_.push_back(entry);
  (code == ErrorCode::kOk ? absent_entries_ : GetPresent(entry.type)).push_back(entry);
}

void WriteLedger::RecordRename(const WriterRename& rename, ErrorCode code) {
  if (IsStateUnknown(code)) return renames_in_doubt_.push_back(rename);
  RecordRemoval(rename.source, code);
  RecordCreation(rename.destination, code);
}

}  // namespace ridgeway::bench
