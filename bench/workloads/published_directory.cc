#include "bench/workloads/published_directory.h"

#include "base/path.h"

namespace ridgeway::bench {
namespace {

Request MakeWrite(Duration time) { return {.scheduled_time = time, .kind = RequestKind::kWrite}; }

}  // namespace

std::string FormatWriterPath(std::string_view directory, uint64_t token) {
  std::string path(directory);
  path += '/';
  AppendWriterName(token, 0, path);
  return path;
}

PublishedDirectory::PublishedDirectory(Generator& generator, const Parents& parents, uint64_t token,
                                       uint32_t file_count, Duration time)
    : generator_(generator),
      writer_(generator.GenerateClient()),
      parents_(parents),
      token_(token),
      file_count_(file_count),
      file_tokens_(token) {
  const Request request = MakeWrite(time);
  if (!generator_.BeginRequest(request)) {
    mkdir_result_ = ErrorCode::kUnavailable;
    return;
  }
  const auto on_result = [this, request](const Result<Entry>& result) {
    if (generator_.EndRequest(request, result.code())) {
      const ExpectedEntry expected{EntryType::kDirectory, token_};
      generator_.ReportViolation("mkdir", GetStagingPath(), CheckEntry(result, expected));
    }
    mkdir_result_ = result.code();
    for (const Request& create : std::exchange(waiting_creates_, {})) CreateFile(create);
  };
  writer_.Mkdir(GetStagingPath(), MakeMkdirOptions(token_), on_result);
}

void PublishedDirectory::AddFile(Duration time) {
  ++added_count_;
  const Request request = MakeWrite(time);
  if (!generator_.BeginRequest(request)) return FinishFile();
  mkdir_result_ ? CreateFile(request) : waiting_creates_.push_back(request);
}

void PublishedDirectory::CreateFile(const Request& request) {
  if (mkdir_result_ != ErrorCode::kOk) {
    generator_.EndRequest(request, ErrorCode::kUnavailable);
    return;
  }
  const uint64_t token = file_tokens_();
  const std::string path = FormatWriterPath(GetStagingPath(), token);
  auto on_result = [this, request, token, path](const Result<Entry>& result) {
    if (generator_.EndRequest(request, result.code())) {
      const ExpectedEntry expected{EntryType::kFile, token};
      generator_.ReportViolation("create", path, CheckEntry(result, expected));
    }
    if (result.ok()) {
      names_.AddName(GetBaseName(path));
      last_file_ = {EntryType::kFile, token, result->id};
    }
    if (IsInDoubt(result.code())) ++names_.in_doubt_count;
    FinishFile();
  };
  writer_.Create(path, MakeCreateOptions(token), std::move(on_result));
}

void PublishedDirectory::FinishFile() {
  if (++finished_count_ == file_count_ && mkdir_result_ == ErrorCode::kOk) Rename();
}

void PublishedDirectory::Rename() {
  const Request request = MakeWrite(generator_.Now());
  if (!generator_.BeginRequest(request)) return;
  const auto on_result = [this, request](const Result<std::optional<Entry>>& result) {
    rename_result_ = result.code();
    Measurements& measurements = generator_.measurements();
    ++measurements.counters[result.ok() ? "renames" : "failed_renames"];
    if (!generator_.EndRequest(request, result.code())) return;
    measurements.timings["publish_rename"].Record(generator_.Now() - request.scheduled_time);
    generator_.ReportViolation("rename", GetStagingPath(), CheckRenameResult(result));
    if (result.ok()) LookUpPublishedFile();
  };
  writer_.Rename(GetStagingPath(), GetPublishedPath(), {}, on_result);
}

void PublishedDirectory::LookUpPublishedFile() {
  const Request request{.scheduled_time = generator_.Now()};
  if (!last_file_ || !generator_.BeginRequest(request)) return;
  const std::string path = FormatWriterPath(GetPublishedPath(), last_file_->attribute_key);
  generator_.GenerateClient().Lookup(path, {}, [this, request, path](const Result<Entry>& result) {
    if (generator_.EndRequest(request, result.code())) {
      generator_.ReportViolation("lookup", path, CheckEntry(result, last_file_));
    }
  });
}

void PublishedDirectory::Verify(const Callback& done) {
  CheckListing(GetStagingPath(), [this, done](ErrorCode staged) {
    if (IsFailure(staged)) return done(staged);
    CheckListing(GetPublishedPath(), [this, done, staged](ErrorCode published) {
      is_verified_ = !IsFailure(published);
      if (is_verified_) {
        generator_.ReportViolation(
            "final listing", GetPublishedPath(),
            CheckExistence(staged == ErrorCode::kOk, published == ErrorCode::kOk));
      }
      done(published);
    });
  });
}

void PublishedDirectory::CheckListing(const std::string& path, const Callback& done) {
  const auto listed = std::make_shared<NameSummary>();
  const auto on_page = [this, path, listed](const EntryPage& page) {
    for (const NamedEntry& entry : page) {
      listed->AddName(entry.name);
      generator_.ReportViolation("final listing", path, CheckWriterEntry(entry));
    }
  };
  const auto on_end = [this, path, listed, done](ErrorCode code) {
    if (!IsFailure(code)) {
      generator_.ReportViolation("final listing", path,
                                 code == ErrorCode::kOk ? CheckNameSummary(*listed, names_)
                                                        : CheckCode(code, ErrorCode::kNotFound));
    }
    done(code);
  };
  generator_.ReadScan(generator_.clients().GetClient(0).List(path), on_page, on_end);
}

Violation PublishedDirectory::CheckExistence(bool is_staged, bool is_published) const {
  // A rename in doubt may take effect between the two listings.
  if (IsInDoubt(rename_result_)) return CheckRenameAtomicity(false, is_staged, is_published);
  if (is_published != (rename_result_ == ErrorCode::kOk)) {
    return is_published ? "it exists, but no rename succeeded" : "its acknowledged rename is lost";
  }
  if (mkdir_result_ != ErrorCode::kOk) return std::nullopt;
  return CheckRenameAtomicity(is_published, is_staged, is_published);
}

void PublishedDirectory::Remove(const Callback& done) {
  writer_.RemoveTree(rename_result_ == ErrorCode::kOk ? GetPublishedPath() : GetStagingPath(),
                     [done](const Status& status) { done(status.code()); });
}

}  // namespace ridgeway::bench
