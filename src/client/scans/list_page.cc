#include <xxhash.h>

#include "base/attribute_block.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/client_core.h"
#include "client/scans/list_filters.h"
#include "protocol/cursor_coding.h"
#include "protocol/page.h"

// A page's cursor is a format version (1 byte), the cluster's fingerprint (8), the first hash of
// its part (4), a checksum of its prefix (4), a ScanCursor, and a checksum of all that (4).
// Programs store cursors, so a later release must accept this format.
namespace ridgeway {
namespace {

constexpr uint8_t kCursorFormatVersion = 1;

uint32_t ComputeChecksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// The seed decides the order of the names, and is new in a restored cluster.
uint64_t ComputeFingerprint(uint64_t hash_seed) {
  return XXH3_64bits(&hash_seed, sizeof(hash_seed));
}

class PageReader : public std::enable_shared_from_this<PageReader> {
 public:
  PageReader(ClientCore& core, std::string_view path, ListPageOptions options,
             ResultCallback<DirectoryPage> done)
      : core_(core), path_(path), options_(std::move(options)), done_(std::move(done)) {}

  void Start() {
    core_.cluster_properties().GetProperties(
        options_.prefix.empty() ? 0 : kAttributeFeatureVersion,
        [self = shared_from_this()](const Result<ClusterProperties>& properties) {
          const Status status =
              properties.ok() ? self->Initialize(*properties) : properties.status();
          if (status.ok()) return self->RequestEntries();
          self->core_.DeliverLater(self->done_,
                                   AddContext("list_page " + QuoteText(self->path_), status));
        });
  }

 private:
  Status Initialize(const ClusterProperties& properties) {
    if (options_.limit == 0) return MakeArgumentError("limit is 0; the minimum is 1");
    RIDGEWAY_ASSIGN_OR_RETURN(hashes, GetListedHashes(options_.part, options_.prefix));
    first_hash_ = hashes.first;
    position_ = {.hash = hashes.first, .last_hash = hashes.last};
    fingerprint_ = ComputeFingerprint(properties.hash_seed);
    cluster_change_count_ = core_.dispatcher().cluster_change_count();
    sends_prefix_ =
        !options_.prefix.empty() && properties.feature_version >= kAttributeFeatureVersion;
    return options_.cursor.empty() ? Status() : ParseCursor(options_.cursor);
  }

  Status ParseCursor(std::string_view cursor) {
    ByteReader reader(cursor);
    const auto version = reader.ReadFixed<uint8_t>();
    const auto fingerprint = reader.ReadFixed<uint64_t>();
    const auto first_hash = reader.ReadFixed<NameHash>();
    const auto prefix_checksum = reader.ReadFixed<uint32_t>();
    const ScanCursor position = DecodeCursor(reader);
    const uint32_t checksum =
        ComputeChecksum(cursor.substr(0, cursor.size() - reader.remaining().size()));
    if (reader.ReadFixed<uint32_t>() != checksum || !reader.ok() || !reader.empty() ||
        version != kCursorFormatVersion) {
      return MakeArgumentError("the cursor is damaged, or is not from a listing");
    }
    if (fingerprint != fingerprint_) {
      return MakeArgumentError(
          "the cursor is from another cluster, whose names have another order");
    }
    if (first_hash != first_hash_ || position.last_hash != position_.last_hash ||
        prefix_checksum != ComputeChecksum(options_.prefix)) {
      return MakeArgumentError("the cursor is from a listing with another part or prefix");
    }
    SetPosition(position);
    return {};
  }

  std::string FormatCursor() const {
    std::string cursor;
    AppendFixed(kCursorFormatVersion, cursor);
    AppendFixed(fingerprint_, cursor);
    AppendFixed(first_hash_, cursor);
    AppendFixed(ComputeChecksum(options_.prefix), cursor);
    AppendCursor(position_, cursor);
    AppendFixed(ComputeChecksum(cursor), cursor);
    return cursor;
  }

  void SetPosition(const ScanCursor& position) {
    position_ = position;
    position_.name = last_name_ = position.name;
  }

  void RequestEntries() {
    const Result<Call*> call = core_.CreateCall(Operation::kList, path_);
    if (!call.ok()) return core_.DeliverLater(done_, call.status());
    Request& request = (*call)->request;
    request.cursor = position_;
    if (sends_prefix_) request.extensions = {kNamePrefixExtension, prefix_field_};
    request.max_entry_count = std::min<uint64_t>(options_.limit - page_.entries.size(), UINT32_MAX);
    (*call)->done = [self = shared_from_this()](const Call& call, const Reply& reply) {
      self->HandleReply(call, reply);
    };
    core_.dispatcher().StartCall(**call);
  }

  void HandleReply(const Call& call, const Reply& reply) {
    if (core_.dispatcher().cluster_change_count() != cluster_change_count_) {
      return done_(MakeCallError(
          call, {.error = ErrorCode::kUnavailable, .payload = kClusterReplacedMessage}));
    }
    if (reply.error != ErrorCode::kOk) return done_(MakeCallError(call, reply));
    bool has_more = false;
    PageItem item;
    for (ByteReader reader(reply.payload); !reader.empty();) {
      if (!DecodePageItem(reader, item)) return done_(MakeMalformedReplyError(call));
      if (item.kind == PageItem::Kind::kContinuation) {
        has_more = true;
        SetPosition(item.cursor);
      } else if (item.kind == PageItem::Kind::kEntry && item.text.starts_with(options_.prefix)) {
        page_.entries.push_back({std::string(item.text), std::move(item.entry)});
      }
    }
    if (has_more && page_.entries.size() < options_.limit) return RequestEntries();
    if (has_more) page_.cursor = FormatCursor();
    done_(std::move(page_));
  }

  ClientCore& core_;
  const std::string path_;
  const ListPageOptions options_;
  const ResultCallback<DirectoryPage> done_;
  const std::string prefix_field_ = EncodePrefixField(options_.prefix);
  uint64_t fingerprint_ = 0;
  uint32_t cluster_change_count_ = 0;
  NameHash first_hash_ = 0;
  bool sends_prefix_ = false;
  ScanCursor position_;  // Its name points to `last_name_`.
  std::string last_name_;
  DirectoryPage page_;
};

}  // namespace

void AsyncClient::ListPage(std::string_view path, ListPageOptions options,
                           ResultCallback<DirectoryPage> done) {
  std::make_shared<PageReader>(*core_, path, std::move(options), std::move(done))->Start();
}

}  // namespace ridgeway
