// Lookups, attributes and listings: the operations that change nothing.

#include <algorithm>

#include "mount/file_identity.h"
#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

constexpr mode_t kDefaultFileMode = 0644;
constexpr mode_t kDefaultDirectoryMode = 0755;
constexpr mode_t kLinkMode = 0777;
constexpr blksize_t kPreferredIoBytes = 1 << 17;
constexpr uint64_t kStatBlockBytes = 512;
constexpr uint64_t kListingPageEntryCount = 2000;

timespec ToTimespec(int64_t time_ns) {
  const Duration time(time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const int64_t remainder_ns = time_ns % 1'000'000'000;
  return {seconds.count(), remainder_ns < 0 ? remainder_ns + 1'000'000'000 : remainder_ns};
}

Attributes GetCurrentAttributes(const Node& node) {
  if (node.file && node.file->own_attributes) return *node.file->own_attributes;
  return node.entry.GetAttributes();
}

}  // namespace

Async<Result<NodeInfo>> FileSystem::Lookup(NodeId parent_id, std::string name, ThreadId thread) {
  const NodePointer parent = nodes_.Get(parent_id);
  if (HasStalePath(*parent)) RIDGEWAY_CO_RETURN_IF_ERROR(co_await RevivePath(parent));
  // The call may start at a descriptor. The two lookups share their round trip.
  const TimePoint requested_at = loop_.Now();
  const bool has_descriptor = parent->listing_count > 0 && parent->parent;
  const bool may_precede_creation = parent->parent && parent->child_created_at &&
                                    requested_at - *parent->child_created_at < kLookupLifetime &&
                                    !nodes_.FindChild(*parent, name);
  if (has_descriptor || may_precede_creation) StartRefresh(parent);
  Result<NodeInfo> info = co_await LookupEntry(parent, name, thread);
  if (info.code() == ErrorCode::kNotFound) {
    parent->child_missing_at = std::max(parent->child_missing_at, std::optional(requested_at));
  }
  if (has_descriptor) {
    const Status status = co_await VerifyDirectory(parent, requested_at);
    if (!status.ok() && info.ok()) nodes_.Forget(info->id, 1);
    RIDGEWAY_CO_RETURN_IF_ERROR(status);
  }
  if (info.ok()) recent_lookups_.Record(thread, info->id, loop_.Now());
  co_return info;
}

Async<Result<NodeInfo>> FileSystem::LookupEntry(NodePointer parent, std::string_view name,
                                                ThreadId thread) {
  NodePointer node = nodes_.FindChild(*parent, name);
  if (node && node->entry.is_directory() && options_.directory_ttl > 0s) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await RefreshDirectoryBriefly(node));
    if (nodes_.FindChild(*parent, name) == node) {
      co_return Register(parent, name, node->entry, node->refreshed_at);
    }
  }
  // A reply that overlaps another change of the node may be older or newer than the node.
  // The lookup is then repeated under the node's lock.
  bool has_published = false;
  for (NodePointer locked;;) {
    std::optional<NodeLock> lock;
    NodeLock& acquisition = lock.emplace(loop_, locked);
    co_await acquisition;
    const uint64_t sequence = nodes_.sequence();
    const TimePoint requested_at = loop_.Now();
    Result<Entry> entry = co_await calls_.Lookup(Target(parent, name));
    if (!entry.ok() && !IsMissing(entry.status())) co_return entry.status();
    node = nodes_.FindChild(*parent, name);
    // Another client has moved an open file, or has replaced its directory. Its processes must
    // still share one inode, or learn that theirs is stale.
    const NodePointer moved = entry.ok() ? nodes_.FindMovedNode(entry->id, node) : nullptr;
    if (moved && moved != locked) {
      locked = moved;
      continue;
    }
    if (moved && !CanMoveNode(moved, parent, name)) {
      nodes_.MarkStale(*moved);
      continue;
    }
    if (moved) {
      nodes_.Reattach(moved, parent, name);
      node = moved;
    }
    const bool has_overlap =
        node && node != locked && (node->is_locked || node->change_sequence > sequence);
    locked = node;
    if (has_overlap && (!entry.ok() || *entry != node->entry)) continue;
    if (!entry.ok()) {
      if (node) node->entry.is_directory() ? nodes_.MarkStale(*node) : nodes_.Detach(*node);
      if (entry.code() == ErrorCode::kNotDirectory) CheckAncestors(parent, entry.status());
      co_return entry.status();
    }
    const NodePointer current = node && node->file && AdoptEntry(*node, *entry) ? node : nullptr;
    // The reply may also precede a publication of another version that has just ended.
    if (has_published ||
        (last_rebase_sequence_ <= sequence && !HasAppendsInOtherVersion(*entry, current))) {
      co_return Register(parent, name, std::move(*entry), requested_at);
    }
    lock.reset();
    if (HasAppendsInOtherVersion(*entry, current)) co_await PublishAppends(entry->id, thread);
    has_published = true;
    locked = nullptr;
  }
}

// False if the kernel may still reach `node` by another path, whose calls would then change the
// file at `name`. A request does not say which name it has used.
bool FileSystem::CanMoveNode(const NodePointer& node, const NodePointer& parent,
                             std::string_view name) {
  return options_.file_ttl == 0s ||
         calls_.GetPath(Target(node)) == calls_.GetPath(Target(parent, name));
}

// True if a lookup of the node has preceded this request in the thread's system call.
bool FileSystem::TakeRecentLookup(ThreadId thread, NodeId id) {
  const std::optional<TimePoint> looked_up_at = recent_lookups_.Take(thread, id);
  return looked_up_at && loop_.Now() - *looked_up_at < kLookupLifetime;
}

Async<Result<NodeInfo>> FileSystem::GetMetadata(NodeId id) {
  const NodePointer node = nodes_.Get(id);
  const Duration age = loop_.Now() - node->refreshed_at;
  if (node->is_unlinked) co_return Describe(*node);
  if (node->entry.is_directory()) {
    if (age >= options_.directory_ttl || node->is_stale) {
      RIDGEWAY_CO_RETURN_IF_ERROR(co_await RefreshDirectoryBriefly(node));
    }
    if (node->is_stale && !node->is_unlinked) co_return MakeStaleError();
  } else if (node->is_provisional) {
    NodeLock lock(loop_, node);
    co_await lock;
    if (node->is_provisional) co_return node->file ? node->file->rename_error : MakeStaleError();
  } else if (!node->file && age >= options_.file_ttl + kLookupLifetime) {
    NodeLock lock(loop_, node);  // No lookup has preceded the call, as for a bind mount.
    co_await lock;
    RIDGEWAY_CO_RETURN_IF_ERROR((co_await Revalidate(node)).status());
  }
  if (node->file && !node->file->ConfirmSizeCorrection(loop_.Now(), loop_.Now()))
    std::ignore = co_await DrainAppends(node);
  if (node->file) node->file->has_reported_mtime = true;
  co_return Describe(*node);
}

Attributes FileSystem::GetAttributes(NodeId id) const {
  return GetCurrentAttributes(*nodes_.Get(id));
}

Async<Result<std::span<const NamedEntry>>> FileSystem::ReadListing(Listing& listing,
                                                                   uint64_t index) {
  const NodePointer directory = nodes_.Get(listing.directory);
  if (index < listing.first_index) listing = Listing(listing.directory);
  while (true) {
    const DirectoryPage* const page = listing.current ? &**listing.current->reply : nullptr;
    const uint64_t end_index = listing.first_index + (page ? page->entries.size() : 0);
    const bool is_last = page && page->cursor.empty();
    // A reader that has come back for more gets the next page while it handles this one.
    if (!listing.next && !is_last && (index > 0 || index >= end_index)) {
      listing.next = RequestPage(directory, page ? page->cursor : "");
    }
    if (is_last || index < end_index) {
      co_return std::span(page->entries).subspan(std::min(index, end_index) - listing.first_index);
    }
    const std::shared_ptr<PageRequest> request = std::exchange(listing.next, nullptr);
    if (!request->reply) co_await AwaitCallback<bool>([&](auto done) { request->on_reply = done; });
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await VerifyDirectory(directory, request->requested_at));
    if (const Status status = request->reply->status(); !status.ok()) {
      CheckAncestors(directory, status);
      co_return ToStaleIfMissing(status);  // The C library takes ENOENT for the end.
    }
    listing.first_index = end_index;
    listing.current = request;
  }
}

std::shared_ptr<PageRequest> FileSystem::RequestPage(const NodePointer& directory,
                                                     std::string cursor) {
  const auto request = std::make_shared<PageRequest>(PageRequest{loop_.Now(), nodes_.sequence()});
  ListPageOptions options{.cursor = std::move(cursor), .limit = kListingPageEntryCount};
  if (directory->parent) StartRefresh(directory);
  Spawn(calls_.ListPage(Target(directory), std::move(options)),
        [request](Result<DirectoryPage> page) {
          request->reply = std::move(page);
          if (request->on_reply) request->on_reply(true);
        });
  return request;
}

std::optional<NodeInfo> FileSystem::RegisterListed(const Listing& listing, const NamedEntry& item) {
  const NodePointer directory = nodes_.Get(listing.directory);
  const Duration ttl = (item.entry.is_directory() ? options_.directory_ttl : options_.file_ttl) -
                       (loop_.Now() - listing.current->requested_at);
  if (ttl <= 0s || directory->change_sequence > listing.current->sequence) return std::nullopt;
  const NodePointer node = nodes_.FindChild(*directory, item.name);
  if (node && node->entry != item.entry) return std::nullopt;
  if (HasAppendsInOtherVersion(item.entry, node) || nodes_.FindMovedNode(item.entry.id, node)) {
    return std::nullopt;
  }
  return Register(directory, item.name, item.entry, listing.current->requested_at);
}

std::pair<uint64_t, uint64_t> FileSystem::GetDirectoryNumbers(NodeId id) const {
  const Node& node = *nodes_.Get(id);
  return {node.entry.id, (node.parent ? *node.parent : node).entry.id};
}

NodeInfo FileSystem::Describe(const Node& node) const {
  const Attributes attributes = GetCurrentAttributes(node);
  const bool is_directory = node.entry.is_directory();
  const Duration ttl =
      std::max<Duration>(0s, (is_directory ? options_.directory_ttl : options_.file_ttl) -
                                 (loop_.Now() - node.refreshed_at));
  NodeInfo info{
      .id = node.id, .name_ttl = ttl, .attribute_ttl = is_directory ? ttl : ttl + kLookupLifetime};
  // The kernel marks its attributes as valid before it has stored them, and `stat` takes no lock.
  // So until it has the new ones, each call must use those of its own request.
  if (node.changed_at && loop_.Now() - *node.changed_at < kLookupLifetime) info.attribute_ttl = 0s;
  struct stat& result = info.attributes;
  uint64_t size = node.file ? node.file->draft.size() : node.entry.size;
  if (attributes.link_target) {
    result.st_mode = S_IFLNK | kLinkMode;
    size = attributes.link_target->size();
  } else if (is_directory) {
    result.st_mode = S_IFDIR | attributes.mode.value_or(kDefaultDirectoryMode);
  } else {
    result.st_mode = S_IFREG | attributes.mode.value_or(kDefaultFileMode);
  }
  size = std::min<uint64_t>(size, std::numeric_limits<off_t>::max());
  result.st_ino = node.entry.id;
  result.st_nlink = node.is_unlinked ? 0 : 1;
  result.st_uid = attributes.uid.value_or(options_.default_owner.uid);
  result.st_gid = attributes.gid.value_or(options_.default_owner.gid);
  result.st_size = size;
  result.st_blksize = kPreferredIoBytes;
  result.st_blocks = (size + kStatBlockBytes - 1) / kStatBlockBytes;
  const int64_t mtime_ns =
      node.file && node.file->is_dirty ? node.file->mtime_ns : node.entry.mtime_ns;
  result.st_atim = result.st_mtim = ToTimespec(mtime_ns);
  result.st_ctim = ToTimespec(std::max(mtime_ns, FindChangeTimeNs(attributes).value_or(mtime_ns)));
  return info;
}

NodeInfo FileSystem::Register(const NodePointer& parent, std::string_view name, Entry entry,
                              TimePoint requested_at) {
  const NodePointer node = nodes_.Register(parent, name, std::move(entry));
  node->refreshed_at = std::max(node->refreshed_at, requested_at);
  if (node->file) node->file->ConfirmSizeCorrection(requested_at, loop_.Now());
  if (node->file) node->file->has_reported_mtime = true;  // The kernel answers `fstat` from this.
  return Describe(*node);
}

}  // namespace ridgeway::mount
