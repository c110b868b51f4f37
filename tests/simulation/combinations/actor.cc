#include "simulation/combinations/actor.h"

#include "client/client_factory.h"

namespace ridgeway::simulation {

// A real context owns its loop, so its timers end with it. This one shares the process's loop, and
// therefore guards each task.
class Actor::Context final : public ClientContext::Impl, private EventLoop {
 public:
  explicit Context(Actor& actor) : actor_(actor), loop_(actor.process_.GetLoop()) {}

  EventLoop& loop() override { return *this; }

  void Run() override {
    while (!std::exchange(is_stopping_, false)) actor_.Block(1h);
  }

  void RunOnce(Duration max_wait) override {
    actor_.wakes_after_event_ = true;
    actor_.Block(max_wait);
    actor_.wakes_after_event_ = false;
  }

  void Stop() override {
    is_stopping_ = true;
    actor_.Wake();
  }

  void Post(Task task) override { Yield(std::move(task)); }

  Result<std::unique_ptr<AsyncClient>> OpenClient(const ClientConfig& config,
                                                  const std::shared_ptr<CredentialFile>&,
                                                  const std::function<bool()>&) override {
    std::vector<Address> seeds;
    seeds.reserve(config.seeds.size());
    for (const std::string& seed : config.seeds) seeds.push_back(*Address::Parse(seed));
    return CreateAsyncClient(*this, actor_.process_.CreateClientTransport(actor_.principal_),
                             {seeds}, config);
  }

 private:
  TimePoint Now() const override { return loop_.Now(); }
  int64_t GetWallTimeNs() const override { return loop_.GetWallTimeNs(); }
  uint64_t GenerateRandom() override { return loop_.GenerateRandom(); }
  TimerId StartTimer(Duration delay, Task task) override {
    return loop_.StartTimer(delay, guard_.Wrap(std::move(task)));
  }
  void CancelTimer(TimerId timer) override { loop_.CancelTimer(timer); }
  void Defer(Task task) override { loop_.Defer(guard_.Wrap(std::move(task))); }
  void Yield(Task task) override { loop_.Yield(guard_.Wrap(std::move(task))); }
  JobScheduler& GetScheduler() override { return loop_.GetScheduler(); }
  bool HasSliceTimeLeft() override { return loop_.HasSliceTimeLeft(); }
  void RunInBackground(BackgroundExecutor executor, Task work, Task done) override {
    loop_.RunInBackground(executor, guard_.Wrap(std::move(work)), guard_.Wrap(std::move(done)));
  }
  Duration GetBatchingInterval() const override { return loop_.GetBatchingInterval(); }
  Duration GetBusyTime() const override { return loop_.GetBusyTime(); }

  Actor& actor_;
  EventLoop& loop_;
  bool is_stopping_ = false;
  CallbackGuard guard_;
};

Actor::Actor(Simulator& simulator, ClientConfig config, std::function<void(Actor&)> body)
    : simulator_(simulator),
      process_(simulator.AddMachine().Start()),
      config_(std::move(config)),
      fiber_(std::make_unique<Fiber>([this, body = std::move(body)] { body(*this); })) {
  // The callbacks of its clients run outside the fiber.
  process_.GetLoop().SetEventListener([this] {
    SetEnvironment(this);
    if (wakes_after_event_) Wake();
  });
  ScheduleResumption({});
}

void Actor::AddSeeds(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    if (std::ranges::count(config_.seeds, address.ToString()) == 0)
      config_.seeds.push_back(address.ToString());
  }
}

void Actor::SetCredential(Principal principal, std::string credential_path) {
  principal_ = std::move(principal);
  config_.credential_path = std::move(credential_path);
}

Actor::~Actor() { SetEnvironment(nullptr); }

void Actor::ScheduleResumption(Duration delay) {
  resumption_ = simulator_.Schedule(delay, [this] {
    resumption_ = 0;
    SetEnvironment(this);
    SetContextFactory(this);
    fiber_->Resume();
    SetContextFactory(nullptr);
    if (fiber_->is_finished()) fiber_.reset();
  });
}

void Actor::Block(Duration timeout) {
  ScheduleResumption(timeout);
  fiber_->Suspend();
}

void Actor::Wake() {
  if (resumption_ == 0) return;
  simulator_.Cancel(resumption_);
  ScheduleResumption({});
}

bool Actor::Interrupt() {
  is_interrupted_ = defers_interrupts_;
  return is_interrupted_;
}

void Actor::Sleep(Duration duration) {
  for (const TimePoint end = Now() + duration; Now() < end;) Block(end - Now());
}

bool Actor::WriteStandardOutput(std::string_view text) {
  standard_output_ += text;
  return true;
}

void Actor::RunPipeline(const std::vector<std::function<void()>>& stages) {
  for (const auto& run_stage : stages) run_stage();
}

std::unique_ptr<ClientContext::Impl> Actor::CreateContext() {
  return std::make_unique<Context>(*this);
}

}  // namespace ridgeway::simulation
