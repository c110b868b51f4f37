#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "client/calls/dispatcher.h"
#include "client/cluster_properties.h"
#include "client/lookup_cache.h"

namespace ridgeway {

class ChangeReader;

// The state that the operations of one AsyncClient share, and the steps that they have in common.
class ClientCore {
 public:
  ClientCore(std::shared_ptr<CallScheduler> scheduler, std::unique_ptr<ClientTransport> transport,
             const Seeds& seeds, const ClientConfig& config);

  EventLoop& loop() { return scheduler_->loop(); }
  Dispatcher& dispatcher() { return dispatcher_; }
  LookupCache& lookup_cache() {
    lookup_cache_.SetClusterNumber(dispatcher_.cluster_change_count());
    return lookup_cache_;
  }
  ClusterPropertyCache& cluster_properties() { return cluster_properties_; }
  ClientStatistics& statistics() { return statistics_; }

  // Unless it is empty, later writes that add locations carry it. See kGarbageFenceExtension.
  const std::string& garbage_fence() const { return garbage_fence_; }
  void set_garbage_fence(std::string fence) { garbage_fence_ = std::move(fence); }

  // The staging directories of the running clones. Only below them may a path exceed the limit.
  std::vector<std::string>& clone_staging_paths() { return clone_staging_paths_; }

  std::vector<std::shared_ptr<ChangeReader>>& change_readers() { return change_readers_; }

  // The number of write batches, or of lookup batches, that have not ended.
  size_t& GetBatchCount(bool is_write) {
    return is_write ? write_batch_count_ : lookup_batch_count_;
  }

  // Starts to load the members that every call uses. A training process evicts the client from the
  // CPU's caches between two requests.
  void PrefetchState() const {
    PrefetchBytes(&max_path_bytes_, sizeof(max_path_bytes_) + sizeof(statistics_));
    dispatcher_.PrefetchState();
  }

  size_t max_path_bytes() const { return max_path_bytes_; }  // Of a canonical path.

  // Returns a call with its operation, its canonical path and `requires_directory` set. Pass it to
  // StartCall.
  Result<Call*> CreateCall(Operation operation, std::string_view path);

  // For a path that is canonical already, and that may exceed kMaxPathBytes.
  Result<Call*> CreateUncheckedCall(Operation operation, std::string_view path);

  // Runs `done` with `result` in the next iteration, unless the client is destroyed first.
  template <typename Callback, typename Value>
  void DeliverLater(Callback done, Value result) {
    RunLater([done = std::move(done), result = std::move(result)]() mutable {
      done(std::move(result));
    });
  }
  void RunLater(Task task) {
    loop().Yield(guard_.Wrap([task = std::move(task), flag = OperationScope::GetFlag()]() mutable {
      const OperationScope scope(std::move(flag));
      task();
    }));
  }

  // Keeps `state` until ReleaseState or the client's destruction, so that the callbacks of a batch
  // can refer to it by a plain pointer, which needs no allocation.
  void RetainState(std::shared_ptr<void> state) { states_.emplace(state.get(), std::move(state)); }
  void ReleaseState(void* state) { states_.erase(state); }

 private:
  const std::shared_ptr<CallScheduler> scheduler_;
  std::map<void*, std::shared_ptr<void>> states_;
  size_t write_batch_count_ = 0;
  size_t lookup_batch_count_ = 0;
  LookupCache lookup_cache_;
  const size_t max_path_bytes_;
  ClientStatistics statistics_;
  Dispatcher dispatcher_;
  std::string garbage_fence_;
  std::vector<std::string> clone_staging_paths_;
  ClusterPropertyCache cluster_properties_{dispatcher_};
  std::vector<std::shared_ptr<ChangeReader>> change_readers_;
  CallbackGuard guard_;
};

// Returns `cause` with the name of the operation before its message.
Status AddOperationName(Operation operation, const Status& cause);

// Returns the error of `reply`, with a message that names the operation and the paths of `call`.
Status MakeCallError(const Call& call, const Reply& reply);
Status MakeMalformedReplyError(const Call& call);

}  // namespace ridgeway
