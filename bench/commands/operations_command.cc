#include <absl/functional/function_ref.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/errors.h"
#include "bench/commands/commands.h"
#include "bench/measure/histogram.h"
#include "ridgeway/client.h"

// Times each call of the blocking C++ client by itself, with one call in flight.
namespace ridgeway::bench {
namespace {

using Clock = std::chrono::steady_clock;

struct OperationsArguments {
  std::string directory;
  uint64_t call_count = 200;
  uint64_t batch_size = 100'000;
  uint64_t name_bytes = 24;
  uint64_t location_count = 3;
};

Status CheckResults(const std::vector<Result<Entry>>& results) {
  const auto failed = std::ranges::find_if_not(results, &Result<Entry>::ok);
  return failed == results.end() ? Status() : failed->status();
}

Status ReadScan(Scan& scan, uint64_t expected_count) {
  uint64_t count = 0;
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan.ReadPage());
    if (page.empty()) break;
    count += page.size();
  }
  if (count == expected_count) return Status();
  return Status(ErrorCode::kCorruption,
                fmt::format("the scan returned {} entries, expected {}", count, expected_count));
}

class OperationTimer {
 public:
  OperationTimer(Client& client, const OperationsArguments& arguments)
      : client_(client), arguments_(arguments) {
    for (uint32_t index = 0; index < arguments.location_count; ++index) {
      options_.locations.push_back({index, uint64_t{index} << 32});
    }
  }

  Result<nlohmann::ordered_json> Run() {
    RIDGEWAY_RETURN_IF_ERROR(client_.Mkdir(arguments_.directory, {.parents = true}).status());
    RIDGEWAY_RETURN_IF_ERROR(TimePointOperations());
    RIDGEWAY_RETURN_IF_ERROR(TimeBulkOperations());
    RIDGEWAY_RETURN_IF_ERROR(client_.Rmdir(arguments_.directory));
    return report_;
  }

 private:
  std::string FormatPath(char prefix, uint64_t index) const {
    return fmt::format("{}/{}{:0{}}", arguments_.directory, prefix, index,
                       arguments_.name_bytes - 1);
  }

  Status TimeCalls(const char* name, absl::FunctionRef<Status(uint64_t)> call) {
    Histogram latencies;
    for (uint64_t index = 0; index < arguments_.call_count; ++index) {
      const TimePoint start_time = Clock::now();
      RIDGEWAY_RETURN_IF_ERROR(AddContext(name, call(index)));
      latencies.Record(Clock::now() - start_time);
    }
    report_["p50_ms"][name] = ToMilliseconds(latencies.GetPercentile(0.5));
    return Status();
  }

  Status TimeBatch(const char* name, absl::FunctionRef<Status()> call) {
    const TimePoint start_time = Clock::now();
    RIDGEWAY_RETURN_IF_ERROR(AddContext(name, call()));
    report_["entries_per_s"][name] = arguments_.batch_size / ToSeconds(Clock::now() - start_time);
    return Status();
  }

  Status TimePointOperations() {
    RIDGEWAY_RETURN_IF_ERROR(TimeCalls("create", [&](uint64_t index) {
      return client_.Create(FormatPath('a', index), options_).status();
    }));
    RIDGEWAY_RETURN_IF_ERROR(TimeCalls(
        "lookup", [&](uint64_t index) { return client_.Lookup(FormatPath('a', index)).status(); }));
    RIDGEWAY_RETURN_IF_ERROR(TimeCalls("update", [&](uint64_t index) {
      return client_.Update(FormatPath('a', index), {.size = index}).status();
    }));
    RIDGEWAY_RETURN_IF_ERROR(TimeCalls("rename", [&](uint64_t index) {
      return client_.Rename(FormatPath('a', index), FormatPath('b', index)).status();
    }));
    return TimeCalls(
        "delete", [&](uint64_t index) { return client_.Delete(FormatPath('b', index)).status(); });
  }

  Status TimeBulkOperations() {
    std::vector<std::string> paths;
    std::vector<NewFile> files;
    files.reserve(arguments_.batch_size);
    for (uint64_t index = 0; index < arguments_.batch_size; ++index) {
      files.push_back({paths.emplace_back(FormatPath('c', index)), options_});
    }
    RIDGEWAY_RETURN_IF_ERROR(TimeBatch(
        "create_many", [&] { return CheckResults(client_.CreateMany(std::move(files))); }));
    RIDGEWAY_RETURN_IF_ERROR(
        TimeBatch("lookup_many", [&] { return CheckResults(client_.LookupMany(paths)); }));
    RIDGEWAY_RETURN_IF_ERROR(TimeBatch(
        "list", [&] { return ReadScan(*client_.List(arguments_.directory), paths.size()); }));
    RIDGEWAY_RETURN_IF_ERROR(TimeBatch(
        "walk", [&] { return ReadScan(*client_.Walk(arguments_.directory), paths.size()); }));
    return TimeBatch("delete_many",
                     [&] { return CheckResults(client_.DeleteMany(std::move(paths))); });
  }

  Client& client_;
  const OperationsArguments& arguments_;
  CreateOptions options_;
  nlohmann::ordered_json report_;
};

Status RunOperations(Session& session, const OperationsArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(report, OperationTimer(*client, arguments).Run());
  return session.PrintResult(report.dump(), report.dump(2) + "\n");
}

}  // namespace

void AddOperationsCommand(Command& root) {
  const auto arguments = std::make_shared<OperationsArguments>();
  Command command = root.AddCommand("operations", "Time each call of the C++ client, one at a time",
                                    arguments, RunOperations);
  command.AddText("directory", arguments->directory, "A new directory, which is removed at the end",
                  Presence::kRequired);
  command.AddInteger<uint64_t>("--calls", arguments->call_count,
                               "Calls of each point operation (default 200)", Presence::kOptional,
                               {1, 1'000'000});
  command.AddInteger<uint64_t>("--batch-size", arguments->batch_size,
                               "Files of each batch and scan (default 100000)", Presence::kOptional,
                               {1, 10'000'000});
  command.AddInteger<uint64_t>("--name-bytes", arguments->name_bytes,
                               "The length of each name (default 24)", Presence::kOptional,
                               {8, 255});
  command.AddInteger<uint64_t>("--locations", arguments->location_count,
                               "Locations of each file (default 3)", Presence::kOptional,
                               {0, 1024});
}

}  // namespace ridgeway::bench
