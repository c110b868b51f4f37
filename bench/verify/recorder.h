#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "bench/verify/history.h"
#include "ridgeway/async_client.h"

namespace ridgeway::verify {

// Returns the monotonic time since any fixed origin.
using Clock = std::function<Duration()>;

// Sends operations through AsyncClients and records them. Destroy it before the clients, and do not
// run their event loop in between unless every operation has returned.
class Recorder {
 public:
  // The record is valid until the callback returns or starts another operation.
  using Callback = std::function<void(const OperationRecord&)>;

  Recorder(std::vector<AsyncClient*> clients, Clock clock)
      : clients_(std::move(clients)), clock_(std::move(clock)) {}

  // Runs `operation` on the client with the index `operation.client`. Assigns its unique value.
  void StartOperation(OperationRecord operation, Callback done);

  const std::vector<AsyncClient*>& clients() const { return clients_; }
  History& history() { return history_; }
  const History& history() const { return history_; }

 private:
  struct PendingOperation {
    Callback done;
    std::unique_ptr<AsyncScan> scan;
  };

  // Strictly increasing, so that events within one tick of the clock keep their order.
  Duration TakeTimestamp();
  void SendOperation(size_t index);
  void ReadNextPage(size_t index);
  void FindTrashedTree(size_t index);
  void RestoreOrPurgeTree(size_t index, const TrashedTree& tree);
  void FinishOperation(size_t index, ErrorCode error, std::optional<Entry> entry = std::nullopt);

  std::vector<AsyncClient*> clients_;
  Clock clock_;
  Duration last_timestamp_ = Duration::min();
  History history_;
  std::map<size_t, PendingOperation> pending_operations_;  // By index in the history.
};

}  // namespace ridgeway::verify
