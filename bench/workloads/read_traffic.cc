#include "bench/workloads/read_traffic.h"

namespace ridgeway::bench {

void ReadTraffic::LookUpFile(AsyncClient& client, FilePosition file, Duration time) {
  if (!generator_.BeginRequest(MakeLookup(time))) return;
  model_.FormatFilePath(file, path_);
  client.Lookup(path_, {},
                [this, file, key = model_.GetAttributeKey(path_),
                 time](const Result<Entry>& result) { EndFileLookup(result, file, key, time); });
}

void ReadTraffic::LookUpFiles(AsyncClient& client, const std::vector<FilePosition>& files,
                              Duration time) {
  if (!generator_.BeginRequest(MakeLookup(time), files.size())) return;
  std::vector<std::string> paths(files.size());
  std::vector<uint64_t> keys(files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    model_.FormatFilePath(files[index], path_);
    paths[index] = path_;
    keys[index] = model_.GetAttributeKey(path_);
  }
  client.LookupMany(
      std::move(paths), {},
      [this, files, keys = std::move(keys), time](const std::vector<Result<Entry>>& results) {
        for (size_t index = 0; index < files.size(); ++index) {
          EndFileLookup(results.at(index), files[index], keys[index], time);
        }
      });
}

void ReadTraffic::EndFileLookup(const Result<Entry>& result, FilePosition file,
                                uint64_t attribute_key, Duration time) {
  if (!generator_.EndRequest(MakeLookup(time), result.code())) return;
  std::optional<ExpectedEntry> expected;
  if (file.ordinal < model_.directories()[file.directory].file_count) {
    expected = {EntryType::kFile, attribute_key};
  }
  if (const Violation violation = CheckEntry(result, expected)) {
    model_.FormatFilePath(file, path_);
    generator_.ReportViolation("lookup", path_, violation);
  }
}

void ReadTraffic::LookUpDirectory(AsyncClient& client, uint32_t directory, Duration time) {
  if (!generator_.BeginRequest(MakeLookup(time))) return;
  const std::string_view path = model_.GetDirectoryPath(directory);
  client.Lookup(path, {}, [this, path, time](const Result<Entry>& result) {
    if (!generator_.EndRequest(MakeLookup(time), result.code())) return;
    const ExpectedEntry expected{EntryType::kDirectory, model_.GetAttributeKey(path)};
    generator_.ReportViolation("lookup", path, CheckEntry(result, expected));
  });
}

void ReadTraffic::ListDirectory(AsyncClient& client, uint32_t directory, uint64_t limit,
                                Duration time) {
  const Request request{time, traffic_class_, RequestKind::kList};
  if (!generator_.BeginRequest(request)) return;
  const std::string_view path = model_.GetDirectoryPath(directory);
  const auto check = std::make_shared<ListingCheck>(model_, directory, limit);
  generator_.ReadScan(
      client.List(path, {.limit = limit}),
      [this, check](const EntryPage& page) {
        check->AddPage(page);
        generator_.measurements().counters["listed_entries"] += page.size();
      },
      [this, check, request, path](ErrorCode code) {
        if (!generator_.EndRequest(request, code)) return;
        const Violation wrong_code = CheckCode(code, ErrorCode::kOk);
        generator_.ReportViolation("list", path, wrong_code ? wrong_code : check->Finish());
      });
}

}  // namespace ridgeway::bench
