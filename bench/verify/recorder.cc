#include "bench/verify/recorder.h"

#include <algorithm>

namespace ridgeway::verify {

using enum OperationKind;

void Recorder::StartOperation(OperationRecord operation, Callback done) {
  const size_t index = history_.operations.size();
  if (operation.kind == kCreate || operation.kind == kMkdir || operation.kind == kUpdate) {
    operation.value = index + 1;
  }
  operation.invoked_at = TakeTimestamp();
  history_.operations.push_back(std::move(operation));
  pending_operations_[index].done = std::move(done);
  SendOperation(index);
}

Duration Recorder::TakeTimestamp() {
  return last_timestamp_ = std::max(clock_(), last_timestamp_ + 1ns);
}

void Recorder::SendOperation(size_t index) {
  const OperationRecord& operation = history_.operations[index];
  AsyncClient& client = *clients_.at(operation.client);
  const std::string& path = operation.path;
  const uint64_t value = operation.value;
  const auto on_status = [this, index](const Status& status) {
    FinishOperation(index, status.code());
  };
  // For Result<Entry> and Result<std::optional<Entry>>.
  const auto on_entry = [this, index](auto result) {
    if (!result.ok()) return FinishOperation(index, result.code());
    FinishOperation(index, ErrorCode::kOk, *std::move(result));
  };
  switch (operation.kind) {
    case kLookup:
      return client.Lookup(path, {}, on_entry);
    case kList:
      pending_operations_[index].scan = client.List(path);
      return ReadNextPage(index);
    case kCreate:
      return client.Create(
          path, {.size = value, .locations = MakeLocations(value), .mtime_ns = value}, on_entry);
    case kMkdir:
      return client.Mkdir(path, {.mtime_ns = value}, on_entry);
    case kUpdate:
      return client.Update(path,
                           {.locations = MakeLocations(value),
                            .mtime_ns = value,
                            .if_version = operation.if_version},
                           on_entry);
    case kDelete:
      return client.Delete(path, on_entry);
    case kRmdir:
      return client.Rmdir(path, on_status);
    case kRemoveTree:
    case kTrashTree:
      return client.RemoveTree(path, {.permanent = operation.kind == kRemoveTree}, on_status);
    case kFindInTrash:
    case kRestoreTree:
    case kPurgeTree:
      return FindTrashedTree(index);
    case kRename:
      return client.Rename(path, operation.destination, {.replace = operation.replace}, on_entry);
  }
}

void Recorder::ReadNextPage(size_t index) {
  pending_operations_[index].scan->ReadPage([this, index](Result<EntryPage> page) {
    if (!page.ok() || page->empty()) return FinishOperation(index, page.code());
    std::ranges::move(*page, std::back_inserter(history_.operations[index].listing));
    ReadNextPage(index);
  });
}

void Recorder::FindTrashedTree(size_t index) {
  AsyncClient& client = *clients_.at(history_.operations[index].client);
  client.ListTrash([this, &client, index](const Result<std::vector<TrashedTree>>& trees) {
    if (!trees.ok()) return FinishOperation(index, trees.code());
    const OperationRecord& operation = history_.operations[index];
    const auto tree = std::ranges::find(*trees, operation.path, &TrashedTree::path);
    if (tree == trees->end()) return FinishOperation(index, ErrorCode::kNotFound);
    if (operation.kind == kFindInTrash) return FinishOperation(index, ErrorCode::kOk);
    client.Lookup(tree->trash_path, {}, [this, index, tree = *tree](const Result<Entry>& root) {
      if (!root.ok()) return FinishOperation(index, root.code());
      history_.operations[index].value = GetCreationValue(*root);
      RestoreOrPurgeTree(index, tree);
    });
  });
}

void Recorder::RestoreOrPurgeTree(size_t index, const TrashedTree& tree) {
  const OperationRecord& operation = history_.operations[index];
  AsyncClient& client = *clients_.at(operation.client);
  const auto done = [this, index](const Status& status) { FinishOperation(index, status.code()); };
  if (operation.kind == kPurgeTree) return client.PurgeTrash(tree.id, done);
  client.RestoreTrash(tree.id, {.destination = operation.destination}, done);
}

void Recorder::FinishOperation(size_t index, ErrorCode error, std::optional<Entry> entry) {
  OperationRecord& operation = history_.operations[index];
  operation.returned_at = TakeTimestamp();
  operation.error = error;
  operation.entry = std::move(entry);
  pending_operations_.extract(index).mapped().done(operation);
}

}  // namespace ridgeway::verify
