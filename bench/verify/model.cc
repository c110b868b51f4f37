#include "bench/verify/model.h"

#include "base/path.h"
#include "bench/model/random.h"

namespace ridgeway::verify {
namespace {

using enum ErrorCode;
using enum OperationKind;

uint64_t HashEntry(std::string_view path, const ModelEntry& entry) {
  // The creation value implies the type.
  uint64_t hash = std::hash<std::string_view>()(path);
  for (const uint64_t field : {entry.creation_value, entry.written_value, entry.version}) {
    hash = bench::DeriveKey(hash, field);
  }
  return hash;
}

// A tree in the trash has the key ~FORMER_PATH~CREATION_VALUE, which sorts after every path. The
// workloads use no name with this character.
constexpr char kTrashMarker = '~';

std::string GetTrashKeyPrefix(const std::string& path) {
  return kTrashMarker + path + kTrashMarker;
}

std::string GetTrashKey(const std::string& path, uint64_t creation_value) {
  return GetTrashKeyPrefix(path) + std::to_string(creation_value);
}

}  // namespace

const ModelEntry* Model::FindEntry(std::string_view path) const {
  const auto found = entries_.find(path);
  return found == entries_.end() ? nullptr : &found->second;
}

ErrorCode Model::ResolveDirectory(std::string_view path) const {
  if (const ModelEntry* entry = FindEntry(path)) return entry->is_directory ? kOk : kNotDirectory;
  if (IsRootPath(path) || roots_->contains(path)) return kOk;
  const ErrorCode parent_error = ResolveDirectory(GetParentPath(path));
  return parent_error == kOk ? kNotFound : parent_error;
}

bool Model::HasChildren(std::string_view path) const {
  const std::string prefix = std::string(path) + '/';
  const auto first = entries_.lower_bound(prefix);
  return first != entries_.end() && first->first.starts_with(prefix);
}

ErrorSet Model::GetErrors(const OperationRecord& operation) const {
  if (operation.kind == kRename) return GetRenameErrors(operation);
  if (operation.kind == kFindInTrash || operation.kind >= kRestoreTree) {
    return GetTrashErrors(operation);
  }
  const ErrorCode parent_error = ResolveDirectory(GetParentPath(operation.path));
  if (parent_error != kOk) return parent_error;
  const ModelEntry* entry = FindEntry(operation.path);
  if (operation.kind == kCreate || operation.kind == kMkdir) return entry ? kExists : kOk;
  if (entry == nullptr) return kNotFound;
  switch (operation.kind) {
    case kUpdate:
      if (entry->is_directory) return kIsDirectory;
      return operation.if_version.value_or(entry->version) == entry->version ? kOk
                                                                             : kVersionMismatch;
    case kDelete:
      return entry->is_directory ? kIsDirectory : kOk;
    case kRmdir:
    case kRemoveTree:
    case kTrashTree:
      if (!entry->is_directory) return kNotDirectory;
      return operation.kind == kRmdir && HasChildren(operation.path) ? kNotEmpty : kOk;
    default:
      return kOk;
  }
}

ErrorSet Model::GetRenameErrors(const OperationRecord& rename) const {
  ErrorSet errors = ResolveDirectory(GetParentPath(rename.path));
  const ModelEntry* source = FindEntry(rename.path);
  if (source == nullptr && errors.IsEmpty()) errors.Add(kNotFound);
  errors.Add(ResolveDirectory(GetParentPath(rename.destination)));
  const ModelEntry* destination = FindEntry(rename.destination);
  if (destination != nullptr && !rename.replace) errors.Add(kExists);
  if (source == nullptr || source == destination) return errors;
  if (HasPathPrefix(rename.destination, rename.path)) errors.Add(kInvalidArgument);
  if (destination == nullptr || !rename.replace) return errors;
  if (source->is_directory != destination->is_directory) {
    errors.Add(destination->is_directory ? kIsDirectory : kNotDirectory);
  }
  if (HasChildren(rename.destination)) errors.Add(kNotEmpty);
  return errors;
}

ErrorSet Model::GetTrashErrors(const OperationRecord& operation) const {
  if (operation.kind == kFindInTrash) {
    const std::string prefix = GetTrashKeyPrefix(operation.path);
    const auto first = entries_.lower_bound(prefix);
    return first != entries_.end() && first->first.starts_with(prefix) ? kOk : kNotFound;
  }
  ErrorSet errors = FindEntry(GetTrashKey(operation.path, operation.value)) ? kOk : kNotFound;
  if (operation.kind == kPurgeTree) return errors;
  errors.Add(ResolveDirectory(GetParentPath(operation.destination)));
  if (FindEntry(operation.destination) != nullptr) errors.Add(kExists);
  return errors;
}

std::vector<std::string> Model::GetTrashedPaths() const {
  std::vector<std::string> paths;
  for (auto entry = entries_.lower_bound(std::string{kTrashMarker}); entry != entries_.end();
       ++entry) {
    const std::string& key = entry->first;
    const size_t path_end = key.rfind(kTrashMarker);
    if (key.find('/', path_end) == std::string::npos) paths.push_back(key.substr(1, path_end - 1));
  }
  return paths;
}

uint64_t Model::GetObservedVersion(const OperationRecord& write) const {
  if (write.entry) return write.entry->version;
  if (versions_ == nullptr) return kUnobservedVersion;
  const auto found = versions_->find(write.value);
  return found == versions_->end() ? kUnobservedVersion : found->second;
}

std::optional<ModelEntry> Model::GetResult(const OperationRecord& operation) const {
  switch (operation.kind) {
    case kCreate:
    case kMkdir:
      return ModelEntry{operation.kind == kMkdir, operation.value, operation.value,
                        GetObservedVersion(operation)};
    case kUpdate: {
      const ModelEntry& entry = entries_.at(operation.path);
      const uint64_t version =
          entry.version == kUnobservedVersion ? GetObservedVersion(operation) : entry.version + 1;
      return ModelEntry{false, entry.creation_value, operation.value, version};
    }
    case kLookup:
    case kDelete:
      return entries_.at(operation.path);
    case kRename: {
      const ModelEntry* replaced = FindEntry(operation.destination);
      if (replaced == nullptr || operation.path == operation.destination) return std::nullopt;
      return *replaced;
    }
    default:
      return std::nullopt;
  }
}

void Model::Apply(const OperationRecord& operation) {
  switch (operation.kind) {
    case kCreate:
    case kMkdir:
    case kUpdate:
      return SetEntry(operation.path, GetResult(operation));
    case kDelete:
    case kRmdir:
    case kRemoveTree:
      return ReplaceSubtree(operation.path, std::nullopt);
    case kRename:
      return MoveSubtree(operation.path, operation.destination);
    case kTrashTree:
      return MoveSubtree(operation.path,
                         GetTrashKey(operation.path, entries_.at(operation.path).creation_value));
    case kRestoreTree:
      return MoveSubtree(GetTrashKey(operation.path, operation.value), operation.destination);
    case kPurgeTree:
      return ReplaceSubtree(GetTrashKey(operation.path, operation.value), std::nullopt);
    default:
      return;
  }
}

void Model::MoveSubtree(const std::string& source, const std::string& destination) {
  for (const auto& [path, entry] : ExtractSubtree(source)) {
    SetEntry(destination + path.substr(source.size()), entry);
  }
}

void Model::ReplaceSubtree(const std::string& path, const std::optional<ModelEntry>& entry) {
  ExtractSubtree(path);
  if (entry) SetEntry(path, entry);
}

Model::Subtree Model::ExtractSubtree(const std::string& path) {
  // '0' is the byte after '/'.
  Subtree subtree(entries_.lower_bound(path + '/'), entries_.lower_bound(path + '0'));
  if (const ModelEntry* entry = FindEntry(path)) subtree.emplace_back(path, *entry);
  for (const auto& [entry_path, entry] : subtree) SetEntry(entry_path, std::nullopt);
  return subtree;
}

void Model::SetEntry(const std::string& path, const std::optional<ModelEntry>& entry) {
  undo_log_.emplace_back(path, ExchangeEntry(path, entry));
}

std::optional<ModelEntry> Model::ExchangeEntry(const std::string& path,
                                               const std::optional<ModelEntry>& entry) {
  std::optional<ModelEntry> previous;
  if (const auto node = entries_.extract(path)) {
    previous = node.mapped();
    hash_ ^= HashEntry(path, node.mapped());
  }
  if (entry) {
    entries_.emplace(path, *entry);
    hash_ ^= HashEntry(path, *entry);
  }
  return previous;
}

void Model::Undo(size_t mark) {
  for (; undo_log_.size() > mark; undo_log_.pop_back()) {
    ExchangeEntry(undo_log_.back().first, undo_log_.back().second);
  }
}

}  // namespace ridgeway::verify
