#include "transfer/import_source.h"

#include <sys/stat.h>

#include <cerrno>
#include <chrono>
#include <mutex>
#include <set>

#include "admin/errors.h"
#include "admin/output.h"
#include "admin/temporary_file.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "base/time.h"

namespace ridgeway {
namespace {

// A busy shard forgets a delivery within seconds, so no listing could be later than that.
constexpr Duration kMaxRecentInputAge = 1h;

class WarningPrinter {
 public:
  void PrintOnce(std::string_view message) {
    constexpr size_t kMaxWarningCount = 100;
    const std::lock_guard lock(mutex_);
    if (messages_.size() == kMaxWarningCount || messages_.contains(message)) return;
    messages_.emplace(message);
    PrintMessage(fmt::format("warning: {}", message));
  }

 private:
  std::mutex mutex_;
  std::set<std::string, std::less<>> messages_;
};

// Opening it gives the same file an offset of its own.
std::string GetDescriptorPath(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

Result<Descriptor> CopyToTemporaryFile(int input, const std::string& input_path) {
  RIDGEWAY_ASSIGN_OR_RETURN(file, CreateTemporaryFile("input"));
  std::string buffer(1 << 20, '\0');
  for (uint64_t offset = 0;;) {
    const ssize_t byte_count =
        RetryOnInterrupt([&] { return read(input, buffer.data(), buffer.size()); });
    if (byte_count < 0) return MakeFileError("read", input_path, errno);
    if (byte_count == 0) return std::move(file.descriptor);
    RIDGEWAY_RETURN_IF_ERROR(WriteFully(file.descriptor.get(), offset,
                                        std::string_view(buffer).substr(0, byte_count), file.path));
    offset += byte_count;
  }
}

}  // namespace

Result<std::unique_ptr<ImportSource>> ImportSource::Open(const std::string& path,
                                                         ParseOptions options) {
  options.on_warning = [printer = std::make_shared<WarningPrinter>()](std::string_view message) {
    printer->PrintOnce(message);
  };
  return OpenFile(path, std::move(options));
}

Result<std::unique_ptr<ImportSource>> ImportSource::MakeRereadable(
    std::unique_ptr<ImportSource> source, const std::string& path) {
  // Standard input may start in the middle of its file.
  if (source->size_bytes() > 0 && path != "-") return source;
  RIDGEWAY_ASSIGN_OR_RETURN(copy, CopyToTemporaryFile(fileno(source->file_.get()), path));
  RIDGEWAY_ASSIGN_OR_RETURN(result,
                            OpenFile(GetDescriptorPath(copy.get()), source->reader_.options()));
  result->mtime_ns_ = source->mtime_ns_;
  result->is_recent_ = source->is_recent_;
  return std::move(result);
}

Result<std::unique_ptr<ImportSource>> ImportSource::Reopen() const {
  return OpenFile(GetDescriptorPath(fileno(file_.get())), reader_.options());
}

Result<std::unique_ptr<ImportSource>> ImportSource::OpenFile(const std::string& path,
                                                             ParseOptions options) {
  File file = path == "-" ? File(stdin, [](std::FILE*) { return 0; })
                          : File(std::fopen(path.c_str(), "re"), std::fclose);
  struct stat attributes {};
  if (!file || fstat(fileno(file.get()), &attributes) != 0) {
    return MakeFileError("open", path, errno);
  }
  if (S_ISDIR(attributes.st_mode)) return MakeFileError("read", path, EISDIR);
  std::unique_ptr<ImportSource> source(new ImportSource(
      std::move(file), S_ISREG(attributes.st_mode) ? attributes.st_size : 0, std::move(options)));
  if (S_ISREG(attributes.st_mode)) {
    source->mtime_ns_ = attributes.st_mtim.tv_sec * 1'000'000'000 + attributes.st_mtim.tv_nsec;
    const Duration now = std::chrono::system_clock::now().time_since_epoch();
    source->is_recent_ = now - Duration(*source->mtime_ns_) < kMaxRecentInputAge;
  }
  return source;
}

ImportSource::ImportSource(File file, uint64_t size_bytes, ParseOptions options)
    : file_(std::move(file)),
      size_bytes_(size_bytes),
      reader_(fileno(file_.get()), std::move(options)) {}

Result<std::optional<EntryRecord>> ImportSource::ReadRecord() {
  Result<std::optional<EntryRecord>> result = reader_.ReadRecord();
  if (!result.ok() || !*result) return result;
  const EntryRecord& record = **result;
  const std::hash<std::string_view> hash_path;
  if (record.path.size() > kMaxPathBytes && !record.if_version &&
      !long_directory_hashes_.contains(hash_path(GetParentPath(record.path)))) {
    return AddContext(fmt::format("line {}", record.line_number),
                      MakePathLengthError(record.path, kMaxPathBytes));
  }
  if (record.type == EntryType::kDirectory && record.path.size() + kMaxNameBytes >= kMaxPathBytes) {
    long_directory_hashes_.insert(hash_path(record.path));
  }
  return result;
}

DirectoryTimes ImportSource::ScanDirectoryTimes() const {
  DirectoryTimes times;
  if (size_bytes_ == 0) return times;
  const auto copy = Reopen();
  if (!copy.ok()) return times;
  RecordReader& reader = (*copy)->reader_;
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
