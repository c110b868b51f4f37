#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "bench/verify/history.h"

namespace ridgeway::verify {

// The cluster chooses an entry's first version, so the model knows it only if a client observed it.
inline constexpr uint64_t kUnobservedVersion = 0;

// The observed versions, by the value of the write that produced each.
using VersionMap = absl::flat_hash_map<uint64_t, uint64_t>;

// An entry in terms of the values of the writes that produced it.
struct ModelEntry {
  bool is_directory = false;
  uint64_t creation_value = 0;
  uint64_t written_value = 0;
  uint64_t version = kUnobservedVersion;

  static ModelEntry FromEntry(const Entry& entry) {
    return {entry.is_directory(), GetCreationValue(entry), static_cast<uint64_t>(entry.mtime_ns),
            entry.version};
  }

  bool operator==(const ModelEntry&) const = default;
};

// A set of error codes. If several errors apply to one operation, POSIX allows any of them.
class ErrorSet {
 public:
  ErrorSet() = default;
  ErrorSet(ErrorCode code) { Add(code); }

  // Ignores kOk.
  void Add(ErrorCode code) { bits_ |= GetBit(code); }
  bool Contains(ErrorCode code) const { return (bits_ & GetBit(code)) != 0; }
  bool IsEmpty() const { return bits_ == 0; }

 private:
  static uint32_t GetBit(ErrorCode code) { return (1U << static_cast<int>(code)) & ~1U; }

  uint32_t bits_ = 0;
};

// The sequential specification of the namespace below `roots`. It shares no code with the servers.
class Model {
 public:
  using EntryMap = std::map<std::string, ModelEntry, std::less<>>;

  // `roots` and `versions` must outlive the model. `versions` serves the writes that have no
  // result.
  explicit Model(const PathSet& roots, const VersionMap* versions = nullptr)
      : roots_(&roots), versions_(versions) {}

  const ModelEntry* FindEntry(std::string_view path) const;

  // kOk if `path` is a directory, else the error of resolving a name in it.
  ErrorCode ResolveDirectory(std::string_view path) const;

  // The errors that `operation`, which is not a listing, may return now. Empty if it succeeds.
  ErrorSet GetErrors(const OperationRecord& operation) const;

  // The entry that `operation` returns if it runs now. Requires that it succeeds.
  std::optional<ModelEntry> GetResult(const OperationRecord& operation) const;

  // Requires that `operation` succeeds.
  void Apply(const OperationRecord& operation);

  // Inserts, replaces or erases the entry at `path`, and erases everything below it.
  void ReplaceSubtree(const std::string& path, const std::optional<ModelEntry>& entry);

  // Reverts every change since GetUndoMark returned `mark`.
  size_t GetUndoMark() const { return undo_log_.size(); }
  void Undo(size_t mark);
  void DiscardUndoLog() { undo_log_.clear(); }

  // The former path of each tree in the trash.
  std::vector<std::string> GetTrashedPaths() const;

  // The keys of the entries in the trash do not start with a slash.
  const EntryMap& entries() const { return entries_; }

  // Equal for equal states, and the same in every process.
  uint64_t hash() const { return hash_; }

 private:
  using Subtree = std::vector<std::pair<std::string, ModelEntry>>;

  uint64_t GetObservedVersion(const OperationRecord& write) const;
  bool HasChildren(std::string_view path) const;
  ErrorSet GetRenameErrors(const OperationRecord& rename) const;
  ErrorSet GetTrashErrors(const OperationRecord& operation) const;
  void MoveSubtree(const std::string& source, const std::string& destination);
  Subtree ExtractSubtree(const std::string& path);
  void SetEntry(const std::string& path, const std::optional<ModelEntry>& entry);
  std::optional<ModelEntry> ExchangeEntry(const std::string& path,
                                          const std::optional<ModelEntry>& entry);

  const PathSet* roots_;
  const VersionMap* versions_;
  EntryMap entries_;
  uint64_t hash_ = 0;
  std::vector<std::pair<std::string, std::optional<ModelEntry>>> undo_log_;
};

}  // namespace ridgeway::verify
