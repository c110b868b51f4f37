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
      for (const auto& [path, entry] : ExtractSubtree(operation.path)) {
        SetEntry(operation.destination + path.substr(operation.path.size()), entry);
      }
      return;
    default:
      return;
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
