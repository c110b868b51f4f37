#include "ridgeway/client.h"

#include "base/errors.h"
#include "client/blocking_driver.h"
#include "client/calls/batch.h"
#include "runtime/security/credential_file.h"

namespace ridgeway {
namespace {

using BatchResults = std::vector<Result<Entry>>;

template <typename MakeBatch>
BatchResults AwaitBatch(BlockingDriver& driver, size_t item_count, MakeBatch make_batch) {
  std::optional<BatchResults> results =
      driver.TryAwait<BatchResults>([&](AsyncClient& client, const auto& done) {
        StartBatch(client.core(), make_batch(client), done);
      });
  if (results) return *std::move(results);
  return BatchResults(item_count, BlockingDriver::MakeInterruptedError());
}

class BlockingScan : public Scan {
 public:
  BlockingScan(std::shared_ptr<BlockingDriver> driver,
               absl::FunctionRef<std::unique_ptr<AsyncScan>(AsyncClient&)> create_scan)
      : driver_(std::move(driver)) {
    driver_->RunExclusively([&](AsyncClient& client) { scan_ = create_scan(client); });
  }

  ~BlockingScan() override {
    driver_->RunExclusively([this](AsyncClient&) { scan_.reset(); });
  }

  Result<EntryPage> ReadPage() override {
    if (!error_.ok()) return error_;
    Result<EntryPage> page = driver_->Await<Result<EntryPage>>(
        [this](AsyncClient&, const auto& done) { scan_->ReadPage(done); });
    error_ = page.status();
    return page;
  }

 private:
  std::shared_ptr<BlockingDriver> driver_;
  std::unique_ptr<AsyncScan> scan_;
  Status error_;
};

}  // namespace

Result<std::unique_ptr<Client>> Client::Open(const ClientConfig& config,
                                             InterruptCheck is_interrupted) {
  const auto credential_file = std::make_shared<CredentialFile>(config.credential_path);
  RIDGEWAY_ASSIGN_OR_RETURN(
      driver, BlockingDriver::Open(config, credential_file, std::move(is_interrupted)));
  return std::unique_ptr<Client>(new Client(std::move(driver)));
}

Client::Client(std::shared_ptr<BlockingDriver> driver) : driver_(std::move(driver)) {}

Client::~Client() = default;

Result<Entry> Client::Lookup(std::string_view path, const LookupOptions& options) {
  return driver_->Await<Result<Entry>>(
      [&](AsyncClient& client, const auto& done) { client.Lookup(path, options, done); });
}

Result<Entry> Client::Create(std::string_view path, CreateOptions options) {
  return driver_->Await<Result<Entry>>([&](AsyncClient& client, const auto& done) {
    client.Create(path, std::move(options), done);
  });
}

Result<Entry> Client::CreateSymlink(std::string_view path, std::string_view target) {
  return driver_->Await<Result<Entry>>(
      [&](AsyncClient& client, const auto& done) { client.CreateSymlink(path, target, done); });
}

Result<std::string> Client::ResolvePath(std::string_view path) {
  return driver_->Await<Result<std::string>>(
      [&](AsyncClient& client, const auto& done) { client.ResolvePath(path, done); });
}

Result<Entry> Client::Mkdir(std::string_view path, const MkdirOptions& options) {
  return driver_->Await<Result<Entry>>(
      [&](AsyncClient& client, const auto& done) { client.Mkdir(path, options, done); });
}

Result<Entry> Client::Update(std::string_view path, UpdateOptions options) {
  return driver_->Await<Result<Entry>>([&](AsyncClient& client, const auto& done) {
    client.Update(path, std::move(options), done);
  });
}

Result<std::optional<Entry>> Client::Rename(std::string_view source, std::string_view destination,
                                            const RenameOptions& options) {
  return driver_->Await<Result<std::optional<Entry>>>([&](AsyncClient& client, const auto& done) {
    client.Rename(source, destination, options, done);
  });
}

Result<Entry> Client::Delete(std::string_view path, const DeleteOptions& options) {
  return driver_->Await<Result<Entry>>(
      [&](AsyncClient& client, const auto& done) { client.Delete(path, options, done); });
}

Status Client::Rmdir(std::string_view path) {
  return driver_->Await<Status>(
      [&](AsyncClient& client, const auto& done) { client.Rmdir(path, done); });
}

Status Client::RemoveTree(std::string_view path, const RemoveTreeOptions& options) {
  return driver_->Await<Status>(
      [&](AsyncClient& client, const auto& done) { client.RemoveTree(path, options, done); });
}

Result<std::vector<TrashedTree>> Client::ListTrash() {
  return driver_->Await<Result<std::vector<TrashedTree>>>(
      [&](AsyncClient& client, const auto& done) { client.ListTrash(done); });
}

Status Client::RestoreTrash(std::string_view id, const RestoreOptions& options) {
  return driver_->Await<Status>(
      [&](AsyncClient& client, const auto& done) { client.RestoreTrash(id, options, done); });
}

Status Client::PurgeTrash(std::string_view id) {
  return driver_->Await<Status>(
      [&](AsyncClient& client, const auto& done) { client.PurgeTrash(id, done); });
}

BatchResults Client::LookupMany(std::vector<std::string> paths, const LookupOptions& options) {
  return AwaitBatch(*driver_, paths.size(), [&](AsyncClient& client) {
    return MakeLookupBatch(client, std::move(paths), options);
  });
}

BatchResults Client::CreateMany(std::vector<NewFile> files) {
  return AwaitBatch(*driver_, files.size(),
                    [&](AsyncClient& client) { return MakeCreateBatch(client, std::move(files)); });
}

BatchResults Client::UpdateMany(std::vector<FileUpdate> updates) {
  return AwaitBatch(*driver_, updates.size(), [&](AsyncClient& client) {
    return MakeUpdateBatch(client, std::move(updates));
  });
}

BatchResults Client::DeleteMany(std::vector<std::string> paths) {
  return AwaitBatch(*driver_, paths.size(),
                    [&](AsyncClient& client) { return MakeDeleteBatch(client, std::move(paths)); });
}

std::unique_ptr<Scan> Client::List(std::string_view path, const ListOptions& options) {
  return std::make_unique<BlockingScan>(
      driver_, [&](AsyncClient& client) { return client.List(path, options); });
}

Result<DirectoryPage> Client::ListPage(std::string_view path, ListPageOptions options) {
  return driver_->Await<Result<DirectoryPage>>([&](AsyncClient& client, const auto& done) {
    client.ListPage(path, std::move(options), done);
  });
}

std::unique_ptr<Scan> Client::Walk(std::string_view path, const WalkOptions& options) {
  return std::make_unique<BlockingScan>(
      driver_, [&](AsyncClient& client) { return client.Walk(path, options); });
}

Result<DiskUsage> Client::GetDiskUsage(std::string_view path) {
  return driver_->Await<Result<DiskUsage>>(
      [&](AsyncClient& client, const auto& done) { client.GetDiskUsage(path, done); });
}

Result<uint64_t> Client::SealTree(std::string_view path) {
  return driver_->Await<Result<uint64_t>>(
      [&](AsyncClient& client, const auto& done) { client.SealTree(path, done); });
}

Status Client::UnsealTree(std::string_view path) {
  return driver_->Await<Status>(
      [&](AsyncClient& client, const auto& done) { client.UnsealTree(path, done); });
}

Result<std::optional<uint64_t>> Client::GetSeal(std::string_view path) {
  return driver_->Await<Result<std::optional<uint64_t>>>(
      [&](AsyncClient& client, const auto& done) { client.GetSeal(path, done); });
}

Result<DiskUsage> Client::CloneTree(std::string_view source, std::string_view destination) {
  return driver_->Await<Result<DiskUsage>>(
      [&](AsyncClient& client, const auto& done) { client.CloneTree(source, destination, done); });
}

Result<Quota> Client::SetQuota(std::string_view path, const QuotaLimits& limits) {
  return driver_->Await<Result<Quota>>(
      [&](AsyncClient& client, const auto& done) { client.SetQuota(path, limits, done); });
}

Result<std::optional<Quota>> Client::GetQuota(std::string_view path) {
  return driver_->Await<Result<std::optional<Quota>>>(
      [&](AsyncClient& client, const auto& done) { client.GetQuota(path, done); });
}

Status Client::ClearQuota(std::string_view path) {
  return driver_->Await<Status>(
      [&](AsyncClient& client, const auto& done) { client.ClearQuota(path, done); });
}

Result<GarbageBatch> Client::ReadGarbage(size_t limit) {
  return driver_->Await<Result<GarbageBatch>>(
      [&](AsyncClient& client, const auto& done) { client.ReadGarbage(limit, done); });
}

Status Client::AcknowledgeGarbage(const GarbageBatch& batch) {
  return driver_->Await<Status>(
      [&](AsyncClient& client, const auto& done) { client.AcknowledgeGarbage(batch, done); });
}

Result<std::string> Client::GetChangeCursor() {
  return driver_->Await<Result<std::string>>(
      [&](AsyncClient& client, const auto& done) { client.GetChangeCursor(done); });
}

Result<ChangeBatch> Client::ReadChanges(std::string_view cursor,
                                        const ReadChangesOptions& options) {
  return driver_->Await<Result<ChangeBatch>>(
      [&](AsyncClient& client, const auto& done) { client.ReadChanges(cursor, options, done); });
}

Result<ChangeBatch> Client::WatchDirectory(std::string_view path, WatchOptions options) {
  return driver_->Await<Result<ChangeBatch>>([&](AsyncClient& client, const auto& done) {
    client.WatchDirectory(path, std::move(options), done);
  });
}

ClientStatistics Client::GetStatistics() {
  ClientStatistics statistics;
  driver_->RunExclusively([&](AsyncClient& client) { statistics = client.GetStatistics(); });
  return statistics;
}

}  // namespace ridgeway
