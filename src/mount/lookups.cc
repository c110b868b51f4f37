// Lookups, attributes and listings: the operations that change nothing.

#include <algorithm>

#include "mount/file_system.h"
#include "mount/node_lock.h"

namespace ridgeway::mount {
namespace {

constexpr Duration kMaxRefreshWait = 20ms;
constexpr Duration kFileAttributeTtl = 24h;  // Each lookup replaces them.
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

bool IsMissing(const Status& status) {
  return status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kNotDirectory;
}

Attributes GetCurrentAttributes(const Node& node) {
  if (node.file && node.file->unlinked_attributes) return *node.file->unlinked_attributes;
  return node.entry.GetAttributes();
}

}  // namespace

Async<Result<NodeInfo>> FileSystem::Lookup(NodeId parent_id, std::string name) {
  const NodePointer parent = nodes_.Get(parent_id);
  NodePointer node = nodes_.FindChild(*parent, name);
  if (node && node->entry.is_directory() && options_.directory_ttl > 0s) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await RefreshDirectoryBriefly(node));
    if (nodes_.FindChild(*parent, name) == node) {
      co_return Describe(*nodes_.Register(parent, name, node->entry));
    }
  }
  // A reply that overlaps another change of the node may be older or newer than the node.
  // The lookup is then repeated under the node's lock.
  for (NodePointer locked;; locked = node) {
    NodeLock lock(loop_, locked);
    co_await lock;
    const uint64_t sequence = nodes_.sequence();
    Result<Entry> entry = co_await calls_.Lookup(Target(parent, name));
    if (!entry.ok() && !IsMissing(entry.status())) co_return entry.status();
    node = nodes_.FindChild(*parent, name);
    const bool has_overlap =
        node && node != locked && (node->is_locked || node->change_sequence > sequence);
    if (has_overlap && (!entry.ok() || *entry != node->entry)) continue;
    if (entry.ok()) co_return Register(parent, name, std::move(*entry));
    if (node) nodes_.Detach(*node);
    if (entry.code() == ErrorCode::kNotDirectory) CheckAncestors(parent, entry.status());
    co_return entry.status();
  }
}

Async<Result<NodeInfo>> FileSystem::GetMetadata(NodeId id) {
  const NodePointer node = nodes_.Get(id);
  NodeLock lock(loop_, node->is_provisional ? node : nullptr);
  co_await lock;
  if (node->is_provisional) co_return node->file ? node->file->error : MakeStaleError();
  if (node->entry.is_directory() && node->is_attached &&
      loop_.Now() - node->refreshed_at >= options_.directory_ttl) {
    RIDGEWAY_CO_RETURN_IF_ERROR(co_await RefreshDirectoryBriefly(node));
  }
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
  NodeInfo info = Register(directory, item.name, item.entry);
  info.name_ttl = ttl;
  return info;
}

std::pair<uint64_t, uint64_t> FileSystem::GetDirectoryNumbers(NodeId id) const {
  const Node& node = *nodes_.Get(id);
  return {node.entry.id, (node.parent ? *node.parent : node).entry.id};
}

NodeInfo FileSystem::Describe(const Node& node) const {
  const Attributes attributes = GetCurrentAttributes(node);
  const bool is_directory = node.entry.is_directory();
  NodeInfo info{.id = node.id,
                .name_ttl = is_directory ? options_.directory_ttl : options_.file_ttl,
                .attribute_ttl = is_directory ? options_.directory_ttl : kFileAttributeTtl};
  struct stat& result = info.attributes;
  uint64_t size = node.file ? node.file->GetVisibleSize() : node.entry.size;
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
  result.st_atim = result.st_ctim = result.st_mtim =
      ToTimespec(node.file && node.file->is_dirty ? node.file->mtime_ns : node.entry.mtime_ns);
  return info;
}

NodeInfo FileSystem::Register(const NodePointer& parent, std::string_view name, Entry entry) {
  const NodePointer node = nodes_.Register(parent, name, std::move(entry));
  if (node->entry.is_directory()) node->refreshed_at = loop_.Now();
  return Describe(*node);
}

// Detaches a directory that no longer exists, and fails if it is the root.
Async<Status> FileSystem::RefreshDirectory(NodePointer directory) {
  NodeLock lock(loop_, directory);
  co_await lock;
  Result<Entry> entry = co_await calls_.Lookup(Target(directory));
  if (entry.ok() && !entry->is_directory()) {
    entry =
        Status(ErrorCode::kNotDirectory,
               entry->is_symlink() ? "it is a symbolic link; pass the output of `ridgeway resolve`"
                                   : "it is a file");
  }
  if (entry.ok()) {
    directory->entry = std::move(*entry);
    directory->refreshed_at = loop_.Now();
  } else if (IsMissing(entry.status()) && directory->parent) {
    if (directory->is_attached) host_.InvalidateName(directory->parent->id, directory->name);
    nodes_.Detach(*directory);
    co_return Status();
  }
  co_return entry.status();
}

// Leaves a slow refresh to the background, so that a paused shard blocks no path that is in use.
Async<Status> FileSystem::RefreshDirectoryBriefly(NodePointer directory) {
  if (options_.directory_ttl == 0s) co_return co_await RefreshDirectory(directory);
  if (std::exchange(directory->is_refreshing, true)) co_return Status();
  co_return co_await AwaitCallback<Status>([&](auto done) {
    const auto is_answered = std::make_shared<bool>(false);
    const auto answer = [is_answered, done](const Status& status) {
      if (std::exchange(*is_answered, true)) return;
      done(status.code() == ErrorCode::kUnavailable ? Status() : status);
    };
    const auto timer = loop_.StartTimer(kMaxRefreshWait, [answer] { answer(Status()); });
    Spawn(RefreshDirectory(directory), [this, directory, timer, answer](const Status& status) {
      directory->is_refreshing = false;
      loop_.CancelTimer(timer);
      answer(status);
    });
  });
}

// After an error that a cached directory may have caused, drops those that no longer exist.
void FileSystem::CheckAncestors(const NodePointer& directory, const Status& status) {
  if (!IsMissing(status) && status.code() != ErrorCode::kOutcomeUnknown) return;
  for (NodePointer node = directory; node->parent; node = node->parent) {
    if (!node->is_attached || std::exchange(node->is_refreshing, true)) continue;
    Spawn(RefreshDirectory(node), [node](const Status&) { node->is_refreshing = false; });
  }
}

}  // namespace ridgeway::mount
