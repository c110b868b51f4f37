#include "client/blocking_driver.h"
#include "native/backend.h"
#include "native/conversion.h"

namespace ridgeway::python {
namespace {

// While the interpreter exits, CPython ends a daemon thread that asks for the GIL by unwinding its
// stack, which would abort the process or free Python objects without the GIL. Such a thread
// sleeps instead.
void AcquireGil(PyThreadState* thread_state) {
  try {
    PyEval_RestoreThread(thread_state);
  } catch (...) {
    for (;;) pause();
  }
}

class GilRelease {
 public:
  GilRelease() : thread_state_(PyEval_SaveThread()) {}
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() { AcquireGil(thread_state_); }

 private:
  PyThreadState* thread_state_;
};

// Runs the pending signal handlers. If one raises, its exception stays set in this thread.
bool CheckSignals() {
  AcquireGil(PyGILState_GetThisThreadState());
  const bool has_raised = PyErr_CheckSignals() != 0;
  PyEval_SaveThread();
  return has_raised;
}

class BlockingBackend : public Backend {
 public:
  explicit BlockingBackend(const ClientConfig& config)
      : client_(GetValueOrRaise(Client::Open(config, CheckSignals))) {}

  py::object Execute(Starter start) override {
    std::optional<Outcome> outcome;
    {
      const GilRelease release;
      outcome = client_->driver().TryAwait<Outcome>([&](AsyncClient& client, const auto& done) {
        start(client, {done, [done] { return done.IsAbandoned(); }});
      });
    }
    if (!outcome) throw py::error_already_set();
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
