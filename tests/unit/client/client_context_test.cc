#include "ridgeway/client_context.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/time.h"
#include "ridgeway/async_client.h"
#include "unit/runtime/loopback.h"

namespace ridgeway {
namespace {

// The same clock starts a call's timeout, and gives the age of a cached lookup.
TEST(ClientContextTest, ClockAdvancesDuringASlowCallback) {
  constexpr Duration kDelay = 20ms;
  const std::unique_ptr<ClientContext> context = *ClientContext::Create();
  TimePoint start_time;
  context->Post([&] {
    std::this_thread::sleep_for(kDelay);
    start_time = TimePoint::clock::now();
    context->StartTimer(kDelay, [&] { context->Stop(); });
  });
  context->Run();
  EXPECT_GE((TimePoint::clock::now() - start_time).count(), kDelay.count());
}

TEST(ClientContextTest, StartsAgainAfterACallbackHasStoppedIt) {
  const std::unique_ptr<ClientContext> context = *ClientContext::Create();
  for (const bool joins_thread : {false, true, true}) {
    const auto is_stopped = std::make_shared<std::promise<void>>();
    std::future<void> stopped = is_stopped->get_future();
    context->Start();
    context->Post([&context, is_stopped] {
      context->StartTimer(10ms, [&context, is_stopped] {
        context->Stop();
        is_stopped->set_value();
      });
    });
    ASSERT_EQ(stopped.wait_for(30s), std::future_status::ready);
    if (joins_thread) context->Stop();
  }
}

using ContextCredentialsTest = LoopbackTest;

TEST_F(ContextCredentialsTest, EachClientReadsTheFile) {
  TestNode& node = StartNode();
  node.endpoint->SetClusterLabel({.cluster_id = 1});
  const ClientConfig config{
      .seeds = {node.address.ToString()},
      .credential_path = testing::TempDir() + "ridgeway-" + std::to_string(getpid()) + ".pem",
      .force_tcp = true,
      .tickets_per_handshake = 1};
  const std::unique_ptr<ClientContext> context = *ClientContext::Create();
  for (const std::string name : {"first", "second"}) {
    ASSERT_TRUE(
        SaveCredentials(*authority.Issue({.name = name, .grants = {{"/"}}}), config.credential_path)
            .ok());
    const std::unique_ptr<AsyncClient> client = *AsyncClient::Open(*context, config);
    unlink(config.credential_path.c_str());
    client->Lookup("/", {}, [](const Result<Entry>&) {});
    context->Start();
    EXPECT_TRUE(WaitUntil([&] {
      return node.last_origin.principal != nullptr && node.last_origin.principal->name == name;
    }));
    context->Stop();
  }
}

}  // namespace
}  // namespace ridgeway
