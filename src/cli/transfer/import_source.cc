#include "cli/transfer/import_source.h"

#include <sys/stat.h>

#include <cerrno>
#include <mutex>
#include <set>

#include "cli/errors.h"
#include "cli/output.h"

namespace ridgeway {
namespace {

class UnknownFieldReporter {
 public:
  void ReportOnce(std::string_view name) {
    constexpr size_t kMaxWarningCount = 20;
    const std::lock_guard lock(mutex_);
    if (names_.size() == kMaxWarningCount || names_.contains(name)) return;
    names_.emplace(name);
    PrintMessage(fmt::format(
        "warning: ignoring the field {}; the fields are path, type, size, mtime_ns, locations",
        QuoteExcerpt(name)));
  }

 private:
  std::mutex mutex_;
  std::set<std::string, std::less<>> names_;
};

}  // namespace

Result<std::unique_ptr<ImportSource>> ImportSource::Open(const std::string& path) {
  File file = path == "-" ? File(stdin, [](std::FILE*) { return 0; })
                          : File(std::fopen(path.c_str(), "re"), std::fclose);
  struct stat attributes {};
  if (!file || fstat(fileno(file.get()), &attributes) != 0) {
    return MakeFileError("open", path, errno);
  }
  if (S_ISDIR(attributes.st_mode)) return MakeFileError("read", path, EISDIR);
  return std::unique_ptr<ImportSource>(
      new ImportSource(std::move(file), S_ISREG(attributes.st_mode) ? attributes.st_size : 0));
}

ImportSource::ImportSource(File file, uint64_t size_bytes)
    : file_(std::move(file)),
      size_bytes_(size_bytes),
      reader_(fileno(file_.get()), [reporter = std::make_shared<UnknownFieldReporter>()](
                                       std::string_view name) { reporter->ReportOnce(name); }) {}

DirectoryTimes ImportSource::ScanDirectoryTimes() const {
  DirectoryTimes times;
  if (size_bytes_ == 0) return times;
  // Opens the same file with an offset of its own.
  const auto copy = Open(fmt::format("/proc/self/fd/{}", fileno(file_.get())));
  if (!copy.ok()) return times;
  RecordReader reader(fileno((*copy)->file_.get()), [](std::string_view /*name*/) {});
  while (true) {
    Result<std::optional<EntryRecord>> result = reader.ReadRecord();
    if (!result.ok()) continue;  // The main pass reports it.
    std::optional<EntryRecord>& record = *result;
    if (!record) return times;
    if (record->type == EntryType::kDirectory && record->mtime_ns) {
      times.emplace(std::move(record->path), *record->mtime_ns);
    }
  }
}

}  // namespace ridgeway
