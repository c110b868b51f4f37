#pragma once

#include <absl/functional/any_invocable.h>
#include <pybind11/pybind11.h>

#include <functional>
#include <memory>
#include <utility>

#include "base/fork_count.h"
#include "ridgeway/async_client.h"
#include "runtime/client_transport.h"
#include "runtime/event_loop.h"

namespace ridgeway::python {

// A result that is not yet a Python object. Calling it needs the GIL, and returns the object or
// raises the error.
using Outcome = absl::AnyInvocable<pybind11::object()>;

using Completion = std::function<void(Outcome)>;

// Runs without the GIL, so it holds no Python object.
using Starter = absl::AnyInvocable<void(AsyncClient&, const Completion&)>;

// The way in which the operations of one C++ client are run: blocking, or for asyncio.
class Backend {
 public:
  virtual ~Backend() = default;

  // Returns the operation's result, or a token for it. Needs the GIL.
  virtual pybind11::object Execute(Starter start) = 0;

  // Runs `task` with exclusive access to the client, before the client is destroyed.
  virtual void Post(Task task) = 0;

  // True in a forked child, where the backend may be neither used nor destroyed.
  bool IsInherited() const { return GetForkCount() != fork_count_; }

  // Returns the id and the incarnation of ClientTransport::GetConfirmedLabel, in a forked child
  // too.
  std::pair<uint64_t, uint64_t> GetCluster() const {
    const ClusterLabel label = transport_->GetConfirmedLabel();
    return {label.cluster_id, label.incarnation};
  }

  // Requires that no operation has started.
  void InheritCluster(std::pair<uint64_t, uint64_t> cluster, bool is_final) {
    transport_->InheritCluster({cluster.first, cluster.second}, is_final);
  }

 protected:
  void SetTransport(ClientTransport& transport) { transport_ = &transport; }

 private:
  ClientTransport* transport_ = nullptr;
  uint64_t fork_count_ = GetForkCount();
};

// Takes ownership of `backend`, and leaks it in a forked child: its threads do not exist there, and
// its locks may be held.
template <typename Derived>
std::shared_ptr<Derived> ShareBackend(std::unique_ptr<Derived> backend) {
  return {backend.release(), [](Derived* owned) {
            if (!owned->IsInherited()) delete owned;
          }};
}

// Each defines a subclass of the Python class Backend.
void BindBlockingBackend(pybind11::module_& module);
void BindAsyncBackend(pybind11::module_& module);

}  // namespace ridgeway::python
