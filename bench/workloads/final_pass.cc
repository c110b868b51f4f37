#include "bench/workloads/final_pass.h"

#include <algorithm>

namespace ridgeway::bench {
namespace {

constexpr uint64_t kBatchSize = 1024;
constexpr uint64_t kBatchConcurrency = 4;
constexpr uint64_t kRequestConcurrency = 64;
constexpr int kMaxAttemptCount = 3;

using Entries = std::deque<WriterEntry>;

// Calls `start` with each batch's first index and paths. `start` must end the task.
void RunBatches(Generator& generator, const NamespaceModel& model, const Entries& entries,
                const std::function<void(size_t, std::vector<std::string>)>& start) {
  const uint64_t batch_count = (entries.size() + kBatchSize - 1) / kBatchSize;
  generator.RunTasks(batch_count, kBatchConcurrency, [&](uint64_t batch) {
    std::vector<std::string> paths;
    const size_t end = std::min((batch + 1) * kBatchSize, entries.size());
    for (size_t index = batch * kBatchSize; index < end; ++index) {
      paths.push_back(entries[index].FormatPath(model));
    }
    start(batch * kBatchSize, std::move(paths));
  });
}

class Verifier {
 public:
  using Check = std::function<Violation(size_t index, const Result<Entry>& result)>;

  Verifier(Generator& generator, const NamespaceModel& model)
      : generator_(generator), model_(model) {}

  // Calls `check` once for each entry whose lookup is answered.
  void CheckEntries(const Entries& entries, const Check& check) {
    RunBatches(generator_, model_, entries, [&](size_t first, std::vector<std::string> paths) {
      std::vector<size_t> indexes(paths.size());
      for (size_t& index : indexes) index = first++;
      LookUpBatch(entries, check, std::move(indexes), std::move(paths), 1);
    });
  }

  // Returns for each entry whether it exists, or nothing if that is unknown.
  std::vector<std::optional<bool>> FindEntries(const Entries& entries) {
    std::vector<std::optional<bool>> existence(entries.size());
    CheckEntries(entries, [&](size_t index, const Result<Entry>& result) -> Violation {
      existence[index] = result.ok();
      if (result.code() == ErrorCode::kNotFound) return std::nullopt;
      return CheckEntry(result, entries[index].GetExpectedEntry());
    });
    return existence;
  }

 private:
  void LookUpBatch(const Entries& entries, const Check& check, std::vector<size_t> indexes,
                   std::vector<std::string> paths, int attempt) {
    // Against a cluster that is down, each further batch would wait for its timeouts too.
    if (attempt > kMaxAttemptCount || has_given_up_) {
      has_given_up_ = true;
      generator_.measurements().counters["unverified_names"] += indexes.size();
      return generator_.EndTask();
    }
    auto on_results = [&, indexes = std::move(indexes), attempt](const auto& results) {
      std::vector<size_t> failed_indexes;
      std::vector<std::string> failed_paths;
      for (size_t offset = 0; offset < indexes.size(); ++offset) {
        const size_t index = indexes[offset];
        if (IsFailure(results.at(offset).code())) {
          failed_indexes.push_back(index);
          failed_paths.push_back(entries[index].FormatPath(model_));
        } else if (const Violation violation = check(index, results[offset])) {
          generator_.ReportViolation("final lookup", entries[index].FormatPath(model_), violation);
        }
      }
      generator_.measurements().counters["verified_names"] += indexes.size() - failed_paths.size();
      if (failed_paths.empty()) return generator_.EndTask();
      LookUpBatch(entries, check, std::move(failed_indexes), std::move(failed_paths), attempt + 1);
    };
    generator_.clients().GetClient(0).LookupMany(std::move(paths), {}, std::move(on_results));
  }

  Generator& generator_;
  const NamespaceModel& model_;
  bool has_given_up_ = false;
};

}  // namespace

void VerifyWrites(Generator& generator, const NamespaceModel& model, const WriteLedger& ledger) {
  Verifier verifier(generator, model);
  for (const Entries* entries : {&ledger.present_files(), &ledger.present_directories()}) {
    verifier.CheckEntries(*entries, [&](size_t index, const Result<Entry>& result) {
      return CheckEntry(result, (*entries)[index].GetExpectedEntry());
    });
  }
  verifier.CheckEntries(ledger.absent_entries(), [](size_t, const Result<Entry>& result) {
    return CheckEntry(result, std::nullopt);
  });
  verifier.FindEntries(ledger.entries_in_doubt());

  Entries sources;
  Entries destinations;
  for (const WriterRename& rename : ledger.renames_in_doubt()) {
    sources.push_back(rename.source);
    destinations.push_back(rename.destination);
  }
  const auto destinations_before = verifier.FindEntries(destinations);
  const auto found_sources = verifier.FindEntries(sources);
  const auto destinations_after = verifier.FindEntries(destinations);
  for (size_t index = 0; index < sources.size(); ++index) {
    const std::optional<bool> source = found_sources[index];
    if (!source) continue;
    generator.ReportViolation(
        "rename in doubt of", sources[index].FormatPath(model),
        CheckRenameAtomicity(destinations_before[index].value_or(false), *source,
                             destinations_after[index].value_or(true)));
  }
}

void RemoveWrittenEntries(Generator& generator, const NamespaceModel& model,
                          const WriteLedger& ledger) {
  AsyncClient& client = generator.clients().GetClient(0);
  bool has_failed = false;
  const auto finish = [&](ErrorCode code) {
    has_failed |= IsFailure(code);
    generator.EndTask();
  };
  RunBatches(generator, model, ledger.present_files(), [&](size_t, std::vector<std::string> paths) {
    if (has_failed) return generator.EndTask();
    client.DeleteMany(std::move(paths), [&](const auto& results) { finish(results[0].code()); });
  });
  const Entries& directories = ledger.present_directories();
  generator.RunTasks(directories.size(), kRequestConcurrency, [&](uint64_t index) {
    if (has_failed) return generator.EndTask();
    client.Rmdir(directories[index].FormatPath(model),
                 [&](const Status& status) { finish(status.code()); });
  });
}

}  // namespace ridgeway::bench
