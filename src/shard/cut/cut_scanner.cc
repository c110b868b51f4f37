#include "shard/cut/cut_scanner.h"

#include <algorithm>

#include "base/errors.h"
#include "base/path.h"
#include "namespace/entry_version.h"
#include "namespace/operations/scan.h"
#include "protocol/page.h"
#include "protocol/scan_selector.h"

namespace ridgeway {
namespace {

// The event loop encrypts a page of this size in about 0.2 ms.
constexpr size_t kMaxPageBytes = 256 << 10;
constexpr size_t kMaxVisitedCount = 128 << 10;
// Bounds the recursion. A deeper directory gets a continuation.
constexpr size_t kMaxRelativePathBytes = 1024;
// Each in entries: the descent to a directory's first page, and the work for a long path or for
// many locations.
constexpr size_t kDirectoryCost = 4;
constexpr size_t kPathBytesPerEntryCost = 32;
constexpr size_t kLocationsPerEntryCost = 8;

using Relation = ScanSelector::Relation;

}  // namespace

class CutScanner::PageBuilder {
 public:
  PageBuilder(const CutScanner& scanner, const TreeImage& image, pb::CutReply& reply)
      : scanner_(scanner),
        tree_(image.tree),
        hash_seed_(image.hash_seed),
        selector_(scanner.request_.subtree_path(), scanner.request_.filter()),
        page_(*reply.mutable_page()),
        continuations_(*reply.mutable_continuations()),
        path_(scanner.path_) {
    const size_t count = scanner.request_.filter().max_visited_count();
    if (count != 0) max_visited_count_ = std::min(count, kMaxVisitedCount);
  }

  // Scans the directory `path_` from `cursor` up to `last_hash`. Returns false if the page filled
  // up first; a continuation then covers the rest of `cursor`.
  bool ScanDirectory(DirectoryKey key, const ScanCursor& cursor, NameHash last_hash) {
    const ScanSelector::Scope scope = selector_.GetScope(path_);
    EntryKey after{key, cursor.hash, cursor.name};
    if (!scope.child_name.empty()) {
      const NameHash hash = HashName(hash_seed_, scope.child_name);
      if (hash < cursor.hash || hash > last_hash) return true;
      if (hash > cursor.hash) after = {key, hash};
      last_hash = hash;
    }
    bool is_finished = true;
    const auto visit_entry = [&](const EntryKey& entry_key, const StoredEntry& entry) {
      if (!scope.child_name.empty() && entry_key.name != scope.child_name) return true;
      VisitEntry(scope, entry_key.name, entry);
      if (!IsFull() || IsLastEntry(entry_key, last_hash)) return true;
      AppendPageContinuation(
          GetRelativePath(),
          {cursor.directory_id, entry_key.hash, entry_key.name, cursor.last_hash}, continuations_);
      return is_finished = false;
    };
    const auto needs_name = [&](const StoredEntry& entry) {
      const Entry& attributes = entry.attributes;
      visited_count_ += 1 + attributes.locations.size() / kLocationsPerEntryCost;
      if (attributes.is_directory() || IsFull() || selector_.MayBeSelected(scope, attributes))
        return true;
      AddToTotals(scope, attributes);
      return false;
    };
    tree_.Scan(after, last_hash, visit_entry, needs_name);
    return is_finished;
  }

  // Attributes the omitted entries since the last call to the directory `path_`.
  void FlushTotals() {
    if (totals_.file_count + totals_.directory_count == 0) return;
    SelectDirectory();
    AppendPageTotals(std::exchange(totals_, {}), page_);
  }

  bool has_attributes() const { return has_attributes_; }

 private:
  std::string_view GetRelativePath() const {
    return ridgeway::GetRelativePath(path_, scanner_.path_);
  }

  bool IsFull() const {
    return visited_count_ >= max_visited_count_ ||
           page_.size() + continuations_.size() >= kMaxPageBytes;
  }

  // Without this test, a full page would leave an empty continuation for each level of a chain of
  // directories.
  bool IsLastEntry(const EntryKey& key, NameHash last_hash) const {
    bool is_last = true;
    tree_.Scan(key, last_hash,
               [&](const EntryKey&, const StoredEntry&) { return is_last = false; });
    return is_last;
  }

  void SelectDirectory() {
    if (!std::exchange(is_path_current_, true)) AppendPageDirectory(GetRelativePath(), page_);
  }

  void AddToTotals(const ScanSelector::Scope& scope, const Entry& entry) {
    if (scope.relation == Relation::kInside && scanner_.request_.filter().has_sum_depth())
      AddToWalkTotals(entry, totals_);
  }

  void VisitEntry(const ScanSelector::Scope& scope, std::string_view name,
                  const StoredEntry& entry) {
    const Entry& attributes = entry.attributes;
    const bool is_selected = selector_.IsSelected(scope, name, attributes);
    if (is_selected) {
      SelectDirectory();
      visited_count_ += path_.size() / kPathBytesPerEntryCost;  // The reader joins the two.
      has_attributes_ |= !attributes.attribute_block.empty();
      AppendPageEntry(name, attributes, page_, ComputeVersionBase(hash_seed_, attributes.id));
    } else {
      AddToTotals(scope, attributes);
    }
    if (attributes.is_directory()) VisitSubdirectory(name, entry, /*has_own_totals=*/is_selected);
  }

  void VisitSubdirectory(std::string_view name, const StoredEntry& entry, bool has_own_totals) {
    if (has_own_totals) FlushTotals();
    const size_t parent_size = path_.size();
    path_.append(IsRootPath(path_) ? "" : "/").append(name);
    const ScanCursor cursor{.directory_id = entry.attributes.id};
    if (entry.delegated || IsFull() || GetRelativePath().size() > kMaxRelativePathBytes) {
      AppendPageContinuation(GetRelativePath(), cursor, continuations_);
    } else {
      is_path_current_ = false;
      ScanDirectory(entry.children_key, cursor, kMaxNameHash);
      if (has_own_totals) FlushTotals();
      is_path_current_ = false;
    }
    visited_count_ += kDirectoryCost + path_.size() / kPathBytesPerEntryCost;
    path_.resize(parent_size);
  }

  const CutScanner& scanner_;
  const EntryTree& tree_;
  const uint64_t hash_seed_;
  const ScanSelector selector_;
  std::string& page_;
  std::string& continuations_;
  std::string path_;
  bool is_path_current_ = true;
  bool has_attributes_ = false;
  size_t visited_count_ = 0;
  size_t max_visited_count_ = kMaxVisitedCount;
  WalkTotals totals_;
};

Result<CutScanner> CutScanner::Create(pb::CutRequest request) {
  ByteReader reader(request.walk());
  Request walk;
  if (request.subtree_path().empty()) request.set_subtree_path("/");
  const std::string& unfiltered_path = request.filter().unfiltered_path();
  if (!DecodeRequest(reader, walk) || walk.operation != Operation::kWalk ||
      !IsCanonicalPath(walk.path) || !IsCanonicalPath(request.subtree_path()) ||
      !(unfiltered_path.empty() || IsCanonicalPath(unfiltered_path))) {
    return MakeArgumentError("the walk request of a cut is malformed");
  }
  if (ScanSelector(request.subtree_path(), request.filter()).GetScope(walk.path).relation ==
      Relation::kUnrelated) {
    return MakeArgumentError("directory {} is unrelated to the subtree {}", QuoteExcerpt(walk.path),
                             QuoteExcerpt(request.subtree_path()));
  }
  CutScanner scanner;
  scanner.accepts_attributes_ = walk.accepts_attributes;
  scanner.reports_directory_id_ = walk.cursor.directory_id == 0 && request.has_filter();
  scanner.path_ = walk.path;
  scanner.requested_range_ = {walk.cursor.hash, walk.cursor.last_hash};
  scanner.cursor_name_ = walk.cursor.name;
  scanner.request_ = std::move(request);
  return scanner;
}

Result<pb::CutReply> CutScanner::ScanPage(const TreeImage& image) const {
  const auto directory = image.FindDirectory({path_, requested_range_.first});
  if (!directory) {
    return Status(ErrorCode::kNotFound, fmt::format("the cut of shard {} has no directory {}",
                                                    image.shard, QuoteExcerpt(path_)));
  }
  pb::CutReply reply;
  PageBuilder builder(*this, image, reply);
  const ScanCursor cursor{directory->id, requested_range_.first, cursor_name_,
                          requested_range_.last};
  const NameHash last_hash = std::min(cursor.last_hash, directory->children.range.last);
  if (builder.ScanDirectory(directory->children.directory, cursor, last_hash) &&
      last_hash < cursor.last_hash) {
    AppendPageContinuation("", {directory->id, last_hash + 1, "", cursor.last_hash},
                           *reply.mutable_continuations());
  }
  builder.FlushTotals();
  if (reports_directory_id_) AppendPageWalkRoot(directory->id, *reply.mutable_continuations());
  // A backup of release 0.2.0 would turn each link into an empty file.
  if (builder.has_attributes() && !accepts_attributes_) {
    return Status(ErrorCode::kVersionMismatch,
                  "the namespace has attributes, links or seals, which this command would omit; "
                  "upgrade the command");
  }
  if (!request_.has_filter()) {
    reply.mutable_page()->append(reply.continuations());
    reply.clear_continuations();
  }
  return reply;
}

}  // namespace ridgeway
