#pragma once

#include <functional>
#include <string>
#include <vector>

#include "simulation/scenarios/scenario.h"

namespace ridgeway::simulation {

// Production clients on one machine, which start requests at Poisson arrivals whatever their
// latency.
class OpenLoopLoad {
 public:
  using Completion = std::function<void(bool is_ok)>;
  using RequestStarter = std::function<void(AsyncClient&, Completion)>;

  struct Summary {
    size_t count = 0;
    size_t failed_count = 0;
    double p50_ms = 0;
    double p99_ms = 0;
    double p999_ms = 0;
    double max_ms = 0;
  };

  // Runs the simulator until every client has its routes.
  OpenLoopLoad(Scenario& scenario, size_t client_count, bool uses_tcp = false,
               const std::string& credential_name = "admin");
  ~OpenLoopLoad() { machine_.Kill(); }

  const Address& address() const { return machine_.GetAddress(); }

  // Runs the simulator for `duration`, at `rate` requests a second. Returns the start time.
  TimePoint OfferRequests(const RequestStarter& start_request, double rate, Duration duration);

  // Waits for all requests, and covers those that started in [begin, end).
  Summary Summarize(TimePoint begin, TimePoint end = TimePoint::max());

  // Successful completions a second in [begin, end).
  double GetGoodput(TimePoint begin, TimePoint end) const;

  uint64_t CountAttempts() const;

 private:
  struct Sample {
    TimePoint started_at;
    TimePoint ended_at;
    bool is_ok = false;
  };

  void StartRequest(const RequestStarter& start_request, AsyncClient& client);

  Simulator& simulator_;
  Machine& machine_;
  std::vector<AsyncClient*> clients_;
  std::vector<Sample> samples_;
  size_t pending_count_ = 0;
};

}  // namespace ridgeway::simulation
