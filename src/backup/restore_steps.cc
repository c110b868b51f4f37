#include "backup/restore_steps.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <set>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"

namespace ridgeway {
namespace {

using Kind = RestoreStep::Kind;

constexpr size_t kMaxListedShareCount = 20;
constexpr std::string_view kPartialPrefix = "partial-";
constexpr std::string_view kPartialPreparationName = "partial-prepare";

std::string GetProgressPath(uint32_t backup_id) {
  return fmt::format("/.ridgeway-restore-{:08x}", backup_id);
}

// The indexes of shares, by their count.
using ShareIndexes = std::map<uint32_t, std::set<uint32_t>>;

struct RestoreProgress {
  ShareIndexes complete_shares;
  ShareIndexes ended_shares;  // Also those that have skipped entries.
  bool is_preparation_partial = false;
};

Result<RestoreProgress> ReadProgress(Client& client, const std::string& path) {
  RestoreProgress progress;
  for (const std::unique_ptr<Scan> scan = client.List(path);;) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
    if (page.empty()) return progress;
    for (const auto& [record_name, entry] : page) {
      progress.is_preparation_partial |= record_name == kPartialPreparationName;
      const bool is_partial = record_name.starts_with(kPartialPrefix);
      const std::string name = record_name.substr(is_partial ? kPartialPrefix.size() : 0);
      const size_t separator = name.find('-');
      ListPart share;
      if (separator != std::string::npos &&
          absl::SimpleAtoi(name.substr(0, separator), &share.index) &&
          absl::SimpleAtoi(name.substr(separator + 1), &share.count) && share.index < share.count) {
        progress.ended_shares[share.count].insert(share.index);
        if (!is_partial) progress.complete_shares[share.count].insert(share.index);
      }
    }
  }
}

// Returns nothing if all shares of one count are in `shares`.
std::vector<std::string> ListMissingShares(const ShareIndexes& shares) {
  std::vector<std::string> missing_shares;
  for (const auto& [count, indexes] : shares) {
    if (indexes.size() == count) return {};
    for (uint32_t index = 0; index < count && missing_shares.size() < kMaxListedShareCount;
         ++index) {
      if (!indexes.contains(index)) missing_shares.push_back(fmt::format("{}/{}", index, count));
    }
  }
  if (missing_shares.empty()) missing_shares.emplace_back("0/1");
  return missing_shares;
}

}  // namespace

BackupSelection RestoreStep::GetSelection() const {
  return {.has_directories = kind != Kind::kFiles,
          .has_files = kind == Kind::kAll || kind == Kind::kFiles,
          .has_trash = is_last(),
          .file_share = share};
}

Result<bool> CheckEarlierSteps(Client& client, uint32_t backup_id, const RestoreStep& step,
                               bool keep_going) {
  if (step.is_first()) return false;
  Result<RestoreProgress> progress = ReadProgress(client, GetProgressPath(backup_id));
  if (progress.code() == ErrorCode::kNotFound) {
    return Status(ErrorCode::kNotFound,
                  "the cluster has no unfinished restore of this backup; 'restore --step prepare' "
                  "begins one");
  }
  RIDGEWAY_RETURN_IF_ERROR(progress.status());
  if (step.kind == Kind::kFiles) return false;
  if (const auto missing_shares = ListMissingShares(progress->ended_shares);
      !missing_shares.empty()) {
    return Status(ErrorCode::kNotFound,
                  fmt::format("not all files are restored; first run 'restore --step' with {}",
                              fmt::join(missing_shares, ", ")));
  }
  for (const auto& [count, indexes] : progress->ended_shares) progress->complete_shares[count];
  std::vector<std::string> partial_steps = ListMissingShares(progress->complete_shares);
  if (progress->is_preparation_partial) partial_steps.insert(partial_steps.begin(), "prepare");
  if (partial_steps.empty() || keep_going) return !partial_steps.empty();
  return Status(ErrorCode::kNotFound,
                fmt::format("entries were skipped; repeat 'restore --step' with {}, or pass "
                            "--keep-going to finish without them",
                            fmt::join(partial_steps, ", ")));
}

Status RecordStep(Client& client, uint32_t backup_id, const RestoreStep& step,
                  bool has_skipped_entries) {
  const std::string path = GetProgressPath(backup_id);
  switch (step.kind) {
    case Kind::kAll:
      return Status();
    case Kind::kPrepare: {
      const std::string marker_path = JoinPath(path, kPartialPreparationName);
      RIDGEWAY_RETURN_IF_ERROR(
          client
              .Mkdir(has_skipped_entries ? marker_path : path, {.parents = true, .exist_ok = true})
              .status());
      const Status removal =
          has_skipped_entries ? Status() : client.RemoveTree(marker_path, {.permanent = true});
      return removal.code() == ErrorCode::kNotFound ? Status() : removal;
    }
    case Kind::kFiles:
      return client
          .Mkdir(fmt::format("{}/{}{}-{}", path, has_skipped_entries ? kPartialPrefix : "",
                             step.share.index, step.share.count),
                 {.exist_ok = true})
          .status();
    case Kind::kFinish:
      // The records let the operator repeat the steps that have skipped entries.
      return has_skipped_entries ? Status() : client.RemoveTree(path, {.permanent = true});
  }
  return Status();
}

}  // namespace ridgeway
