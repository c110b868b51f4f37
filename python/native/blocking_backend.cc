#include "client/blocking_driver.h"
#include "client/client_core.h"
#include "native/backend.h"
#include "native/conversion.h"

namespace ridgeway::python {
namespace {

// The state of this thread during a GilRelease. CPython forgets it when the interpreter exits.
thread_local PyThreadState* released_thread_state = nullptr;

class GilRelease {
 public:
  GilRelease() { released_thread_state = PyEval_SaveThread(); }
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() { CallInterpreter(PyEval_RestoreThread, released_thread_state); }
};

// Runs the pending signal handlers. If one raises, its exception stays set in this thread.
bool CheckSignals() {
  CallInterpreter(PyEval_RestoreThread, released_thread_state);
  const bool has_raised = PyErr_CheckSignals() != 0;
  PyEval_SaveThread();
  return has_raised;
}

// The handler's exception may be the error of a call of its own, which says nothing about this one.
[[noreturn]] void RaiseInterruption() {
  py::error_already_set error;
  if (py::hasattr(error.value(), "_is_refusal")) py::delattr(error.value(), "_is_refusal");
  error.restore();
  throw py::error_already_set();
}

class BlockingBackend : public Backend {
 public:
  explicit BlockingBackend(const ClientConfig& config)
      : client_(GetValueOrRaise(Client::Open(config, CheckSignals))) {
    client_->driver().RunExclusively(
        [this](AsyncClient& client) { SetTransport(client.core().dispatcher().transport()); });
  }

  py::object Execute(Starter start) override {
    std::optional<Outcome> outcome;
    {
      const GilRelease release;
      outcome = client_->driver().TryAwait<Outcome>(
          [&](AsyncClient& client, const auto& done) { start(client, done); });
    }
    if (!outcome) RaiseInterruption();
    return (*outcome)();
  }

  void Post(Task task) override {
    client_->driver().RunExclusively([&](AsyncClient&) { task(); });
  }

 private:
  std::unique_ptr<Client> client_;
};

}  // namespace

void BindBlockingBackend(py::module_& module) {
  py::class_<BlockingBackend, Backend, std::shared_ptr<BlockingBackend>>(module, "BlockingBackend")
      .def(py::init([](const ClientConfig& config) {
        return ShareBackend(std::make_unique<BlockingBackend>(config));
      }));
}

}  // namespace ridgeway::python
