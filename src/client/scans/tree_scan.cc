#include "client/scans/tree_scan.h"

#include <list>

#include "base/attribute_block.h"
#include "base/check.h"
#include "base/name_hash.h"
#include "base/path.h"
#include "client/client_core.h"
#include "client/scans/list_filters.h"
#include "client/scans/scan_frontier.h"
#include "protocol/page.h"

namespace ridgeway {
namespace {

// Bounds the pages that are requested or unread. Filtered pages are nearly empty.
constexpr size_t kMaxPageCount = 16;
constexpr size_t kMaxFilteredPageCount = 64;

// A scan opens connections only after it has read this much, which costs more than the handshakes.
// Until then, the pages in flight must fit into the default receive buffer of a datagram socket.
constexpr size_t kMinStreamScanBytes = 4 << 20;
constexpr size_t kDatagramBufferBytes = 192 << 10;
constexpr size_t kInitialPageCount = kDatagramBufferBytes / kMaxReplyFrameBytes;

// A scan fails after this many attempts to read a directory or to show that it has gone.
constexpr uint32_t kMaxMissCount = 64;

bool IsMissingDirectory(ErrorCode error) {
  return error == ErrorCode::kNotFound || error == ErrorCode::kNotDirectory;
}

std::string_view GetAncestorPath(const ScanRange& range) {
  return std::string_view(range.path).substr(0, range.ancestor_path_bytes);
}

std::string_view GetCheckedName(const ScanRange& range) {
  return GetFirstComponent(GetRelativePath(range.path, GetAncestorPath(range)));
}

struct ScanRequest {
  Operation operation = Operation::kWalk;
  WalkFilter filter = WalkFilter::kAllEntries;
  uint32_t server = 0;
  uint64_t limit = 0;
  ListPart part;            // Of the root's children.
  std::string name_prefix;  // Requires kList.
  bool stops_after_first_page = false;
};

// Shared with the calls in flight, which may outlive the AsyncScan.
class TreeScan : public std::enable_shared_from_this<TreeScan> {
 public:
  TreeScan(ClientCore& core, std::string_view path, const ScanRequest& request)
      : core_(core), request_(request) {
    Result<std::string> canonical_path = NormalizePath(path);
    if (!canonical_path.ok()) {
      error_ = AddOperationName(request.operation, canonical_path.status());
      return;
    }
    root_path_ = *std::move(canonical_path);
    const Result<HashRange> hashes = GetListedHashes(request.part, request.name_prefix);
    if (!hashes.ok()) {
      error_ = AddOperationName(request.operation, hashes.status());
      return;
    }
    frontier_.PushRange({.path = root_path_, .hash = hashes->first, .last_hash = hashes->last});
  }

  const DiskUsage& usage() const { return usage_; }
  EntryId root_id() const { return root_id_; }
  bool has_unread_ranges() const { return !frontier_.IsEmpty(); }

  void ReadPage(ResultCallback<EntryPage> done) {
    RIDGEWAY_CHECK(!reader_);
    reader_ = std::move(done);
    read_started_at_ = core_.loop().Now();
    if (!request_.name_prefix.empty() && error_.ok() && !sends_prefix_) return QueryPrefixSupport();
    ContinueRead();
  }

  void Cancel() {
    reader_ = nullptr;
    error_ = Status(ErrorCode::kUnavailable, "the scan was cancelled");
  }

 private:
  void ContinueRead() {
    RequestPages();
    if (HasResult()) core_.RunLater([self = shared_from_this()] { self->DeliverResult(); });
  }

  void QueryPrefixSupport() {
    core_.cluster_properties().GetProperties(
        kAttributeFeatureVersion,
        [self = shared_from_this()](const Result<ClusterProperties>& properties) {
          if (!properties.ok())
            self->error_ = AddOperationName(Operation::kList, properties.status());
          self->sends_prefix_ =
              properties.ok() && properties->feature_version >= kAttributeFeatureVersion;
          if (self->reader_) self->ContinueRead();
        });
  }

  bool IsLimitReached() const { return request_.limit != 0 && entry_count_ >= request_.limit; }
  bool HasRanges() const {
    return error_.ok() && !IsLimitReached() && !frontier_.IsEmpty() &&
           !(request_.stops_after_first_page && received_bytes_ > 0);
  }
  bool HasResult() const {
    return !pages_.empty() || !error_.ok() || (call_count_ == 0 && !HasRanges());
  }

  void DeliverResult() {
    if (!reader_ || !HasResult()) return;
    const ResultCallback<EntryPage> done = std::exchange(reader_, nullptr);
    if (pages_.empty()) return done(error_.ok() ? Result(EntryPage()) : error_);
    EntryPage page = std::move(pages_.front());
    pages_.pop_front();
    RequestPages();
    done(std::move(page));
  }

  bool UsesStreams() const {
    return received_bytes_ >= kMinStreamScanBytes && request_.filter != WalkFilter::kTotalsOnly;
  }

  size_t GetMaxPageCount() const {
    if (request_.limit != 0) return 1;
    const size_t max_count = request_.filter == WalkFilter::kAllEntries && sends_prefix_ != true
                                 ? kMaxPageCount
                                 : kMaxFilteredPageCount;
    if (UsesStreams() || request_.filter == WalkFilter::kTotalsOnly) return max_count;
    return std::min(max_count, datagram_page_count_);
  }

  void RecordPageSize(size_t page_bytes) {
    received_bytes_ += page_bytes;
    datagram_page_count_ = std::clamp(kDatagramBufferBytes / (page_bytes + 1), kInitialPageCount,
                                      datagram_page_count_ + 1);
  }

  // Otherwise each overdue page that a shard admits would add several pages of the highest
  // priority.
  void RecordPageLatency(const Call& call) {
    const TimePoint now = core_.loop().Now();
    if (now - call.progress.started_at > Call::kOverdueAge ||
        (call.is_deferred && !call.IsNextPage())) {
      overdue_until_ = now + Call::kOverdueAge;
    }
  }

  uint32_t GetMaxEntryCount() const {
    if (request_.limit == 0 || sends_prefix_ == false) return page_entry_limit_.value_or(0);
    return std::min<uint64_t>(request_.limit - entry_count_,
                              page_entry_limit_.value_or(UINT32_MAX));
  }

  // RetryPolicy reduces Request::max_entry_count from `initial_count` to `final_count` after
  // timeouts. The next pages start at that size, and grow by an eighth each.
  void UpdatePageEntryLimit(uint32_t initial_count, uint32_t final_count) {
    constexpr uint32_t kMaxLimit = 2048;
    if (final_count != initial_count) {
      page_entry_limit_ = final_count;
    } else if (page_entry_limit_) {
      *page_entry_limit_ += *page_entry_limit_ / 8 + 1;
      if (*page_entry_limit_ > kMaxLimit) page_entry_limit_.reset();
    }
  }

  void RequestPages() {
    const size_t max_page_count = GetMaxPageCount();
    while (HasRanges() && call_count_ + pages_.size() < max_page_count) {
      RequestPage(frontier_.PopRange(max_page_count - call_count_ - pages_.size()));
    }
  }

  void RequestPage(ScanRange range) {
    const bool is_check = range.ancestor_path_bytes != 0;
    if (is_check && !hash_seed_) return QueryHashSeed(std::move(range));
    const ScanRange& requested = is_check ? GetCheckRange(range) : range;
    const Result<Call*> created =
        core_.CreateUncheckedCall(is_check ? Operation::kList : request_.operation, requested.path);
    if (!created.ok()) {
      error_ = created.status();
      return;
    }
    Call& call = **created;
    call.argument = requested.name;
    call.request.cursor = {requested.directory_id, requested.hash, call.argument,
                           requested.last_hash};
    if (sends_prefix_ == true) call.request.extensions = {kNamePrefixExtension, prefix_field_};
    if (!is_check) call.request.filter = request_.filter;
    call.request.server = request_.server;
    const uint32_t max_entry_count = call.request.max_entry_count = GetMaxEntryCount();
    call.prefers_stream = call_count_++ > 0 && UsesStreams();
    call.is_deferred = core_.loop().Now() < overdue_until_;
    call.done = [self = shared_from_this(), range = std::move(range), max_entry_count](
                    Call& call, const Reply& reply) mutable {
      --self->call_count_;
      self->RecordPageLatency(call);
      self->UpdatePageEntryLimit(max_entry_count, call.request.max_entry_count);
      if (self->error_.ok()) self->error_ = self->HandleReply(std::move(range), call, reply);
      self->RequestPages();
      self->DeliverResult();
    };
    core_.dispatcher().StartCall(call);
  }

  void QueryHashSeed(ScanRange range) {
    ++call_count_;
    core_.cluster_properties().GetProperties(
        0, [self = shared_from_this(), range = std::move(range),
            start_time = core_.loop().Now()](const Result<ClusterProperties>& properties) mutable {
          --self->call_count_;
          if (properties.ok()) {
            self->hash_seed_ = properties->hash_seed;
          } else if (self->error_.ok() && !self->CanRepeat(properties.code(), start_time)) {
            self->error_ = AddOperationName(Operation::kWalk, properties.status());
          }
          self->frontier_.PushRange(std::move(range));
          self->ContinueRead();
        });
  }

  // A request also misses its directory while the root or an ancestor of it is away. So the scan
  // follows the path from the root, and lists one child of each ancestor by that ancestor's id. It
  // skips the range only if such a page shows that the path no longer leads to the directory.
  ScanRange GetCheckRange(const ScanRange& range) const {
    const NameHash hash = HashName(*hash_seed_, GetCheckedName(range));
    return {.path = std::string(GetAncestorPath(range)),
            .directory_id = range.ancestor_id,
            .hash = hash,
            .last_hash = hash};
  }

  Status StartCheck(ScanRange range) {
    if (++range.miss_count > kMaxMissCount) {
      return AddOperationName(
          Operation::kWalk, Status(ErrorCode::kNotFound,
                                   QuoteText(range.path) + " or an ancestor keeps being renamed"));
    }
    range.ancestor_path_bytes = root_path_.size();
    range.ancestor_id = root_id_;
    frontier_.PushRange(std::move(range));
    return Status();
  }

  Status ContinueCheck(ScanRange range, const Call& call, std::string_view payload) {
    const std::string_view name = GetCheckedName(range);
    EntryId child_id = 0;
    bool is_complete = true;
    PageItem item;
    for (ByteReader reader(payload); !reader.empty();) {
      if (!DecodePageItem(reader, item)) return MakeMalformedReplyError(call);
      is_complete &= item.kind != PageItem::Kind::kContinuation;
      if (item.kind == PageItem::Kind::kEntry && item.text == name && item.entry.is_directory())
        child_id = item.entry.id;
    }
    if (child_id == 0) return is_complete ? Status() : StartCheck(std::move(range));
    const size_t child_path_bytes = JoinPath(GetAncestorPath(range), name).size();
    const bool is_last_level = child_path_bytes == range.path.size();
    if (is_last_level && child_id != range.directory_id) return Status();
    // A rename takes as long as a request, so a fixed sequence could see the child in each check
    // and miss it in each next request. After a second miss, a check is thus repeated at random.
    if (range.miss_count == 1 || core_.loop().GenerateRandom() % 2 == 0) {
      range.ancestor_path_bytes = is_last_level ? 0 : child_path_bytes;
      range.ancestor_id = child_id;
    }
    frontier_.PushRange(std::move(range));
    return Status();
  }

  // The timeout counts while the reader waits. A blocking client's loop does not run otherwise.
  bool CanRepeat(ErrorCode error, TimePoint start_time) const {
    return error == ErrorCode::kUnavailable && (!reader_ || start_time < read_started_at_);
  }

  Status HandleReply(ScanRange range, Call& call, const Reply& reply) {
    const uint32_t change_count = core_.dispatcher().cluster_change_count();
    if (std::exchange(cluster_change_count_, change_count) != change_count && received_bytes_ > 0) {
      return MakeCallError(call,
                           {.error = ErrorCode::kUnavailable, .payload = kClusterReplacedMessage});
    }
    if (reply.error == ErrorCode::kOk && range.ancestor_path_bytes != 0)
      return ContinueCheck(std::move(range), call, reply.payload);
    if (reply.error == ErrorCode::kOk) {
      RecordPageSize(reply.payload.size());
      return DecodePage(range, reply.payload) ? Status() : MakeMalformedReplyError(call);
    }
    if (IsMissingDirectory(reply.error) && call.path != root_path_)
      return StartCheck(std::move(range));
    if (!CanRepeat(reply.error, call.progress.started_at)) return MakeScanError(call, reply);
    frontier_.PushRange(std::move(range));
    return Status();
  }

  // The call of a check is no walk.
  Status MakeScanError(Call& call, const Reply& reply) const {
    call.request.operation = request_.operation;
    return MakeCallError(call, reply);
  }

  bool DecodePage(const ScanRange& range, std::string_view payload) {
    ByteReader reader(payload);
    std::string directory = range.path;
    EntryPage page;
    PageItem item;
    while (!reader.empty() && !IsLimitReached()) {
      if (!DecodePageItem(reader, item)) return false;
      switch (item.kind) {
        case PageItem::Kind::kEntry:
        case PageItem::Kind::kEntryWithAttributes:
          if (!item.text.starts_with(request_.name_prefix)) break;
          page.push_back({request_.operation == Operation::kList ? std::string(item.text)
                                                                 : JoinPath(directory, item.text),
                          std::move(item.entry)});
          ++entry_count_;
          break;
        case PageItem::Kind::kDirectory:
          directory = JoinPath(range.path, item.text);
          break;
        case PageItem::Kind::kContinuation:
          if (item.cursor.hash > item.cursor.last_hash) return false;
          frontier_.PushRange(GetContinuationRange(range, item));
          break;
        case PageItem::Kind::kTotals:
          usage_.file_count += item.totals.file_count;
          usage_.directory_count += item.totals.directory_count;
          usage_.exact_size_bytes += item.totals.size_bytes;
          usage_.size_bytes = std::min<ByteTotal>(usage_.exact_size_bytes, UINT64_MAX);
          break;
        case PageItem::Kind::kWalkRoot:
          root_id_ = item.cursor.directory_id;
          break;
      }
    }
    if (!page.empty()) pages_.push_back(std::move(page));
    return true;
  }

  ClientCore& core_;
  TimePoint overdue_until_;
  const ScanRequest request_;
  std::string root_path_;
  EntryId root_id_ = 0;                // Set by the first page of a walk.
  std::optional<bool> sends_prefix_;   // False if the cluster cannot filter the names.
  std::optional<uint64_t> hash_seed_;  // Requested for the first check.
  const std::string prefix_field_ = EncodePrefixField(request_.name_prefix);
  ScanFrontier frontier_;
  size_t call_count_ = 0;
  size_t received_bytes_ = 0;
  uint32_t cluster_change_count_ = 0;  // At the last reply.
  size_t datagram_page_count_ = kInitialPageCount;
  std::optional<uint32_t> page_entry_limit_;
  std::list<EntryPage> pages_;
  uint64_t entry_count_ = 0;
  DiskUsage usage_;
  Status error_;
  ResultCallback<EntryPage> reader_;
  TimePoint read_started_at_;
};

class ScanHandle : public AsyncScan {
 public:
  ScanHandle(ClientCore& core, std::string_view path, const ScanRequest& request)
      : scan_(std::make_shared<TreeScan>(core, path, request)) {}
  ~ScanHandle() override { scan_->Cancel(); }

  void ReadPage(ResultCallback<EntryPage> done) override { scan_->ReadPage(std::move(done)); }

 private:
  std::shared_ptr<TreeScan> scan_;
};

// The scan's calls own it, and `links` moves from one page's callback to the next.
void CollectLinks(TreeScan& scan, TreeLinks links, ResultCallback<TreeLinks> done) {
  scan.ReadPage(
      [&scan, links = std::move(links), done = std::move(done)](Result<EntryPage> page) mutable {
        if (!page.ok()) return done(page.status());
        links.usage = scan.usage();
        if (page->empty()) return done(std::move(links));
        for (NamedEntry& item : *page) {
          if (item.entry.is_symlink()) links.paths.push_back(std::move(item.name));
        }
        CollectLinks(scan, std::move(links), std::move(done));
      });
}

}  // namespace

std::unique_ptr<AsyncScan> CreateListScan(ClientCore& core, std::string_view path,
                                          const ListOptions& options) {
  return std::make_unique<ScanHandle>(core, path,
                                      ScanRequest{.operation = Operation::kList,
                                                  .limit = options.limit,
                                                  .part = options.part,
                                                  .name_prefix = options.prefix});
}

std::unique_ptr<AsyncScan> CreateWalkScan(ClientCore& core, std::string_view path,
                                          const WalkOptions& options) {
  return std::make_unique<ScanHandle>(
      core, path,
      ScanRequest{.filter = options.server ? WalkFilter::kFilesOnServer : WalkFilter::kAllEntries,
                  .server = options.server.value_or(0),
                  .part = options.part});
}

// The pages have no entries, so the first one that is delivered is the end.
void CountDiskUsage(ClientCore& core, std::string_view path, ResultCallback<DiskUsage> done) {
  const auto scan =
      std::make_shared<TreeScan>(core, path, ScanRequest{.filter = WalkFilter::kTotalsOnly});
  scan->ReadPage([&usage = scan->usage(), done = std::move(done)](const Result<EntryPage>& page) {
    done(page.ok() ? Result(usage) : page.status());
  });
}

void ListLinks(ClientCore& core, std::string_view path, ResultCallback<TreeLinks> done) {
  core.cluster_properties().GetProperties(
      kLinkFilterFeatureVersion, [&core, path = std::string(path), done = std::move(done)](
                                     const Result<ClusterProperties>& properties) mutable {
        if (!properties.ok()) return done(AddOperationName(Operation::kWalk, properties.status()));
        const WalkFilter filter = properties->feature_version >= kLinkFilterFeatureVersion
                                      ? WalkFilter::kLinks
                                      : WalkFilter::kAllEntries;
        const auto scan = std::make_shared<TreeScan>(core, path, ScanRequest{.filter = filter});
        CollectLinks(*scan, {}, std::move(done));
      });
}

void ReadSmallTree(ClientCore& core, std::string_view path, WalkFilter filter, uint32_t server,
                   ResultCallback<std::optional<SmallTree>> done) {
  const auto scan = std::make_shared<TreeScan>(
      core, path, ScanRequest{.filter = filter, .server = server, .stops_after_first_page = true});
  scan->ReadPage([&scan = *scan, done = std::move(done)](Result<EntryPage> page) {
    if (!page.ok()) return done(page.status());
    if (scan.has_unread_ranges()) return done(std::optional<SmallTree>());
    done(std::optional(SmallTree{*std::move(page), scan.usage(), scan.root_id()}));
  });
}

}  // namespace ridgeway
