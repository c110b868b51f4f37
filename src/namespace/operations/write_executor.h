#pragma once

#include <string>

#include "base/attribute_block.h"
#include "namespace/namespace.h"
#include "protocol/frame.h"
#include "protocol/transaction.pb.h"

namespace ridgeway {

// The final answer to a write, as the retry table keeps it.
struct WriteResult {
  Disposition disposition = Disposition::kAnswered;
  ErrorCode error = ErrorCode::kOk;
  std::string_view entry;  // Encoded, or empty.
};

// The leader's inputs to a write. They are logged with it, so that apply is deterministic.
struct WriteEnvironment {
  int64_t wall_time_ns = 0;
  bool space_exhausted = false;
  bool is_legacy = false;  // Release 0.1.0 logged the write, so the rules of that release apply.
  bool is_before_version_5 = false;      // Likewise for each feature version before 5.
  bool has_remote_entries = false;       // For an rmdir: an EmptinessProbe has found an entry.
  bool refuses_longer_names = false;     // The memory reserve for renames is exhausted.
  bool refuses_wider_locations = false;  // Those that take more bytes. Set with `space_exhausted`.
  bool refuses_rewrites = false;         // MemoryBudget::write_bytes is exhausted.
  bool refuses_attribute_loss = false;   // For a create: see HasInheritableAttributes.
  bool has_seal_reserve = false;  // For a seal, from kSealReserveFeatureVersion on. Not logged.
};

inline constexpr uint32_t kSealReserveFeatureVersion = 7;

// Of WriteEnvironment::refuses_attribute_loss.
inline constexpr uint32_t kAttributeLossFeatureVersion = 7;

// True if `entry` has a mode, an owner or user attributes. A client below kAttributeFeatureVersion
// cannot see them, so its create must not replace such a file.
bool HasInheritableAttributes(const Entry& entry);

struct WriteOutcome {
  enum class Kind : uint8_t {
    kFinished,          // `result` is final.
    kHeld,              // Nothing changed: a migration holds `partition`.
    kNeedsTransaction,  // Other partitions take part.
  };

  Kind kind = Kind::kFinished;
  WriteResult result;
  const Partition* partition = nullptr;  // The serving partition, if any.
};

// Executes the writes that one shard can complete alone. Each operation has its own source file.
class WriteExecutor {
 public:
  explicit WriteExecutor(Namespace& name_space) : name_space_(name_space) {}

  // The paths of `request` are canonical and not locked. If `resolved` has a parent that is found,
  // it is the current result of ResolveParent for `request.path`, and saves that call. The entry of
  // the result is valid until the next call.
  WriteOutcome Execute(const Request& request, const WriteEnvironment& environment,
                       const EntrySlot* resolved = nullptr);

  // The entry at the path of the last write, if that has succeeded or needs a transaction. After a
  // create, an update or a change of a seal, it has the new state.
  const EntrySlot& source() const { return source_; }

  // The intent on the source of that write, which is `request`.
  pb::SourceIntent MakeSourceIntent(const Request& request);

  // The destination of the last removal that has moved to the trash, or has made its intent.
  const std::string& trash_path() const { return trash_path_; }

 private:
  WriteOutcome ExecuteOnRoot(const Request& request) const;

  // Each starts with the path in `source_`, whose parent is found and not held.
  WriteOutcome Create(const Request& request, const WriteEnvironment& environment);
  WriteOutcome Update(const Request& request, const WriteEnvironment& environment);
  WriteOutcome UpdateDirectory(const Request& request, const WriteEnvironment& environment);
  WriteOutcome ChangeSeal(const Request& request, const WriteEnvironment& environment);
  WriteOutcome Delete(const Request& request);
  WriteOutcome RemoveDirectory(const Request& request, const WriteEnvironment& environment);
  WriteOutcome Rename(const Request& request, const WriteEnvironment& environment);
  WriteOutcome RenameLocally();

  // Applies the attributes and the time of an update to `source_`, and raises its version.
  ErrorCode UpdateAttributes(const Request& request, const WriteEnvironment& environment);

  // Releases those locations of `source_` that are neither `new_locations` nor kept by `request`.
  void ReleaseSourceLocations(const Request& request, std::span<const Location> new_locations);

  // The error of an operation that needs `source_` to be a file, with `request.if_version`.
  ErrorCode CheckSourceFile(const Request& request) const;
  bool HasVersionMismatch(const Request& request) const;

  // A legacy write compares and returns the stored counter.
  uint64_t GetVersionBase(EntryId id) const {
    return is_legacy_ ? 0 : name_space_.GetVersionBase(id);
  }

  std::string_view EncodeResultEntry(const Entry& entry);
  WriteOutcome Finish(ErrorCode error, const Entry* entry = nullptr);
  // Only a legacy write makes its source a boundary by itself.
  WriteOutcome StartTransaction(bool delegate_source);

  Namespace& name_space_;
  EntrySlot source_;
  EntryPosition source_position_;
  EntrySlot destination_;
  bool is_legacy_ = false;  // Of the current write.
  std::string result_entry_;
  std::string trash_path_;
};

// Requires a request that CheckRequest has accepted.
inline AttributeFields GetRequestedAttributes(const Request& request) {
  return AttributeFields::ParseValid(request.extensions.GetField(kAttributesExtension).value());
}

// The POSIX result of a rename, given the source's type (nothing if it is missing) and the owned
// `destination`. A delegated directory that would be replaced counts as empty: its fragments
// decide.
ErrorCode CheckRename(const Namespace& name_space, std::string_view source_path,
                      std::optional<EntryType> source_type, const EntrySlot& destination,
                      bool replace, bool requires_directory);

}  // namespace ridgeway
