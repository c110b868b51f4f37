#include "bench/replay/replay.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <cmath>

#include "base/check.h"
#include "base/path.h"

namespace ridgeway::bench {
namespace {

RequestKind GetRequestKind(TraceOperation operation) {
  if (operation == TraceOperation::kLookup) return RequestKind::kLookup;
  return operation == TraceOperation::kList ? RequestKind::kList : RequestKind::kWrite;
}

// The paths whose state a trace cannot know, because one of its writes to them failed.
class UncertainPaths {
 public:
  void Add(std::string_view path) {
    if (Result<std::string> normalized = NormalizePath(path); normalized.ok()) {
      parents_.emplace(GetParentPath(*normalized));
      paths_.insert(*std::move(normalized));
    }
  }

  // True if the answer to `request` depends on an uncertain path.
  bool Affects(const TraceRequest& request) const {
    if (paths_.empty()) return false;
    return Contains(request.path, request.operation == TraceOperation::kRmdir) ||
           Contains(request.destination, request.replace);
  }

 private:
  bool Contains(std::string_view path, bool must_be_empty) const {
    const Result<std::string> normalized = NormalizePath(path);
    if (!normalized.ok()) return false;
    if (must_be_empty && parents_.contains(*normalized)) return true;
    for (std::string_view prefix = *normalized; !IsRootPath(prefix);
         prefix = GetParentPath(prefix)) {
      if (paths_.contains(std::string(prefix))) return true;
    }
    return false;
  }

  absl::flat_hash_set<std::string> paths_;
  absl::flat_hash_set<std::string> parents_;
};

class Replay : public Workload {
 public:
  Replay(Generator& generator, const Trace& trace, double speed)
      : generator_(generator), trace_(trace), speed_(speed) {}

  Status Prepare() override {
    RIDGEWAY_RETURN_IF_ERROR(generator_.ConnectClients("/"));
    for (size_t client = 0; client < generator_.clients().size(); ++client) {
      ScheduleRequest(client, 0, 0s);
    }
    return Status();
  }

 private:
  const std::vector<TraceRequest>& GetRequests(size_t client) const {
    return trace_.requests_by_client[generator_.client_range().begin + client];
  }

  Duration GetScheduledTime(const TraceRequest& request) const {
    return Duration(std::llround(std::ceil(static_cast<double>(request.at_us) * 1e3 / speed_)));
  }

  void ScheduleRequest(size_t client, size_t index, Duration earliest_time) {
    if (index == GetRequests(client).size()) return;
    generator_.schedule().AddEvent(
        std::max(earliest_time, GetScheduledTime(GetRequests(client)[index])),
        [this, client, index](Duration) { RunRequest(client, index); });
  }

  void RunRequest(size_t client, size_t index) {
    const TraceRequest& request = GetRequests(client)[index];
    // Not BeginRequest: later requests depend on this one, so it is sent however late it is.
    generator_.BeginTask();
    Send(generator_.clients().GetClient(client), request,
         [this, client, index, &request](ErrorCode code) {
           EndRequest(request, code);
           ScheduleRequest(client, index + 1, generator_.Now());
         });
  }

  template <typename Callback>
  void Send(AsyncClient& client, const TraceRequest& request, const Callback& done) {
    const auto on_result = [done](const auto& result) { done(result.code()); };
    switch (request.operation) {
      case TraceOperation::kLookup:
        return client.Lookup(request.path, {}, on_result);
      case TraceOperation::kCreate:
        return client.Create(request.path, request.create_options,
                             [this, &request, done](const Result<Entry>& result) {
                               if (result.ok()) CheckCreatedEntry(request, *result);
                               done(result.code());
                             });
      case TraceOperation::kDelete:
        return client.Delete(request.path, on_result);
      case TraceOperation::kRename:
        return client.Rename(request.path, request.destination, {request.replace}, on_result);
      case TraceOperation::kMkdir:
        return client.Mkdir(request.path, {}, on_result);
      case TraceOperation::kRmdir:
        return client.Rmdir(request.path, on_result);
      case TraceOperation::kList:
        return generator_.ReadScan(
            client.List(request.path),
            [this](const EntryPage& page) {
              generator_.measurements().counters["listed_entries"] += page.size();
            },
            done);
    }
  }

  void CheckCreatedEntry(const TraceRequest& request, const Entry& entry) {
    if (entry.is_directory() || entry.size != request.create_options.size ||
        entry.locations != request.create_options.locations) {
      ReportViolation(request, "wrong attributes");
    }
  }

  void EndRequest(const TraceRequest& request, ErrorCode code) {
    const RequestKind kind = GetRequestKind(request.operation);
    const bool is_answered =
        generator_.EndRequest({GetScheduledTime(request), TrafficClass::kForeground, kind}, code);
    const bool is_uncertain = !is_answered || uncertain_paths_.Affects(request);
    if (is_uncertain && kind == RequestKind::kWrite) {
      uncertain_paths_.Add(request.path);
      uncertain_paths_.Add(request.destination);
    }
    if (!is_answered || !request.expected_code) return;
    if (is_uncertain) {
      ++generator_.measurements().counters["unchecked_answers"];
    } else if (const Violation violation = CheckCode(code, *request.expected_code)) {
      ReportViolation(request, violation);
    }
  }

  void ReportViolation(const TraceRequest& request, const Violation& violation) {
    generator_.ReportViolation(fmt::format("line {}:", request.line_number), request.path,
                               violation);
  }

  Generator& generator_;
  const Trace& trace_;
  double speed_;
  UncertainPaths uncertain_paths_;
};

}  // namespace

std::unique_ptr<Workload> CreateReplay(Generator& generator, const Trace& trace, double speed) {
  return std::make_unique<Replay>(generator, trace, speed);
}

}  // namespace ridgeway::bench
