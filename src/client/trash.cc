// The members of AsyncClient that list, restore and purge the trash.

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.h"
#include "base/trash_path.h"
#include "client/client_core.h"
#include "client/control.h"

namespace ridgeway {
namespace {

using TreeList = std::vector<TrashedTree>;

// The pages of these scans must fit into the receive buffer together.
constexpr size_t kMaxScanCount = 4;

// Lists a path for which IsTrashListing holds. The trash of the first shard leads to those of all
// others, since each shard names the highest one that it knows.
class TrashListing {
 public:
  static void Start(AsyncClient& client, std::string path, ResultCallback<TreeList> done) {
    const auto listing = std::make_shared<TrashListing>(client, std::move(path), std::move(done));
    client.core().RetainState(listing);
    listing->StartScans();
  }

  TrashListing(AsyncClient& client, std::string path, ResultCallback<TreeList> done)
      : client_(client), paths_{std::move(path)}, done_(std::move(done)) {}

 private:
  // Destroys the listing after its last scan.
  void StartScans() {
    for (; error_.ok() && !paths_.empty() && scans_.size() < kMaxScanCount; paths_.pop_back()) {
      scans_[++last_scan_id_] = client_.List(paths_.back());
      ReadPage(last_scan_id_);
    }
    if (!scans_.empty()) return;
    std::ranges::sort(
        trees_, {}, [](const TrashedTree& tree) { return std::tie(tree.removed_at_ns, tree.id); });
    done_(error_.ok() ? Result(std::move(trees_)) : error_);
    client_.core().ReleaseState(this);
  }

  void ReadPage(size_t scan_id) {
    scans_.at(scan_id)->ReadPage([this, scan_id](const Result<EntryPage>& page) {
      if (error_.ok()) error_ = page.ok() ? AddPage(*page) : page.status();
      if (error_.ok() && !page->empty()) return ReadPage(scan_id);
      scans_.erase(scan_id);
      StartScans();
    });
  }

  Status AddPage(const EntryPage& page) {
    for (const auto& [trash_path, entry] : page) {
      const std::optional<TrashPath> parsed = ParseTrashPath(trash_path);
      if (!parsed) return Status(ErrorCode::kCorruption, "the listing of the trash is malformed");
      if (parsed->id.number == 0) {
        while (max_shard_ < parsed->id.shard) paths_.push_back(FormatTrashRootPath(++max_shard_));
        continue;
      }
      trees_.push_back({FormatTrashId(parsed->id), std::string(parsed->original_path),
                        entry.mtime_ns, parsed->GetCredential(), trash_path});
    }
    return {};
  }

  AsyncClient& client_;
  std::vector<std::string> paths_;
  ResultCallback<TreeList> done_;
  std::map<size_t, std::unique_ptr<AsyncScan>> scans_;
  size_t last_scan_id_ = 0;
  ShardId max_shard_ = kFirstShard;
  TreeList trees_;
  Status error_;
};

void FetchShardCount(AsyncClient& client, ResultCallback<ShardId> done) {
  pb::ControlRequest request;
  request.mutable_route_query()->set_includes_shard_count(true);
  SendControlRequest(client, request, client.core().dispatcher().timeout(),
                     [done = std::move(done)](const Result<pb::ControlReply>& reply) {
                       done(reply.ok() ? Result(reply->routes().shard_count()) : reply.status());
                     });
}

Status MakeMissingTreeError(std::string_view id) {
  return Status(ErrorCode::kNotFound,
                fmt::format("the trash has no tree {}; it may have been restored or purged", id));
}

// Calls `use_tree` with the tree `id_text` and `done`, or else `done` with an error.
void FindTree(AsyncClient& client, std::string_view id_text, StatusCallback done,
              const std::function<void(const TrashedTree&, const StatusCallback&)>& use_tree) {
  const std::optional<TrashId> id = ParseTrashId(id_text);
  if (!id) {
    return client.core().DeliverLater(
        std::move(done), MakeArgumentError("{} is not a trash id, which has the form SHARD-NUMBER",
                                           QuoteExcerpt(id_text)));
  }
  const auto on_listed = [=, id_text = std::string(id_text)](const Result<TreeList>& trees) {
    if (trees.code() == ErrorCode::kNotFound) return done(MakeMissingTreeError(id_text));
    if (!trees.ok()) return done(trees.status());
    if (!trees->empty()) return use_tree(trees->front(), done);
    done(Status(ErrorCode::kPermissionDenied,
                fmt::format("the credentials grant no access to the tree {}", id_text)));
  };
  FetchShardCount(client, [&client, id = *id, done, on_listed](const Result<ShardId>& shard_count) {
    if (!shard_count.ok()) return done(shard_count.status());
    if (id.shard <= *shard_count)
      return TrashListing::Start(client, FormatTrashItemPath(id), on_listed);
    // The map of the node that answered may be stale.
    client.ListTrash([id, on_listed](Result<TreeList> trees) {
      if (!trees.ok()) return on_listed(trees);
      const std::string id_text = FormatTrashId(id);
      std::erase_if(*trees, [&](const TrashedTree& tree) { return tree.id != id_text; });
      on_listed(trees->empty() ? Result<TreeList>(MakeMissingTreeError(id_text)) : trees);
    });
  });
}

}  // namespace

void AsyncClient::ListTrash(ResultCallback<TreeList> done) {
  TrashListing::Start(*this, FormatTrashRootPath(kFirstShard), std::move(done));
}

void AsyncClient::RestoreTrash(std::string_view id, const RestoreOptions& options,
                               StatusCallback done) {
  FindTree(*this, id, std::move(done),
           [this, options](const TrashedTree& tree, const StatusCallback& done) {
             const std::string destination = options.destination.value_or(tree.path);
             Rename(tree.trash_path, destination, {}, [done, destination](const auto& replaced) {
               if (replaced.code() != ErrorCode::kNotFound) return done(replaced.status());
               done(Status(
                   ErrorCode::kNotFound,
                   fmt::format("cannot restore to {}: its parent does not exist, or the tree has "
                               "just left the trash",
                               QuoteText(destination))));
             });
           });
}

void AsyncClient::PurgeTrash(std::string_view id, StatusCallback done) {
  FindTree(*this, id, std::move(done), [this](const TrashedTree& tree, const StatusCallback& done) {
    RemoveTree(tree.trash_path, {.permanent = true}, done);
  });
}

}  // namespace ridgeway
