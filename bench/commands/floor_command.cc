#include "bench/commands/commands.h"
#include "bench/generator/plan.h"
#include "bench/run/floor.h"

namespace ridgeway::bench {
namespace {

struct FloorArguments {
  uint64_t socket_count = 1000;
  double duration_s = 4;
};

Status RunFloor(Session& session, const FloorArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(
      floor, MeasureUdpFloor(arguments.socket_count, FromSeconds(arguments.duration_s)));
  const auto format_floor = [&](std::string_view format) {
    return fmt::format(fmt::runtime(format), floor.server_cpu_us, floor.client_cpu_us,
                       floor.requests_per_second,
                       ToSeconds(floor.round_trip.GetPercentile(0.5)) * 1e6,
                       ToSeconds(floor.round_trip.GetPercentile(0.99)) * 1e6);
  };
  return session.PrintResult(
      format_floor(R"({{"server_cpu_us":{:.2f},"client_cpu_us":{:.2f},"requests_per_s":{:.0f},)"
                   R"("round_trip_p50_us":{:.1f},"round_trip_p99_us":{:.1f}}})"),
      format_floor("CPU for one request and reply: server {:.2f} us, client {:.2f} us, at {:.0f} "
                   "requests/s\nBare round trip: p50 {:.1f} us, p99 {:.1f} us\n"));
}

}  // namespace

void AddFloorCommand(Command& root) {
  const auto arguments = std::make_shared<FloorArguments>();
  Command command =
      root.AddCommand("floor", "Measure the kernel's cost for a UDP request and reply on loopback",
                      arguments, RunFloor);
  command.AddInteger<uint64_t>("--clients", arguments->socket_count,
                               "Client sockets (default 1000)", Presence::kOptional, {1, 60'000});
  command.AddNumber("--duration", arguments->duration_s, "Seconds (default 4)", 0.1, kMaxDurationS);
}

}  // namespace ridgeway::bench
