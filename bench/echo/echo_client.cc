#include "bench/echo/echo_client.h"

#include <poll.h>

#include <algorithm>
#include <future>
#include <random>

#include "base/errors.h"
#include "bench/echo/echo_server.h"
#include "runtime/linux/loop/thread_scheduling.h"
#include "runtime/linux/net/socket.h"

namespace ridgeway::bench {
namespace {

// Each has its own port, which spreads the load over a server's threads and receive queues.
constexpr size_t kSocketsPerThread = 16;
constexpr int kMaxSendsPerPoll = 64;
constexpr Duration kReplyTimeout = 1s;  // After the end of the plan.

struct EchoRequest {
  uint64_t nonce = 0;
  Duration scheduled_time{};
  Duration send_time{};
  std::array<char, kEchoDatagramBytes - 3 * sizeof(uint64_t)> padding{};
};

// The part of one thread.
class EchoClient {
 public:
  EchoClient(const EchoLoad& load, const Plan& plan, TimePoint start_time)
      : load_(load),
        plan_(plan),
        start_time_(start_time),
        family_(std::ranges::all_of(load.servers, &Address::IsIpv4) ? AF_INET : AF_INET6) {
    measurements_.windows.resize((plan.duration() - 1ns) / kWindowLength + 1);
    measurements_.phases.resize(plan.phases.size());
  }

  Result<Measurements> Run() {
    PreferLowLatency();
    for (pollfd& entry : poll_entries_) {
      RIDGEWAY_ASSIGN_OR_RETURN(descriptor, OpenSocket(family_, SOCK_DGRAM));
      SetSocketBufferSizes(descriptor, kEchoSocketBufferBytes);
      entry = {descriptor.get(), POLLIN, 0};
      sockets_.push_back(std::move(descriptor));
    }
    Schedule schedule(random_());
    schedule.AddPoisson({0s, plan_.duration()},
                        load_.rate / static_cast<double>(load_.thread_count),
                        [this](Duration time) { SendRequest(time); });
    const Duration deadline = plan_.duration() + kReplyTimeout;
    while (Now() < deadline && (!schedule.IsEmpty() || pending_count_ > 0)) {
      ReceiveReplies(schedule.IsEmpty() ? deadline : schedule.GetNextTime());
      for (int count = 0;
           count < kMaxSendsPerPoll && !schedule.IsEmpty() && schedule.GetNextTime() <= Now();
           ++count) {
        schedule.RunNext();
      }
    }
    // The arrivals that a saturated thread has not sent.
    is_expired_ = true;
    while (!schedule.IsEmpty()) schedule.RunNext();
    return measurements_;
  }

 private:
  Duration Now() const { return std::chrono::steady_clock::now() - start_time_; }

  std::array<Interval*, 2> GetWindowAndPhase(Duration scheduled_time) {
    const Duration time = std::clamp(scheduled_time, 0ns, plan_.duration() - 1ns);
    return {&measurements_.windows[time / kWindowLength],
            &measurements_.phases[plan_.FindPhaseIndex(time)]};
  }

  void SendRequest(Duration scheduled_time) {
    // A request counts as failed until its reply.
    for (Interval* interval : GetWindowAndPhase(scheduled_time)) ++interval->echo.failed_count;
    if (is_expired_) return;
    ++pending_count_;
    const EchoRequest request{nonce_, scheduled_time, Now()};
    const SocketAddress server = SocketAddress::FromAddress(
        load_.servers[random_.GenerateBelow(load_.servers.size())], family_);
    sendto(sockets_[random_.GenerateBelow(sockets_.size())].get(), &request, sizeof(request), 0,
           &server.generic, server.GetSize());
  }

  void ReceiveReplies(Duration deadline) {
    const Duration wait = std::max(deadline - Now(), 0ns);
    const timespec timeout{.tv_sec = wait / 1s, .tv_nsec = (wait % 1s).count()};
    if (ppoll(poll_entries_.data(), poll_entries_.size(), &timeout, nullptr) <= 0) return;
    EchoRequest reply;
    for (const pollfd& entry : poll_entries_) {
      while (entry.revents != 0 && recv(entry.fd, &reply, sizeof(reply), 0) == sizeof(reply)) {
        if (reply.nonce == nonce_) RecordReply(reply);
      }
    }
  }

  // The network may duplicate a reply, so the counts must not underflow.
  void RecordReply(const EchoRequest& reply) {
    if (pending_count_ > 0) --pending_count_;
    const Duration round_trip = Now() - reply.send_time;
    for (Interval* interval : GetWindowAndPhase(reply.scheduled_time)) {
      interval->echo.latency.Record(round_trip);
      if (interval->echo.failed_count > 0) --interval->echo.failed_count;
    }
  }

  const EchoLoad& load_;
  const Plan& plan_;
  const TimePoint start_time_;
  const int family_;
  Random random_{std::random_device()()};
  const uint64_t nonce_ = random_();
  std::vector<Descriptor> sockets_;
  std::array<pollfd, kSocketsPerThread> poll_entries_{};
  uint64_t pending_count_ = 0;
  bool is_expired_ = false;
  Measurements measurements_;
};

}  // namespace

Status MeasureEcho(const EchoLoad& load, TimePoint start_time, RunResult& result) {
  std::vector<std::future<Result<Measurements>>> threads(load.thread_count);
  for (auto& thread : threads) {
    thread = std::async(std::launch::async,
                        [&] { return EchoClient(load, result.plan, start_time).Run(); });
  }
  for (auto& thread : threads) {
    RIDGEWAY_ASSIGN_OR_RETURN(measurements, thread.get());
    result.measurements.Merge(measurements);
  }
  return Status();
}

}  // namespace ridgeway::bench
