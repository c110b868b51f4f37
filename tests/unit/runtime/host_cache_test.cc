#include <fmt/format.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "runtime/linux/client/file_host_cache.h"
#include "runtime/linux/client/shared_ticket.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class HostCacheTest : public LoopbackTest {
 protected:
  HostCacheTest() { EXPECT_NE(mkdtemp(directory_.data()), nullptr); }
  ~HostCacheTest() override { fs::remove_all(directory_); }

  std::shared_ptr<HostCache> OpenCache() {
    return OpenHostCache(directory_, options_.credentials, {"seed:1"});
  }

  fs::path GetPrivateDirectory() const {
    return fmt::format("{}/ridgeway-{}", directory_, geteuid());
  }

  TestClient& StartWorker() {
    options_.defers_tls = HasSharedTicket(*OpenCache());
    TestClient& client = StartClient(options_);
    client.transport = client.network->CreateTransport(OpenCache());
    client.transport->SetHandler(&client);
    return client;
  }

  std::string directory_ = testing::TempDir() + "ridgeway-cache-XXXXXX";
  ClientNetworkOptions options_{.credentials = MakeClientOptions().credentials,
                                .unresponsive_timeout = 1h};
};

std::string LoadValue(HostCache& cache) {
  return cache.Load("name").value_or(HostCache::Record{"missing"}).value;
}

TEST_F(HostCacheTest, RecordNeedsTheSameSeedsAndPrivateKey) {
  OpenCache()->Store("name", "value");
  EXPECT_EQ(LoadValue(*OpenCache()), "value");
  EXPECT_EQ(LoadValue(*OpenHostCache(directory_, options_.credentials, {"seed:2"})), "missing");
  options_.credentials.private_key_pem = MakeClientOptions().credentials.private_key_pem;
  EXPECT_EQ(LoadValue(*OpenCache()), "missing");
}

TEST_F(HostCacheTest, DamagedRecordIsMissing) {
  OpenCache()->Store("name", "secret value");
  const fs::path path = fs::directory_iterator(GetPrivateDirectory())->path();
  std::ifstream file(path);
  const std::string content(std::istreambuf_iterator<char>(file), {});
  EXPECT_THAT(content, testing::Not(HasSubstr("secret value")));
  for (size_t index = 0; index < content.size(); ++index) {
    std::string changed = content;
    changed[index] ^= 1;
    for (const std::string& damaged : {changed, content.substr(0, index)}) {
      std::ofstream(path) << damaged;
      EXPECT_EQ(LoadValue(*OpenCache()), "missing") << index;
    }
  }
}

TEST_F(HostCacheTest, RecordStaysInMemoryUnlessTheDirectoryIsPrivate) {
  const auto expect_unused = [&](const std::string& value) {
    OpenCache()->Store("name", value);
    EXPECT_NE(OpenCache()->TryLock(1h), nullptr) << value;
    EXPECT_TRUE(fs::is_empty(GetPrivateDirectory())) << value;
    EXPECT_EQ(LoadValue(*OpenCache()), value);
  };
  fs::create_directory(GetPrivateDirectory());
  fs::permissions(GetPrivateDirectory(), fs::perms(0750));
  expect_unused("readable by the group");
  fs::permissions(GetPrivateDirectory(), fs::perms(0700));
  if (chown(GetPrivateDirectory().c_str(), geteuid() + 1, -1) == 0) {
    expect_unused("owned by another user");
    ASSERT_EQ(chown(GetPrivateDirectory().c_str(), geteuid(), -1), 0);
  }
  fs::rename(GetPrivateDirectory(), directory_ + "/target");
  fs::create_directory_symlink("target", GetPrivateDirectory());
  expect_unused("symbolic link");
}

TEST_F(HostCacheTest, RemovesOnlyItsOwnOldFiles) {
  OpenCache()->Store("name", "value");
  const fs::path record_path = fs::directory_iterator(GetPrivateDirectory())->path();
  const fs::path foreign_path = GetPrivateDirectory() / "identity";
  std::ofstream(foreign_path) << "data";
  for (const fs::path& path : {record_path, foreign_path}) {
    fs::last_write_time(path, fs::last_write_time(path) - 48h);
  }
  ASSERT_NE(OpenCache()->TryLock(1h), nullptr);
  EXPECT_FALSE(fs::exists(record_path));
  EXPECT_TRUE(fs::exists(foreign_path));
}

TEST_F(HostCacheTest, LockExcludesOthersForALimitedTime) {
  std::unique_ptr<HostCache::Lock> lock = OpenCache()->TryLock(1h);
  ASSERT_NE(lock, nullptr);
  EXPECT_EQ(OpenCache()->TryLock(1h), nullptr);
  EXPECT_NE(OpenCache()->TryLock(0s), nullptr);
  lock.reset();
  EXPECT_NE(OpenCache()->TryLock(1h), nullptr);
}

TEST_F(HostCacheTest, WorkersThatStartTogetherMakeOneHandshake) {
  TestNode& node = StartNode();
  for (int count = 0; count < 16; ++count) StartWorker();
  for (const auto& worker : clients) worker->SendDatagram(node.address, "first");
  ASSERT_TRUE(WaitUntil([&] {
    return std::ranges::all_of(clients, [](const auto& worker) { return !worker->frames.empty(); });
  }));
  EXPECT_EQ(Call(StartWorker(), node.address, "later"), "later");
  EXPECT_EQ(node.endpoint->GetStatistics().handshake_count, 1U);
}

TEST_F(HostCacheTest, WorkerDoesNotWaitForAStoppedLockHolder) {
  const std::unique_ptr<HostCache::Lock> lock = OpenCache()->TryLock(1h);
  EXPECT_TRUE(CallWithRetries(StartWorker(), StartNode().address));
}

TEST_F(HostCacheTest, RejectedTicketIsReplacedOnceForAllWorkers) {
  TestNode& node = StartNode();
  for (int count = 0; count < 4; ++count) ASSERT_EQ(Call(StartWorker(), node.address, "a"), "a");
  node.endpoint->SetTicketKeys({GenerateTicketKey()});
  ASSERT_TRUE(CallWithRetries(StartWorker(), node.address));
  const uint64_t ticket_count = node.endpoint->GetStatistics().issued_ticket_count;
  for (const auto& worker : clients) EXPECT_TRUE(CallWithRetries(*worker, node.address));
  EXPECT_EQ(node.endpoint->GetStatistics().issued_ticket_count, ticket_count);
}

// Like a node that has restarted after a rotation, the second has never had the first one's key.
TEST_F(HostCacheTest, TicketOfAnUnknownKeyIsReplacedWithoutAProbe) {
  TestNode& node = StartNode();
  node.endpoint->SetTicketKeys({GenerateTicketKey()});
  ASSERT_EQ(Call(StartWorker(), node.address, "a"), "a");
  EXPECT_TRUE(CallWithRetries(StartWorker(), StartNode().address));
}

TEST_F(HostCacheTest, SharedTicketOfRevokedCredentialsIsRejected) {
  TestNode& node = StartNode();
  ASSERT_EQ(Call(StartWorker(), node.address, "before"), "before");
  node.endpoint->SetRevokedSerials({options_.credentials.identity.serial}, {});
  TestClient& worker = StartWorker();
  worker.SendDatagram(node.address, "after");
  ASSERT_TRUE(WaitUntil([&] { return !worker.authentication_error.ok(); }));
  EXPECT_THAT(worker.authentication_error.message(), HasSubstr("revoked"));
  EXPECT_EQ(node.destinations.size(), 1U);
}

TEST_F(HostCacheTest, WorkerLearnsOfARevokedNodeWithTheTicket) {
  const NodeEndpointOptions revoked_options = MakeNodeOptions();
  const SerialNumber serial = revoked_options.credentials.identity.serial;
  TestNode& revoked = StartNode(revoked_options);
  TestNode& node = StartNode();
  node.endpoint->SetRevokedSerials({serial}, {serial});
  ASSERT_EQ(Call(StartWorker(), node.address, "first"), "first");
  TestClient& worker = StartWorker();
  ASSERT_EQ(Call(worker, node.address, "second"), "second");
  EXPECT_EQ(node.endpoint->GetStatistics().handshake_count, 1U);
  // The second has not needed a ticket.
  for (TestClient* client : {&worker, &StartWorker()}) {
    client->transport->Send(revoked.address, 1, "third", ClientTransport::Delivery::kStream);
    ASSERT_TRUE(WaitUntil([&] {
      return !client->authentication_error.ok() || std::ranges::count(client->frames, "third") > 0;
    }));
    EXPECT_THAT(client->authentication_error.message(), HasSubstr("its certificate is revoked"));
  }
}

TEST_F(HostCacheTest, TicketFromBeforeARevocationIsNeitherLoadedNorStored) {
  CertificateVerifier uninformed;
  CertificateVerifier informed;
  informed.AddRevokedSerials(std::array<SerialNumber, 1>{7});
  StoreSharedTicket({.session_key = {1}, .lifetime_ms = 3'600'000}, uninformed, *OpenCache());
  EXPECT_FALSE(LoadSharedTicket(*OpenCache(), informed).has_value());
  StoreSharedTicket({.session_key = {2}, .lifetime_ms = 3'600'000}, informed, *OpenCache());
  StoreSharedTicket({.session_key = {3}, .lifetime_ms = 3'600'000}, uninformed, *OpenCache());
  EXPECT_EQ(LoadSharedTicket(*OpenCache(), uninformed).value_or(IssuedTicket()).session_key[0], 2);
}

TEST_F(HostCacheTest, ExpiredTicketIsNotLoaded) {
  CertificateVerifier verifier;
  StoreSharedTicket({.lifetime_ms = 1}, verifier, *OpenCache());
  RunFor(2ms);
  EXPECT_FALSE(LoadSharedTicket(*OpenCache(), verifier).has_value());
}

}  // namespace
}  // namespace ridgeway
