#include "bench/run/floor.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <future>
#include <vector>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "base/host_resources.h"
#include "bench/echo/echo_server.h"
#include "bench/measure/cpu_time.h"
#include "bench/model/random.h"

namespace ridgeway::bench {
namespace {

constexpr int kClientWindow = 32;  // All windows together fit the default receive buffer.
constexpr int kReceiveTimeoutMs = 100;

using Datagram = std::array<char, kEchoDatagramBytes>;

TimePoint Now() { return std::chrono::steady_clock::now(); }

// Owns descriptors, and the address of the echo server.
class Sockets {
 public:
  Result<int> OpenServer() {
    RIDGEWAY_ASSIGN_OR_RETURN(descriptor, OpenSocket());
    socklen_t length = sizeof(address_);
    if (bind(descriptor, GetAddress(), length) != 0 ||
        getsockname(descriptor, GetAddress(), &length) != 0) {
      return MakeSystemError("bind a socket");
    }
    return descriptor;
  }

  Result<int> OpenClient() {
    RIDGEWAY_ASSIGN_OR_RETURN(descriptor, OpenSocket());
    if (connect(descriptor, GetAddress(), sizeof(address_)) != 0)
      return MakeSystemError("connect a socket");
    return descriptor;
  }

  Result<int> OpenPoller() { return Adopt(epoll_create1(0), "create an epoll instance"); }

 private:
  Result<int> OpenSocket() {
    RIDGEWAY_ASSIGN_OR_RETURN(descriptor, Adopt(socket(AF_INET, SOCK_DGRAM, 0), "create a socket"));
    const timeval timeout{.tv_usec = kReceiveTimeoutMs * 1000};
    setsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    return descriptor;
  }

  Result<int> Adopt(int descriptor, std::string_view action) {
    if (descriptor < 0) return MakeSystemError(action);
    return descriptors_.emplace_back(descriptor).get();
  }

  sockaddr* GetAddress() { return reinterpret_cast<sockaddr*>(&address_); }

  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  std::vector<Descriptor> descriptors_;
};

struct Cost {
  uint64_t request_count = 0;
  double cpu_seconds = 0;
};

Cost MeasureEchoServer(int descriptor, TimePoint end_time) {
  Cost cost{0, -GetThreadCpuSeconds()};
  cost.request_count = EchoDatagrams(descriptor, end_time);
  cost.cpu_seconds += GetThreadCpuSeconds();
  return cost;
}

Histogram MeasureRoundTrips(int descriptor, TimePoint end_time) {
  Histogram round_trips;
  Datagram datagram{};
  for (TimePoint send_time = Now(); send_time < end_time; send_time = Now()) {
    send(descriptor, datagram.data(), datagram.size(), 0);
    if (recv(descriptor, datagram.data(), datagram.size(), 0) > 0) {
      round_trips.Record(Now() - send_time);
    }
  }
  return round_trips;
}

// Keeps kClientWindow requests in flight, each from a random socket.
Cost RunLoadClient(int poller, const std::vector<int>& descriptors, TimePoint end_time) {
  Random random(poller);
  Datagram datagram{};
  std::array<epoll_event, kClientWindow> events;
  Cost cost{0, -GetThreadCpuSeconds()};
  for (int pending_count = 0; Now() < end_time;) {
    for (; pending_count < kClientWindow; ++pending_count) {
      send(descriptors[random.GenerateBelow(descriptors.size())], datagram.data(), datagram.size(),
           0);
    }
    const int ready_count = epoll_wait(poller, events.data(), kClientWindow, kReceiveTimeoutMs);
    for (int index = 0; index < ready_count; ++index) {
      recv(events[index].data.fd, datagram.data(), datagram.size(), MSG_DONTWAIT);
      ++cost.request_count;
    }
    pending_count = ready_count > 0 ? pending_count - ready_count : 0;  // A timeout means loss.
  }
  cost.cpu_seconds += GetThreadCpuSeconds();
  return cost;
}

struct LoadClient {
  int poller = -1;
  std::vector<int> descriptors;
};

Result<LoadClient> OpenLoadClient(Sockets& sockets, uint64_t socket_count) {
  RIDGEWAY_ASSIGN_OR_RETURN(poller, sockets.OpenPoller());
  LoadClient client{poller, {}};
  while (client.descriptors.size() < socket_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(descriptor, sockets.OpenClient());
    epoll_event event{EPOLLIN, {.fd = descriptor}};
    if (epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event) != 0) {
      return MakeSystemError("watch a socket");
    }
    client.descriptors.push_back(descriptor);
  }
  return client;
}

double GetMicrosecondsPerRequest(Cost cost) {
  return cost.cpu_seconds * 1e6 / static_cast<double>(std::max<uint64_t>(cost.request_count, 1));
}

}  // namespace

Result<UdpFloor> MeasureUdpFloor(uint64_t socket_count, Duration duration) {
  RaiseFileLimit();
  Sockets sockets;
  RIDGEWAY_ASSIGN_OR_RETURN(server, sockets.OpenServer());
  RIDGEWAY_ASSIGN_OR_RETURN(single_client, sockets.OpenClient());
  // A client costs more than the server, so it takes several to saturate it.
  const uint64_t client_count = std::clamp<uint64_t>(CountCores() - 1, 1, 3);
  std::vector<LoadClient> clients;
  while (clients.size() < client_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(client,
                              OpenLoadClient(sockets, (socket_count - 1) / client_count + 1));
    clients.push_back(std::move(client));
  }

  UdpFloor floor;
  TimePoint end_time = Now() + duration / 2;
  std::future<Cost> echo = std::async(std::launch::async, MeasureEchoServer, server, end_time);
  floor.round_trip = MeasureRoundTrips(single_client, end_time);
  echo.get();

  end_time = Now() + duration / 2;
  std::vector<std::future<Cost>> client_threads;
  client_threads.reserve(clients.size());
  for (const LoadClient& client : clients) {
    client_threads.push_back(std::async(std::launch::async, RunLoadClient, client.poller,
                                        std::cref(client.descriptors), end_time));
  }
  const Cost server_cost = MeasureEchoServer(server, end_time);
  Cost client_cost;
  for (std::future<Cost>& thread : client_threads) {
    const Cost cost = thread.get();
    client_cost.request_count += cost.request_count;
    client_cost.cpu_seconds += cost.cpu_seconds;
  }
  floor.requests_per_second =
      static_cast<double>(server_cost.request_count) / ToSeconds(duration / 2);
  floor.server_cpu_us = GetMicrosecondsPerRequest(server_cost);
  floor.client_cpu_us = GetMicrosecondsPerRequest(client_cost);
  return floor;
}

}  // namespace ridgeway::bench
