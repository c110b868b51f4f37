#include "client/resolve_path.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/errors.h"
#include "base/path.h"
#include "client/calls/batch.h"
#include "client/client_core.h"

namespace ridgeway {
namespace {

// The targets of the links that one operation has found among ancestors, by the links' paths.
using LinkTargets = absl::flat_hash_map<std::string, std::string>;

// Looks up the longest possible path first, and its ancestors only after not_directory. So a path
// without a link takes one lookup, and no ancestor's shard or grant is needed.
class PathResolver : public std::enable_shared_from_this<PathResolver> {
 public:
  PathResolver(AsyncClient& client, std::string_view path, LastLink last_link,
               std::shared_ptr<LinkTargets> link_targets, ResultCallback<ResolvedPath> done)
      : client_(client),
        original_path_(path),
        last_link_(last_link),
        link_targets_(std::move(link_targets)),
        done_(std::move(done)) {}

  void Start() {
    Result<std::string> canonical_path = NormalizePath(original_path_);
    if (!canonical_path.ok()) return FailLater(canonical_path.status());
    if (link_targets_ && !link_targets_->empty() && !IsTrashPath(*canonical_path))
      return FollowTarget(original_path_);
    path_ = *std::move(canonical_path);
    if (HasDirectorySuffix(original_path_)) remaining_names_.emplace_back(".");
    LookUpPath();
  }

 private:
  // Continues at `target`, which is absolute or relative to the directory `path_`.
  void FollowTarget(std::string_view target) {
    if (target.starts_with('/')) path_ = "/";
    if (target.ends_with('/')) remaining_names_.emplace_back(".");
    const std::vector<std::string> names =
        absl::StrSplit(std::string(target), '/', absl::SkipEmpty());
    remaining_names_.insert(remaining_names_.end(), names.rbegin(), names.rend());
    Descend();
  }

  // `path_` is a directory, and has no link. The parent of any longer path is not known before its
  // lookup, so this stops at "..". A final "." stays, since it requires a directory.
  void Descend() {
    bool is_verified = true;
    while (!remaining_names_.empty()) {
      const std::string& name = remaining_names_.back();
      const bool is_entry_name = name != "." && name != "..";
      if (is_entry_name) {
        path_ = JoinPath(path_, name);
        is_verified = false;
      } else if (!is_verified && (name == ".." || remaining_names_.size() == 1)) {
        break;
      } else if (name == "..") {
        path_.resize(GetParentPath(path_).size());
      }
      remaining_names_.pop_back();
      if (is_entry_name && link_targets_ && !remaining_names_.empty()) {
        const auto link = link_targets_->find(path_);
        if (link != link_targets_->end()) return FollowLink(link->second);
      }
    }
    LookUpPath();
  }

  // `path_` is a link to `target`.
  void FollowLink(std::string_view target) {
    if (IsTrashPath(path_)) return FailLater(MakeArgumentError("the link is in the trash"));
    if (!CountLink()) return;
    path_.resize(GetParentPath(path_).size());
    FollowTarget(target);
  }

  // Returns false if the resolution fails.
  bool CountLink() {
    if (++link_count_ <= kMaxFollowedLinkCount) return true;
    FailLater(Status(ErrorCode::kLinkLoop,
                     fmt::format("it leads through more than {} symbolic links, last {}",
                                 kMaxFollowedLinkCount, QuoteText(path_))));
    return false;
  }

  void LookUpPath() {
    // The first lookup has the same deadline, and its error names the silent nodes.
    if (++lookup_count_ == 2) StartTimer();
    client_.Lookup(path_, {}, [self = shared_from_this()](Result<Entry> entry) {
      if (self->done_) self->HandleEntry(std::move(entry));
    });
  }

  void StartTimer() {
    EventLoop& loop = client_.core().loop();
    const Duration timeout = client_.core().dispatcher().timeout();
    timer_.emplace(loop).Start(
        std::max<Duration>(started_at_ + timeout - loop.Now(), 0ns),
        [this, timeout, abandonment = OperationScope::GetFlag()] {
          const OperationScope scope(abandonment);
          Fail(Status(ErrorCode::kUnavailable,
                      fmt::format("the timeout of {} ms passed during lookup {}, of {}",
                                  timeout / 1ms, lookup_count_, QuoteText(path_))));
        });
  }

  void HandleEntry(Result<Entry> entry) {
    const bool was_ascending =
        std::exchange(is_ascending_, entry.code() == ErrorCode::kNotDirectory);
    if (is_ascending_) {
      remaining_names_.emplace_back(GetBaseName(path_));
      path_.resize(GetParentPath(path_).size());
      return LookUpPath();
    }
    if (entry.code() == ErrorCode::kNotFound) return CompleteMissingPath(entry.status());
    if (!entry.ok()) return Fail(entry.status());
    if (remaining_names_.empty() && (!entry->is_symlink() || last_link_ == LastLink::kKeep))
      return Complete(ResolvedPath{std::move(path_), std::move(entry)});
    if (entry->is_symlink()) {
      const std::string target = *entry->GetAttributes().link_target;
      if (!remaining_names_.empty()) {
        if (!link_targets_) link_targets_ = std::make_shared<LinkTargets>();
        (*link_targets_)[path_] = target;
      }
      return FollowLink(target);
    }
    if (!entry->is_directory())
      return Fail(Status(ErrorCode::kNotDirectory, QuoteText(path_) + " is not a directory"));
    // A link that became a directory during the ascent counts too, which bounds the repetitions.
    if (!was_ascending || CountLink()) Descend();
  }

  void CompleteMissingPath(const Status& error) {
    const bool requires_directory = !remaining_names_.empty() && remaining_names_.front() == ".";
    for (; !remaining_names_.empty(); remaining_names_.pop_back()) {
      const std::string& name = remaining_names_.back();
      if (name == "..") return Fail(error);
      if (name != ".") path_ = JoinPath(path_, name);
    }
    if (requires_directory) path_ += "/.";
    Complete(ResolvedPath{std::move(path_), error});
  }

  void Fail(const Status& error) {
    Complete(AddContext("resolve_path " + QuoteText(original_path_), error));
  }

  // For an error that Start can reach without a lookup.
  void FailLater(Status error) {
    client_.core().RunLater(
        [self = shared_from_this(), error = std::move(error)] { self->Fail(error); });
  }

  void Complete(Result<ResolvedPath> result) {
    if (done_) std::exchange(done_, nullptr)(std::move(result));
  }

  AsyncClient& client_;
  const std::string original_path_;
  const LastLink last_link_;
  const TimePoint started_at_ = client_.core().loop().Now();
  std::shared_ptr<LinkTargets> link_targets_;  // May be null.
  ResultCallback<ResolvedPath> done_;          // Null after the result.
  std::optional<Timer> timer_;
  std::string path_;
  std::vector<std::string> remaining_names_;  // The next one is the last.
  size_t link_count_ = 0;
  size_t lookup_count_ = 0;
  bool is_ascending_ = false;
};

class ResolutionBatchRun final : public BatchRun {
 public:
  ResolutionBatchRun(AsyncClient& client, std::vector<std::string> paths, LastLink last_link,
                     ResultCallback<std::vector<Result<ResolvedPath>>> done)
      : BatchRun(client.core(), paths.size(), /*is_write=*/false),
        client_(client),
        paths_(std::move(paths)),
        last_link_(last_link),
        done_(std::move(done)) {
    results_.reserve(paths_.size());
  }

 private:
  void StartItem(size_t index) override {
    results_.emplace_back(Status(ErrorCode::kUnavailable));
    auto record_result = [this, index](Result<ResolvedPath> result) {
      if (result.code() == ErrorCode::kUnavailable && error_.ok()) {
        error_ = result.status();
        SkipRemainingItems();
      }
      results_[index] = std::move(result);
      CompleteItem();
    };
    std::make_shared<PathResolver>(client_, paths_[index], last_link_, link_targets_, record_result)
        ->Start();
  }

  void DeliverResults() override { error_.ok() ? done_(std::move(results_)) : done_(error_); }

  AsyncClient& client_;
  const std::vector<std::string> paths_;
  const LastLink last_link_;
  const std::shared_ptr<LinkTargets> link_targets_ = std::make_shared<LinkTargets>();
  ResultCallback<std::vector<Result<ResolvedPath>>> done_;
  std::vector<Result<ResolvedPath>> results_;
  Status error_;
};

}  // namespace

void ResolveLinks(AsyncClient& client, std::string_view path, LastLink last_link,
                  ResultCallback<ResolvedPath> done) {
  std::make_shared<PathResolver>(client, path, last_link, nullptr, std::move(done))->Start();
}

void ResolveLinksOfMany(AsyncClient& client, std::vector<std::string> paths, LastLink last_link,
                        ResultCallback<std::vector<Result<ResolvedPath>>> done) {
  BatchRun::Start(
      std::make_shared<ResolutionBatchRun>(client, std::move(paths), last_link, std::move(done)));
}

void AsyncClient::ResolvePath(std::string_view path, ResultCallback<std::string> done) {
  if (IsTrashPath(path)) {
    return core_->DeliverLater(std::move(done),
                               MakeArgumentError("resolve_path: the path is in the trash"));
  }
  ResolveLinks(*this, path, LastLink::kFollow,
               [path = std::string(path), done = std::move(done)](Result<ResolvedPath> resolved) {
                 if (!resolved.ok()) return done(resolved.status());
                 if (resolved->entry.ok()) return done(std::move(resolved->path));
                 done(AddContext("resolve_path " + QuoteText(path), resolved->entry.status()));
               });
}

}  // namespace ridgeway
