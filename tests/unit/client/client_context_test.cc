#include "ridgeway/client_context.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/time.h"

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

}  // namespace
}  // namespace ridgeway
