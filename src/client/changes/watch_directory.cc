#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/client_core.h"
#include "protocol/change_cursor.h"

// The contents of a watch's cursor are the directory's path, and each child's name and entry.
namespace ridgeway {
namespace {

constexpr size_t kMaxChildCount = 1000;
constexpr Duration kMinInterval = 10ms;
constexpr Duration kMaxDuration = 24h * 365;

using Children = std::map<std::string, Entry>;

std::string FormatWatchCursor(std::string_view path, const Children& children) {
  std::string contents;
  AppendBytes(path, contents);
  std::string encoded_entry;
  for (const auto& [name, entry] : children) {
    encoded_entry.clear();
    AppendReplyEntry(entry, encoded_entry, /*version_base=*/0);
    AppendBytes(name, contents);
    AppendBytes(encoded_entry, contents);
  }
  return WrapCursor(CursorFormat::kWatch, contents);
}

Result<Children> ParseWatchCursor(std::string_view path, std::string_view cursor) {
  RIDGEWAY_ASSIGN_OR_RETURN(contents, UnwrapCursor(CursorFormat::kWatch, cursor));
  ByteReader reader(contents);
  if (reader.ReadBytes() != path) return MakeArgumentError("the cursor is of another directory");
  Children children;
  while (!reader.empty()) {
    Entry& entry = children[std::string(reader.ReadBytes())];
    if (!DecodeReplyEntry(reader.ReadBytes(), entry))
      return MakeArgumentError("the cursor is damaged");
  }
  return children;
}

// Removals come first, so that a replay finds each name free.
std::vector<Change> CompareChildren(std::string_view path, const Children& before,
                                    const Children& after) {
  using enum Change::Kind;
  std::vector<Change> changes;
  for (const auto& [name, entry] : before) {
    const auto successor = after.find(name);
    // As in the feed, the create of a file replaces another file.
    if (successor != after.end() &&
        (successor->second.id == entry.id ||
         (!entry.is_directory() && !successor->second.is_directory()))) {
      continue;
    }
    changes.push_back({.kind = entry.is_directory() ? kRmdir : kDelete,
                       .path = JoinPath(path, name),
                       .entry = entry});
  }
  for (const auto& [name, entry] : after) {
    const auto predecessor = before.find(name);
    const bool is_new = predecessor == before.end() || predecessor->second.id != entry.id;
    if (!is_new && predecessor->second.version == entry.version) continue;
    const Change::Kind creation = entry.is_directory() ? kMkdir : kCreate;
    changes.push_back(
        {.kind = is_new ? creation : kUpdate, .path = JoinPath(path, name), .entry = entry});
  }
  return changes;
}

// The client owns it until it has called `done`.
class DirectoryWatch {
 public:
  DirectoryWatch(AsyncClient& client, WatchOptions options, ResultCallback<ChangeBatch> done)
      : client_(client),
        options_(std::move(options)),
        done_(std::move(done)),
        timer_(client.core().loop()) {}

  void Start(std::string_view path) {
    path_ = path;
    if (const Status status = Initialize(); !status.ok())
      return timer_.Start(0ns, [this, status] { Complete(status); });
    before_ ? ScheduleListing() : ListChildren();
  }

 private:
  Status Initialize() {
    if (options_.interval < kMinInterval)
      return MakeArgumentError("interval is below the minimum of {} ms", kMinInterval / 1ms);
    if (options_.timeout.value_or(0ns) < 0ns) return MakeArgumentError("timeout is negative");
    if (options_.timeout) deadline_ = loop().Now() + std::min(*options_.timeout, kMaxDuration);
    RIDGEWAY_ASSIGN_OR_RETURN(canonical_path, NormalizePath(path_));
    path_ = std::move(canonical_path);
    if (options_.cursor.empty()) return {};
    RIDGEWAY_ASSIGN_OR_RETURN(children, ParseWatchCursor(path_, options_.cursor));
    before_ = std::move(children);
    return {};
  }

  EventLoop& loop() { return client_.core().loop(); }

  // The jitter keeps the watchers of a job from polling at one instant.
  void ScheduleListing() {
    const Duration interval = std::min(options_.interval, kMaxDuration);
    Duration delay = interval / 2 + loop().GenerateDuration(interval);
    if (deadline_) delay = std::clamp(*deadline_ - loop().Now(), 0ns, delay);
    timer_.Start(delay, [this] { ListChildren(); });
  }

  void ListChildren() {
    const OperationScope scope(abandonment_);
    const bool is_last = deadline_ && loop().Now() >= *deadline_;
    client_.ListPage(path_, {.limit = kMaxChildCount + 1},
                     [this, is_last](Result<DirectoryPage> page) {
                       if (!page.ok()) return Complete(page.status());
                       HandleListing(std::move(page->entries), is_last);
                     });
  }

  void HandleListing(EntryPage entries, bool is_last) {
    if (entries.size() > kMaxChildCount) {
      return Complete(MakeArgumentError(
          "it has more than {} children; watch a smaller directory, or poll a marker file",
          kMaxChildCount));
    }
    Children children;
    for (NamedEntry& child : entries) children[std::move(child.name)] = std::move(child.entry);
    std::vector<Change> changes;
    if (before_) changes = CompareChildren(path_, *before_, children);
    if (before_ && changes.empty() && !is_last) return ScheduleListing();
    Complete(ChangeBatch{std::move(changes), FormatWatchCursor(path_, children)});
  }

  void Complete(Result<ChangeBatch> result) {
    if (!result.ok()) result = AddContext("watch_directory " + QuoteText(path_), result.status());
    const ResultCallback<ChangeBatch> done = std::move(done_);
    const OperationScope scope(abandonment_);
    client_.core().ReleaseState(this);
    done(std::move(result));
  }

  AsyncClient& client_;
  const WatchOptions options_;
  ResultCallback<ChangeBatch> done_;
  const AbandonmentFlag abandonment_ = OperationScope::GetFlag();
  std::string path_;
  std::optional<TimePoint> deadline_;
  std::optional<Children> before_;
  Timer timer_;
};

}  // namespace

void AsyncClient::WatchDirectory(std::string_view path, WatchOptions options,
                                 ResultCallback<ChangeBatch> done) {
  const auto watch = std::make_shared<DirectoryWatch>(*this, std::move(options), std::move(done));
  core_->RetainState(watch);
  watch->Start(path);
}

}  // namespace ridgeway
