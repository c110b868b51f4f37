#include <fmt/format.h>
#include <xxhash.h>

#include <map>

#include "base/attribute_block.h"
#include "base/errors.h"
#include "base/injected_bug.h"
#include "base/name_hash.h"
#include "base/path.h"
#include "client/calls/batch.h"
#include "client/client_core.h"
#include "protocol/clone_staging.h"

// See "Clones and the sweep" in docs/transactions.md.
namespace ridgeway {
namespace {

// A chunk costs one commit for each depth of its directories, so it is large.
constexpr size_t kChunkEntryCount = 16 << 10;
constexpr size_t kMaxChunkBytes = 4 << 20;
constexpr size_t kMaxPendingChunkCount = 4;

// Does not depend on the order of the entries, or on their ids and versions.
class TreeDigest {
 public:
  explicit TreeDigest(uint64_t seed) : seed_(seed) {}

  void AddEntry(std::string_view relative_path, const Entry& entry) {
    text_.clear();
    AppendBytes(relative_path, text_);
    AppendBytes(entry.attribute_block, text_);
    AppendFixed(entry.type, text_);
    AppendFixed(entry.size, text_);
    AppendFixed(entry.mtime_ns, text_);
    for (const Location& location : entry.locations) {
      AppendFixed(location.server, text_);
      AppendFixed(location.object, text_);
    }
    sum_ += XXH3_64bits_withSeed(text_.data(), text_.size(), seed_);
    ++(entry.is_directory() ? usage_.directory_count : usage_.file_count);
    usage_.exact_size_bytes += entry.size;
    usage_.size_bytes = std::min<ByteTotal>(usage_.exact_size_bytes, UINT64_MAX);
  }

  const DiskUsage& usage() const { return usage_; }
  bool Equals(const TreeDigest& other) const {
    return sum_ == other.sum_ && usage_ == other.usage_;
  }

 private:
  const uint64_t seed_;
  uint64_t sum_ = 0;
  DiskUsage usage_;
  std::string text_;
};

// Marks the source's files, copies them to a staging directory, and compares the two trees. Only
// then does it rename that directory. So each published location had an owner at all times from its
// mark to the creation of its copy, and no sweep can have missed it.
class TreeCloner : public std::enable_shared_from_this<TreeCloner> {
 public:
  TreeCloner(AsyncClient& client, std::string source, std::string destination,
             ResultCallback<DiskUsage> done)
      : client_(client),
        source_(std::move(source)),
        destination_(std::move(destination)),
        done_(std::move(done)) {}

  void Start() { client_.GetSeal(source_, Bind(&TreeCloner::HandleInitialSeal)); }

 private:
  struct Chunk {
    std::map<ptrdiff_t, EntryPage> directories_by_depth;
    EntryPage files;
    size_t entry_count = 0;
    size_t size_bytes = 0;
  };

  struct Comparison {
    std::string root;
    TreeDigest digest;
    std::unique_ptr<AsyncScan> scan;
  };

  template <typename Outcome>
  std::function<void(Outcome)> Bind(void (TreeCloner::*handler)(const Outcome&)) {
    return std::bind_front(handler, shared_from_this());
  }

  // Runs `handler` unless the clone has failed. It fails after the last pending call has ended.
  template <typename Handler>
  auto TrackCall(Handler handler) {
    ++pending_call_count_;
    return [self = shared_from_this(), handler = std::move(handler)](auto&& outcome) mutable {
      if (self->error_.ok()) self->error_ = handler(outcome);
      if (--self->pending_call_count_ > 0) return;
      self->error_.ok() ? (*self.*self->next_step_)() : self->RemoveStagingAndFail(self->error_);
    };
  }

  // This object owns `scan`, so the client must own `done`, which refers to this object.
  void ReadPage(AsyncScan& scan, ResultCallback<EntryPage> done) {
    const auto state = std::make_shared<ResultCallback<EntryPage>>(std::move(done));
    client_.core().RetainState(state);
    scan.ReadPage([&core = client_.core(), state = state.get()](Result<EntryPage> page) {
      const ResultCallback<EntryPage> done = std::move(*state);
      core.ReleaseState(state);
      done(std::move(page));
    });
  }

  void HandleInitialSeal(const Result<std::optional<uint64_t>>& seal_id) {
    if (!seal_id.ok()) return Fail(seal_id.status());
    if (!*seal_id) return Fail(MakeArgumentError("the source is not sealed; seal it first"));
    seal_id_ = **seal_id;
    client_.Lookup(source_ + "/", {}, Bind(&TreeCloner::HandleSource));
  }

  void HandleSource(const Result<Entry>& root) {
    if (!root.ok()) return Fail(root.status());
    root_ = *root;
    client_.Lookup(destination_, {}, Bind(&TreeCloner::HandleDestination));
  }

  void HandleDestination(const Result<Entry>& entry) {
    if (entry.ok()) return Fail(Status(ErrorCode::kExists, "the destination exists"));
    if (entry.code() != ErrorCode::kNotFound) return Fail(entry.status());
    const std::string prefix =
        fmt::format("{}{:08x}-", kCloneStagingPrefix,
                    HashName(/*seed=*/0, std::string(GetBaseName(destination_)) + "/"));
    staging_ = JoinPath(GetParentPath(destination_),
                        fmt::format("{}{:016x}", prefix, client_.core().loop().GenerateRandom()));
    scan_ = client_.List(GetParentPath(destination_), {.prefix = prefix});
    next_step_ = &TreeCloner::CreateStaging;
    RemoveEarlierStagings();
  }

  // A call that still uses one of them fails, because no create makes its parent.
  void RemoveEarlierStagings() {
    ReadPage(*scan_, TrackCall([this](const Result<EntryPage>& page) {
      if (!page.ok() || page->empty()) return page.status();
      for (const NamedEntry& earlier : *page) {
        client_.RemoveTree(JoinPath(GetParentPath(destination_), earlier.name), {.permanent = true},
                           TrackCall([](const Status& status) {
                             return status.code() == ErrorCode::kNotFound ? Status() : status;
                           }));
      }
      RemoveEarlierStagings();
      return Status();
    }));
  }

  static MkdirOptions MakeMkdirOptions(const Entry& directory) {
    return {.mtime_ns = directory.mtime_ns, .attributes = directory.GetAttributes()};
  }

  void CreateStaging() {
    has_staging_ = true;
    client_.core().clone_staging_paths().push_back(staging_);
    scan_ = client_.Walk(source_);
    next_step_ = &TreeCloner::CompareTrees;
    client_.Mkdir(staging_, MakeMkdirOptions(root_), TrackCall([this](const Result<Entry>& entry) {
                    if (entry.ok()) ReadChunk();
                    return entry.status();
                  }));
  }

  std::string GetStagedPath(std::string_view source_path) const {
    return JoinPath(staging_, GetRelativePath(source_path, source_));
  }

  // A walk returns a directory no later than its children.
  void ReadChunk() {
    is_reader_paused_ = pending_chunk_count_ == kMaxPendingChunkCount;
    if (is_reader_paused_) return;
    ReadPage(*scan_, TrackCall([this](Result<EntryPage>& page) {
      if (!page.ok()) return page.status();
      has_read_all_ = page->empty();
      for (NamedEntry& item : *page) {
        ++chunk_.entry_count;
        chunk_.size_bytes += item.name.size() + item.entry.attribute_block.size() +
                             item.entry.locations.size() * sizeof(Location);
        (item.entry.is_directory() ? chunk_.directories_by_depth[std::ranges::count(item.name, '/')]
                                   : chunk_.files)
            .push_back(std::move(item));
      }
      const bool is_full =
          chunk_.entry_count >= kChunkEntryCount || chunk_.size_bytes >= kMaxChunkBytes;
      is_full || has_read_all_ ? CreateDirectories() : ReadChunk();
      return Status();
    }));
  }

  void CreateDirectories() {
    if (chunk_.directories_by_depth.empty()) {
      MarkFiles(std::exchange(chunk_, {}).files);
      if (!has_read_all_) ReadChunk();
      return;
    }
    auto level = chunk_.directories_by_depth.extract(chunk_.directories_by_depth.begin());
    Batch batch{level.mapped().size()};
    batch.start_item = [this, directories = std::move(level.mapped())](size_t index,
                                                                       ResultCallback<Entry> done) {
      client_.Mkdir(GetStagedPath(directories[index].name),
                    MakeMkdirOptions(directories[index].entry), std::move(done));
    };
    RunBatch(std::move(batch), [this](const auto&) { CreateDirectories(); });
  }

  // A copy gets what the mark has returned, which is newer than the walk.
  void MarkFiles(EntryPage page) {
    ++pending_chunk_count_;
    const auto files = std::make_shared<EntryPage>(std::move(page));
    const auto unmarked = std::partition(files->begin(), files->end(), [](const NamedEntry& file) {
      return file.entry.is_shared() || file.entry.is_symlink();
    });
    Batch batch{static_cast<size_t>(files->end() - unmarked)};
    batch.start_item = [this, files, unmarked](size_t index, ResultCallback<Entry> done) {
      client_.Update(unmarked[static_cast<ptrdiff_t>(index)].name,
                     {.attributes = {.is_shared = true}}, std::move(done));
    };
    RunBatch(std::move(batch), [this, files, unmarked](std::vector<Result<Entry>>& entries) {
      auto file = unmarked;
      for (Result<Entry>& entry : entries) (file++)->entry = *std::move(entry);
      CreateFiles(std::move(*files));
    });
  }

  void CreateFiles(EntryPage files) {
    Batch batch{files.size()};
    batch.start_item = [this, files = std::move(files)](size_t index,
                                                        ResultCallback<Entry> done) mutable {
      Entry& entry = files[index].entry;
      client_.Create(GetStagedPath(files[index].name),
                     {.size = entry.size,
                      .locations = std::move(entry.locations),
                      .mtime_ns = entry.mtime_ns,
                      .attributes = entry.GetAttributes()},
                     std::move(done));
    };
    RunBatch(std::move(batch), [this](const auto&) {
      --pending_chunk_count_;
      if (is_reader_paused_) ReadChunk();
    });
  }

  // Calls `on_success` with the results if all items have succeeded.
  template <typename Callback>
  void RunBatch(Batch batch, const Callback& on_success) {
    batch.is_fatal = [](ErrorCode code) { return code != ErrorCode::kOk; };
    StartBatch(client_.core(), std::move(batch), TrackCall([on_success](auto& results) {
                 for (const Result<Entry>& result : results) {
                   if (!result.ok()) return result.status();
                 }
                 on_success(results);
                 return Status();
               }));
  }

  // A seal permits the relocation of a file, and a recovery can lose a mark or a copy.
  void CompareTrees() {
    std::erase(client_.core().clone_staging_paths(), staging_);
    const uint64_t seed = client_.core().loop().GenerateRandom();
    for (const std::string& root : {source_, staging_})
      comparisons_.push_back({root, TreeDigest(seed), client_.Walk(root)});
    next_step_ = &TreeCloner::CheckSource;
    for (Comparison& comparison : comparisons_) ReadForComparison(comparison);
  }

  void ReadForComparison(Comparison& comparison) {
    ReadPage(*comparison.scan, TrackCall([this, &comparison](const Result<EntryPage>& page) {
      if (!page.ok() || page->empty()) return page.status();
      for (const auto& [path, entry] : *page)
        comparison.digest.AddEntry(GetRelativePath(path, comparison.root), entry);
      ReadForComparison(comparison);
      return Status();
    }));
  }

  void CheckSource() { client_.GetSeal(source_, Bind(&TreeCloner::HandleFinalSeal)); }

  void HandleFinalSeal(const Result<std::optional<uint64_t>>& seal_id) {
    if (!seal_id.ok()) return RemoveStagingAndFail(seal_id.status());
    if ((*seal_id != seal_id_ || !comparisons_[0].digest.Equals(comparisons_[1].digest)) &&
        !IsBugInjected("clone_skips_comparison")) {
      return RemoveStagingAndFail(Status(
          ErrorCode::kVersionMismatch,
          *seal_id != seal_id_ ? "the source was unsealed during the clone"
                               : "the source or the copy has changed during the clone; repeat it"));
    }
    client_.Rename(staging_, destination_, {}, Bind(&TreeCloner::HandleRename));
  }

  void HandleRename(const Result<std::optional<Entry>>& replaced) {
    if (replaced.ok()) return done_(comparisons_[1].digest.usage());
    may_be_published_ = true;
    RemoveStagingAndFail(replaced.status());
  }

  void RemoveStagingAndFail(const Status& error) {
    if (!has_staging_) return Fail(error);
    std::erase(client_.core().clone_staging_paths(), staging_);
    client_.RemoveTree(
        staging_, {.permanent = true}, [self = shared_from_this(), error](const Status& removal) {
          if (removal.code() != ErrorCode::kUnavailable &&
              removal.code() != ErrorCode::kOutcomeUnknown) {
            return self->Fail(error);
          }
          self->Fail(
              Status(error.code(), fmt::format("{}; {} may remain until the clone is repeated",
                                               error.message(), QuoteText(self->staging_))));
        });
  }

  // Only the rename can create the destination, so no other write leaves the outcome in doubt.
  void Fail(const Status& error) {
    const bool is_certain = error.code() == ErrorCode::kOutcomeUnknown && !may_be_published_;
    done_(Status(is_certain ? ErrorCode::kUnavailable : error.code(),
                 fmt::format("clone_tree {} to {}: {}", QuoteText(source_), QuoteText(destination_),
                             error.message())));
  }

  AsyncClient& client_;
  const std::string source_;
  const std::string destination_;
  const ResultCallback<DiskUsage> done_;
  uint64_t seal_id_ = 0;
  Entry root_;
  std::string staging_;
  bool has_staging_ = false;
  bool may_be_published_ = false;

  size_t pending_call_count_ = 0;              // See TrackCall.
  void (TreeCloner::*next_step_)() = nullptr;  // Runs when that has become 0.
  Status error_;

  std::unique_ptr<AsyncScan> scan_;
  Chunk chunk_;
  size_t pending_chunk_count_ = 0;
  bool is_reader_paused_ = false;
  bool has_read_all_ = false;
  std::vector<Comparison> comparisons_;  // The source, then the copy.
};

}  // namespace

void AsyncClient::CloneTree(std::string_view source, std::string_view destination,
                            ResultCallback<DiskUsage> done) {
  const Result<std::string> canonical_source = NormalizePath(source);
  const Result<std::string> canonical_destination = NormalizePath(destination);
  Status status =
      canonical_source.ok() ? canonical_destination.status() : canonical_source.status();
  if (status.ok() && (IsTrashPath(source) || IsTrashPath(destination)))
    status = MakeArgumentError("a path is in the trash");
  if (!status.ok()) return core_->DeliverLater(std::move(done), AddContext("clone_tree", status));
  std::make_shared<TreeCloner>(*this, *canonical_source, *canonical_destination, std::move(done))
      ->Start();
}

}  // namespace ridgeway
