#include "mount/path_calls.h"

#include <absl/container/inlined_vector.h>

#include "base/attribute_block.h"
#include "base/path.h"
#include "client/client_core.h"

namespace ridgeway::mount {
namespace {

bool IsBelowMovingDirectory(const Node* node) {
  while (node != nullptr && !node->is_moving) node = node->parent.get();
  return node != nullptr;
}

}  // namespace

// Keeps the directories of a path from moving.
class PathCalls::Pin {
 public:
  Pin(PathCalls& calls, const NodePointer& node)
      : calls_(calls), directory_(node->entry.is_directory() ? node : node->parent) {
    for (Node* step = directory_.get(); step != nullptr; step = step->parent.get()) {
      ++step->pin_count;
    }
  }
  Pin(const Pin&) = delete;
  Pin& operator=(const Pin&) = delete;

  ~Pin() {
    for (Node* step = directory_.get(); step != nullptr; step = step->parent.get()) {
      if (--step->pin_count == 0 && step->is_moving) calls_.WakeWaiters();
    }
  }

 private:
  PathCalls& calls_;
  const NodePointer directory_;
};

auto PathCalls::WaitForChange() {
  return AwaitCallback<bool>([this](auto done) { waiters_.emplace_back(done); });
}

void PathCalls::WakeWaiters() {
  for (auto& waiter : std::exchange(waiters_, {})) {
    loop_.Defer([waiter = std::move(waiter)] { waiter(true); });
  }
}

std::string PathCalls::GetPath(const Target& target) const {
  absl::InlinedVector<std::string_view, 16> names;
  if (!target.name.empty()) names.push_back(target.name);
  for (const Node* node = target.node.get(); node->parent; node = node->parent.get()) {
    names.push_back(node->name);
  }
  std::string path = IsRootPath(root_path_) && !names.empty() ? "" : root_path_;
  for (auto name = names.rbegin(); name != names.rend(); ++name) path.append("/").append(*name);
  return path;
}

uint64_t PathCalls::GetClusterId() const {
  return client_.core().dispatcher().transport().GetConfirmedLabel().cluster_id;
}

template <typename T, typename Start>
Async<T> PathCalls::Call(Target target, Start start) {
  while (IsBelowMovingDirectory(target.node.get())) co_await WaitForChange();
  const Pin pin(*this, target.node);
  co_return co_await AwaitCallback<T>([&](auto done) { start(GetPath(target), done); });
}

// The code version_mismatch would look like a conflict with another writer.
Async<Status> PathCalls::RequireAttributes() {
  const Status status = co_await AwaitCallback<Status>([&](auto done) {
    client_.core().cluster_properties().RequireFeatureVersion(
        kAttributeFeatureVersion, "a write through a mount",
        [this, done](const Status& result) { loop_.Defer([done, result] { done(result); }); });
  });
  if (status.code() != ErrorCode::kVersionMismatch) co_return status;
  co_return Status(ErrorCode::kReadOnly, status.message());
}

Async<Result<Entry>> PathCalls::Lookup(Target target) {
  return Call<Result<Entry>>(std::move(target), [this](const std::string& path, auto done) {
    client_.Lookup(path, {}, done);
  });
}

Async<Result<Entry>> PathCalls::Create(Target target, CreateOptions options) {
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await RequireAttributes());
  co_return co_await Call<Result<Entry>>(
      target, [&](const std::string& path, auto done) { client_.Create(path, options, done); });
}

Async<Result<Entry>> PathCalls::Mkdir(Target target, MkdirOptions options) {
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await RequireAttributes());
  co_return co_await Call<Result<Entry>>(
      target, [&](const std::string& path, auto done) { client_.Mkdir(path, options, done); });
}

Async<Result<Entry>> PathCalls::Update(Target target, UpdateOptions options) {
  RIDGEWAY_CO_RETURN_IF_ERROR(co_await RequireAttributes());
  co_return co_await Call<Result<Entry>>(
      target, [&](const std::string& path, auto done) { client_.Update(path, options, done); });
}

Async<Result<Entry>> PathCalls::Delete(Target target, DeleteOptions options) {
  co_return co_await Call<Result<Entry>>(
      target, [&](const std::string& path, auto done) { client_.Delete(path, options, done); });
}

Async<Status> PathCalls::Rmdir(Target target) {
  return Call<Status>(std::move(target),
                      [this](const std::string& path, auto done) { client_.Rmdir(path, done); });
}

Async<Result<DirectoryPage>> PathCalls::ListPage(Target target, ListPageOptions options) {
  return Call<Result<DirectoryPage>>(
      std::move(target), [this, options = std::move(options)](const std::string& path, auto done) {
        client_.ListPage(path, options, done);
      });
}

Async<Result<std::optional<Entry>>> PathCalls::Rename(Target source, Target destination,
                                                      NodePointer moved, RenameOptions options) {
  // To hold one pin while waiting for the other could deadlock with the rename of an ancestor.
  while (IsBelowMovingDirectory(source.node.get()) ||
         IsBelowMovingDirectory(destination.node.get())) {
    co_await WaitForChange();
  }
  const Pin source_pin(*this, source.node);
  const Pin destination_pin(*this, destination.node);
  const bool moves_directory = moved && moved->entry.is_directory();
  if (moves_directory) {
    moved->is_moving = true;
    while (moved->pin_count > 0) co_await WaitForChange();
  }
  Result<std::optional<Entry>> replaced = co_await AwaitCallback<Result<std::optional<Entry>>>(
      [&](auto done) { client_.Rename(GetPath(source), GetPath(destination), options, done); });
  if (moves_directory) {
    moved->is_moving = false;
    WakeWaiters();
  }
  co_return replaced;
}

}  // namespace ridgeway::mount
