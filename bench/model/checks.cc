#include "bench/model/checks.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/path.h"

namespace ridgeway::bench {
namespace {

Violation CheckListedEntry(const NamedEntry& listed, uint64_t attribute_key) {
  if (HasAttributes(listed.entry, listed.entry.type, attribute_key)) return std::nullopt;
  return fmt::format("entry {} has wrong attributes", QuoteText(listed.name));
}

}  // namespace

bool IsFailure(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kNoSpace ||
         code == ErrorCode::kPermissionDenied || IsInDoubt(code);
}

bool IsInDoubt(ErrorCode code) {
  return code == ErrorCode::kOutcomeUnknown || code == ErrorCode::kIoError;
}

Violation CheckCode(ErrorCode actual, ErrorCode expected) {
  if (actual == expected) return std::nullopt;
  return fmt::format("expected {}, got {}", GetErrorName(expected), GetErrorName(actual));
}

Violation CheckEntry(const Result<Entry>& result, const std::optional<ExpectedEntry>& expected) {
  if (!expected) return CheckCode(result.code(), ErrorCode::kNotFound);
  if (!result.ok()) return CheckCode(result.code(), ErrorCode::kOk);
  if (!HasAttributes(*result, expected->type, expected->attribute_key)) {
    return fmt::format("wrong attributes: a {} of size {} with {} locations",
                       result->is_directory() ? "directory" : "file", result->size,
                       result->locations.size());
  }
  if (expected->id != 0 && result->id != expected->id) {
    return fmt::format("expected id {}, got {}", expected->id, result->id);
  }
  return std::nullopt;
}

Violation CheckRenameResult(const Result<std::optional<Entry>>& result) {
  if (result.ok() && result->has_value()) return "replaced an entry that did not exist";
  return CheckCode(result.code(), ErrorCode::kOk);
}

Violation CheckRenameAtomicity(bool destination_before, bool source, bool destination_after) {
  if (destination_before && source) return "both the source and the destination exist";
  if (!source && !destination_after) return "neither the source nor the destination exists";
  return std::nullopt;
}

ListingCheck::ListingCheck(const NamespaceModel& model, uint32_t directory, uint64_t limit)
    : model_(model),
      limit_(limit),
      expected_loaded_count_(model.directories()[directory].file_count +
                             model.directories()[directory].subdirectory_count),
      path_(std::string(model.GetDirectoryPath(directory)) + '/'),
      prefix_length_(path_.size()) {}

void ListingCheck::AddPage(const EntryPage& page) {
  for (const NamedEntry& listed : page) {
    path_.resize(prefix_length_);
    path_ += listed.name;
    path_hashes_.push_back(model_.GetAttributeKey(path_));
    const std::optional<uint64_t> token = ParseWriterToken(listed.name);
    if (!token) ++loaded_count_;
    if (!violation_) violation_ = CheckListedEntry(listed, token.value_or(path_hashes_.back()));
  }
}

Violation ListingCheck::Finish() {
  if (violation_) return violation_;
  const uint64_t count = path_hashes_.size();
  if (limit_ != 0 && count > limit_) return fmt::format("{} entries, limit {}", count, limit_);
  std::ranges::sort(path_hashes_);
  if (std::ranges::adjacent_find(path_hashes_) != path_hashes_.end()) return "a duplicate name";
  const bool is_truncated = limit_ != 0 && count == limit_;
  if (loaded_count_ == expected_loaded_count_) return std::nullopt;
  if (is_truncated && loaded_count_ < expected_loaded_count_) return std::nullopt;
  return fmt::format("expected {} loaded entries, got {}", expected_loaded_count_, loaded_count_);
}

void NameSummary::AddName(std::string_view name) {
  ++count;
  digest += HashPath(0, name);
}

void NameSummary::Merge(const NameSummary& other) {
  count += other.count;
  digest += other.digest;
  in_doubt_count += other.in_doubt_count;
}

Violation CheckNameSummary(const NameSummary& listed, const NameSummary& written) {
  if (listed.count < written.count || listed.count > written.count + written.in_doubt_count) {
    return fmt::format("{} files listed, but {} acknowledged and {} in doubt", listed.count,
                       written.count, written.in_doubt_count);
  }
  if (listed.count == written.count && listed.digest != written.digest) {
    return "the listed names differ from the acknowledged names";
  }
  return std::nullopt;
}

Violation CheckWriterEntry(const NamedEntry& listed) {
  const std::optional<uint64_t> token = ParseWriterToken(listed.name);
  if (!token) return fmt::format("entry {} was never created", QuoteText(listed.name));
  return CheckListedEntry(listed, *token);
}

}  // namespace ridgeway::bench
