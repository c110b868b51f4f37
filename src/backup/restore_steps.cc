#include "backup/restore_steps.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <set>

#include "base/errors.h"
#include "base/path.h"

namespace ridgeway {
namespace {

using Kind = RestoreStep::Kind;

constexpr size_t kMaxListedShareCount = 20;

std::string GetProgressPath(uint32_t backup_id) {
  return fmt::format("/.ridgeway-restore-{:08x}", backup_id);
}

// Returns the indexes of the complete shares, by their count.
Result<std::map<uint32_t, std::set<uint32_t>>> ListCompleteShares(Client& client,
                                                                  const std::string& path) {
  std::map<uint32_t, std::set<uint32_t>> shares;
  for (const std::unique_ptr<Scan> scan = client.List(path);;) {
    RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
    if (page.empty()) return shares;
    for (const auto& [name, entry] : page) {
      const size_t separator = name.find('-');
      ListPart share;
      if (separator != std::string::npos &&
          absl::SimpleAtoi(name.substr(0, separator), &share.index) &&
          absl::SimpleAtoi(name.substr(separator + 1), &share.count) && share.index < share.count) {
        shares[share.count].insert(share.index);
      }
    }
  }
}

}  // namespace

BackupSelection RestoreStep::GetSelection() const {
  return {.has_directories = kind != Kind::kFiles,
          .has_files = kind == Kind::kAll || kind == Kind::kFiles,
          .has_trash = is_last(),
          .file_share = share};
}

Status CheckEarlierSteps(Client& client, uint32_t backup_id, const RestoreStep& step) {
  if (step.is_first()) return Status();
  const auto shares = ListCompleteShares(client, GetProgressPath(backup_id));
  if (shares.code() == ErrorCode::kNotFound) {
    return Status(ErrorCode::kNotFound,
                  "the cluster has no unfinished restore of this backup; 'restore --step prepare' "
                  "begins one");
  }
  if (!shares.ok() || step.kind == Kind::kFiles) return shares.status();
  std::vector<std::string> missing_shares;
  for (const auto& [count, indexes] : *shares) {
    if (indexes.size() == count) return Status();
    for (uint32_t index = 0; index < count && missing_shares.size() < kMaxListedShareCount;
         ++index) {
      if (!indexes.contains(index)) missing_shares.push_back(fmt::format("{}/{}", index, count));
    }
  }
  if (missing_shares.empty()) missing_shares.emplace_back("0/1");
  return Status(ErrorCode::kNotFound,
                fmt::format("not all files are restored; first run 'restore --step' with {}",
                            fmt::join(missing_shares, ", ")));
}

Status RecordStep(Client& client, uint32_t backup_id, const RestoreStep& step) {
  const std::string path = GetProgressPath(backup_id);
  switch (step.kind) {
    case Kind::kAll:
      return Status();
    case Kind::kPrepare:
      return client.Mkdir(path, {.exist_ok = true}).status();
    case Kind::kFiles:
      return client
          .Mkdir(fmt::format("{}/{}-{}", path, step.share.index, step.share.count),
                 {.exist_ok = true})
          .status();
    case Kind::kFinish:
      return client.RemoveTree(path, {.permanent = true});
  }
  return Status();
}

}  // namespace ridgeway
