#include "client/blocking_driver.h"
#include "client/client_core.h"
#include "native/backend.h"
#include "native/config.h"
#include "native/conversion.h"
#include "native/interruption.h"

namespace ridgeway::python {
namespace {

class BlockingBackend : public Backend {
 public:
  explicit BlockingBackend(Config& config)
      : driver_(GetValueOrRaise(OpenWithoutGil([&] {
          return BlockingDriver::Open(config.settings, config.credential_file, CheckSignals);
        }))) {
    driver_->RunExclusively(
        [this](AsyncClient& client) { SetTransport(client.core().dispatcher().transport()); });
  }

  py::object Execute(Starter start) override {
    std::optional<Outcome> outcome;
    {
      const GilRelease release;
      outcome = driver_->TryAwait<Outcome>(
          [&](AsyncClient& client, const auto& done) { start(client, done); });
    }
    if (!outcome) RaiseInterruption();
    return (*outcome)();
  }

  void Post(Task task) override {
    driver_->RunExclusively([&](AsyncClient&) { task(); });
  }

 private:
  std::shared_ptr<BlockingDriver> driver_;
};

}  // namespace

void BindBlockingBackend(py::module_& module) {
  py::class_<BlockingBackend, Backend, std::shared_ptr<BlockingBackend>>(module, "BlockingBackend")
      .def(py::init(
          [](Config& config) { return ShareBackend(std::make_unique<BlockingBackend>(config)); }));
}

}  // namespace ridgeway::python
