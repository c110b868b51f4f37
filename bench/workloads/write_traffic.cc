#include "bench/workloads/write_traffic.h"

namespace ridgeway::bench {

Random MakeTokenSource(const Generator& generator, TrafficClass traffic_class, uint64_t stream) {
  const uint64_t process_key =
      DeriveKey(generator.options().run_key, generator.client_range().begin);
  return Random(DeriveKey(DeriveKey(process_key, static_cast<uint64_t>(traffic_class)), stream));
}

WriteTraffic::WriteTraffic(Generator& generator, const NamespaceModel& model,
                           TrafficClass traffic_class, uint64_t stream)
    : generator_(generator),
      model_(model),
      traffic_class_(traffic_class),
      tokens_(MakeTokenSource(generator, traffic_class, stream)) {}

template <typename Callback>
void WriteTraffic::SendCreation(EntryType type, uint32_t directory, Callback done) {
  const WriterEntry entry{.token = tokens_(),
                          .directory = directory,
                          .revision = revision_++,
                          .client = static_cast<uint32_t>(generator_.GenerateClientIndex()),
                          .type = type};
  auto on_result = [this, entry = entry, done](const Result<Entry>& result) mutable {
    done(result.code());
    if (!IsFailure(result.code())) {
      ReportViolation("create", entry, CheckEntry(result, entry.GetExpectedEntry()));
    }
    if (result.ok()) entry.id = result->id;
    ledger_.RecordCreation(entry, result.code());
  };
  AsyncClient& client = generator_.clients().GetClient(entry.client);
  if (type == EntryType::kFile) {
    client.Create(entry.FormatPath(model_), MakeCreateOptions(entry.token), std::move(on_result));
  } else {
    client.Mkdir(entry.FormatPath(model_), MakeMkdirOptions(entry.token), std::move(on_result));
  }
}

void WriteTraffic::CreateInitialEntries(IndexRange directories, double write_rate) {
  constexpr uint64_t kConcurrency = 128;
  constexpr uint64_t kMinCount = 32;
  constexpr uint64_t kEntriesPerDirectory = 16;
  constexpr double kReserveSeconds = 0.25;
  const uint64_t count = kMinCount + static_cast<uint64_t>(write_rate * kReserveSeconds);
  generator_.RunTasks(count, kConcurrency, [&](uint64_t index) {
    SendCreation(index % kEntriesPerDirectory == 0 ? EntryType::kDirectory : EntryType::kFile,
                 directories.begin + generator_.random().GenerateBelow(directories.size()),
                 [this](ErrorCode) { generator_.EndTask(); });
  });
}

void WriteTraffic::CreateEntry(EntryType type, uint32_t directory, Duration time) {
  if (!generator_.BeginRequest(MakeWrite(time))) return;
  SendCreation(type, directory,
               [this, time](ErrorCode code) { generator_.EndRequest(MakeWrite(time), code); });
}

std::optional<WriterEntry> WriteTraffic::BeginChange(EntryType type, uint32_t fallback_directory,
                                                     Duration time) {
  const std::optional<WriterEntry> entry = ledger_.TakePresentEntry(type, generator_.random());
  if (!entry) {
    ++generator_.measurements().counters["substituted_creates"];
    CreateEntry(type, fallback_directory, time);
  } else if (!generator_.BeginRequest(MakeWrite(time))) {
    ledger_.AddPresentEntry(*entry);
    return std::nullopt;
  }
  return entry;
}

void WriteTraffic::RemoveEntry(EntryType type, uint32_t fallback_directory, Duration time) {
  const std::optional<WriterEntry> taken = BeginChange(type, fallback_directory, time);
  if (!taken) return;
  const WriterEntry entry = *taken;
  const auto finish = [this, entry, time](ErrorCode code, const Violation& violation) {
    if (generator_.EndRequest(MakeWrite(time), code)) ReportViolation("remove", entry, violation);
    ledger_.RecordRemoval(entry, code);
  };
  AsyncClient& client = generator_.clients().GetClient(entry.client);
  if (type == EntryType::kFile) {
    client.Delete(entry.FormatPath(model_),
                  [finish, expected = entry.GetExpectedEntry()](const Result<Entry>& result) {
                    finish(result.code(), CheckEntry(result, expected));
                  });
  } else {
    client.Rmdir(entry.FormatPath(model_), [finish](const Status& status) {
      finish(status.code(), CheckCode(status.code(), ErrorCode::kOk));
    });
  }
}

void WriteTraffic::RenameEntry(EntryType type, uint32_t other_directory, Duration time) {
  const std::optional<WriterEntry> source = BeginChange(type, other_directory, time);
  if (!source) return;
  WriterRename rename{*source, *source};
  rename.destination.revision = revision_++;
  if (generator_.random().GenerateChance(0.2)) rename.destination.directory = other_directory;
  AsyncClient& client = generator_.clients().GetClient(source->client);
  client.Rename(rename.source.FormatPath(model_), rename.destination.FormatPath(model_), {},
                [this, rename, time](const Result<std::optional<Entry>>& result) {
                  if (generator_.EndRequest(MakeWrite(time), result.code())) {
                    ReportViolation("rename", rename.source, CheckRenameResult(result));
                  }
                  ledger_.RecordRename(rename, result.code());
                });
}

void WriteTraffic::ReportViolation(std::string_view operation, const WriterEntry& entry,
                                   const Violation& violation) {
  if (violation) generator_.ReportViolation(operation, entry.FormatPath(model_), violation);
}

}  // namespace ridgeway::bench
