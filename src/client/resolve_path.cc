#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <deque>

#include "base/errors.h"
#include "base/path.h"
#include "client/client_core.h"

namespace ridgeway {
namespace {

// Looks up the longest possible path first, and its ancestors only after not_directory. So a path
// without a link takes one lookup, and no ancestor's shard or grant is needed.
class PathResolver : public std::enable_shared_from_this<PathResolver> {
 public:
  PathResolver(AsyncClient& client, std::string_view path, ResultCallback<std::string> done)
      : client_(client), original_path_(path), done_(std::move(done)) {}

  // Continues at `target`, which is absolute or relative to the directory `path_`.
  void FollowTarget(std::string_view target) {
    if (target.starts_with('/')) path_ = "/";
    std::vector<std::string> names = absl::StrSplit(std::string(target), '/', absl::SkipEmpty());
    if (target.ends_with('/')) names.emplace_back(".");
    remaining_names_.insert(remaining_names_.begin(), names.begin(), names.end());
    Descend();
  }

 private:
  // `path_` is a directory, and has no link. The parent of any longer path is not known before its
  // lookup, so this stops at "..". A final "." stays, since it requires a directory.
  void Descend() {
    bool is_verified = true;
    for (; !remaining_names_.empty(); remaining_names_.pop_front()) {
      const std::string& name = remaining_names_.front();
      if (name != "." && name != "..") {
        path_ = JoinPath(path_, name);
        is_verified = false;
      } else if (!is_verified && (name == ".." || remaining_names_.size() == 1)) {
        break;
      } else if (name == "..") {
        path_.resize(GetParentPath(path_).size());
      }
    }
    LookUpPath();
  }

  void LookUpPath() {
    client_.Lookup(path_, {}, [self = shared_from_this()](const Result<Entry>& entry) {
      self->HandleEntry(entry);
    });
  }

  void HandleEntry(const Result<Entry>& entry) {
    const bool was_ascending =
        std::exchange(is_ascending_, entry.code() == ErrorCode::kNotDirectory);
    if (is_ascending_) {
      remaining_names_.emplace_front(GetBaseName(path_));
      path_.resize(GetParentPath(path_).size());
      return LookUpPath();
    }
    if (!entry.ok()) return Fail(entry.status());
    if (!entry->is_symlink() && remaining_names_.empty()) return done_(path_);
    if (!entry->is_symlink() && !entry->is_directory()) {
      return Fail(Status(ErrorCode::kNotDirectory, QuoteText(path_) + " is not a directory"));
    }
    // A link that became a directory during the ascent counts too, which bounds the repetitions.
    if ((entry->is_symlink() || was_ascending) && ++link_count_ > kMaxFollowedLinkCount) {
      return Fail(Status(ErrorCode::kLinkLoop,
                         fmt::format("it leads through more than {} symbolic links, last {}",
                                     kMaxFollowedLinkCount, QuoteText(path_))));
    }
    if (entry->is_directory()) return Descend();
    path_.resize(GetParentPath(path_).size());
    FollowTarget(*entry->GetAttributes().link_target);
  }

  void Fail(const Status& error) {
    done_(AddContext("resolve_path " + QuoteText(original_path_), error));
  }

  AsyncClient& client_;
  const std::string original_path_;
  const ResultCallback<std::string> done_;
  std::string path_ = "/";
  std::deque<std::string> remaining_names_;
  size_t link_count_ = 0;
  bool is_ascending_ = false;
};

}  // namespace

void AsyncClient::ResolvePath(std::string_view path, ResultCallback<std::string> done) {
  Status status = NormalizePath(path).status();
  if (status.ok() && IsTrashPath(path)) status = MakeArgumentError("the path is in the trash");
  if (!status.ok()) return core_->DeliverLater(std::move(done), AddContext("resolve_path", status));
  std::make_shared<PathResolver>(*this, path, std::move(done))->FollowTarget(path);
}

}  // namespace ridgeway
