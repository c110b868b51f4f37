#include <sys/eventfd.h>

#include <atomic>
#include <future>
#include <map>
#include <mutex>

#include "client/client_core.h"
#include "client/context_impl.h"
#include "native/backend.h"
#include "native/config.h"
#include "native/conversion.h"
#include "native/interruption.h"

namespace ridgeway::python {
namespace {

// Runs the client on a thread that never takes the GIL. Outcomes wait in a queue, and an eventfd
// tells the asyncio loop about them.
class AsyncBackend : public Backend {
 public:
  explicit AsyncBackend(Config& config)
      : context_(GetValueOrRaise(ClientContext::Create())),
        client_(GetValueOrRaise(OpenWithoutGil([&] {
          return context_->impl().OpenClient(config.settings, config.credential_file, CheckSignals);
        }))),
        descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
    if (descriptor_ < 0) {
      PyErr_SetFromErrno(PyExc_OSError);
      throw py::error_already_set();
    }
    SetTransport(client_->core().dispatcher().transport());
    context_->Start();
  }

  // The last task runs after those that destroy scans.
  ~AsyncBackend() override {
    std::promise<void> is_closed;
    Post([this, &is_closed] {
      client_.reset();
      is_closed.set_value();
    });
    is_closed.get_future().wait();
    context_->Stop();
    close(descriptor_);
  }

  int descriptor() const { return descriptor_; }

  py::object Execute(Starter start) override {
    const uint64_t token = ++last_token_;
    const auto is_cancelled = cancellations_[token] = std::make_shared<std::atomic<bool>>();
    Post([this, token, is_cancelled, start = std::move(start)]() mutable {
      const OperationScope scope(is_cancelled);
      start(*client_, [this, token](Outcome outcome) { PushOutcome(token, std::move(outcome)); });
    });
    return py::int_(token);
  }

  void Post(Task task) override { context_->impl().Post(std::move(task)); }

  // The operation sends nothing further. Does nothing for a finished operation.
  void Cancel(uint64_t token) {
    const auto flag = cancellations_.extract(token);
    if (!flag || IsInherited()) return;
    *flag.mapped() = true;
    if (has_abandoned_calls_.exchange(true)) return;
    Post([this] {
      has_abandoned_calls_ = false;
      client_->core().dispatcher().FailAbandonedCalls();
    });
  }

  // Calls `append` with each (token, result, exception). A returned list could be lost to a
  // KeyboardInterrupt.
  void TakeOutcomes(const py::object& append) {
    std::vector<std::pair<uint64_t, Outcome>> outcomes;
    {
      const std::lock_guard lock(mutex_);
      eventfd_t event_count = 0;
      eventfd_read(descriptor_, &event_count);
      outcomes.swap(outcomes_);
    }
    for (auto& [token, outcome] : outcomes) {
      cancellations_.erase(token);
      try {
        append(py::make_tuple(token, outcome(), py::none()));
      } catch (const py::error_already_set& error) {
        append(py::make_tuple(token, py::none(), error.value()));
      }
    }
  }

 private:
  void PushOutcome(uint64_t token, Outcome outcome) {
    const std::lock_guard lock(mutex_);
    if (outcomes_.empty()) eventfd_write(descriptor_, 1);
    outcomes_.emplace_back(token, std::move(outcome));
  }

  std::unique_ptr<ClientContext> context_;
  std::unique_ptr<AsyncClient> client_;
  int descriptor_;
  std::atomic<bool> has_abandoned_calls_ = false;

  // Guarded by the GIL.
  uint64_t last_token_ = 0;
  std::map<uint64_t, std::shared_ptr<std::atomic<bool>>> cancellations_;

  std::mutex mutex_;
  std::vector<std::pair<uint64_t, Outcome>> outcomes_;
};

}  // namespace

void BindAsyncBackend(py::module_& module) {
  py::class_<AsyncBackend, Backend, std::shared_ptr<AsyncBackend>>(module, "AsyncBackend")
      .def(py::init(
          [](Config& config) { return ShareBackend(std::make_unique<AsyncBackend>(config)); }))
      .def("fileno", &AsyncBackend::descriptor)
      .def("cancel", &AsyncBackend::Cancel)
      .def("take_outcomes", &AsyncBackend::TakeOutcomes);
}

}  // namespace ridgeway::python
