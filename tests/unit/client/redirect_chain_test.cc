// No route table has the partitions of the trash, so a call follows one redirect for each boundary.

#include "unit/client/fake_cluster.h"

namespace ridgeway {
namespace {

class RedirectChainTest : public ClientFixture {
 protected:
  static constexpr size_t kRedirectCount = 70;

  // Returns the duration of a lookup whose redirect N names the ancestor at depth `get_depth(N)`.
  Duration MeasureLookup(const std::function<size_t(size_t)>& get_depth) {
    std::string directory;
    for (size_t depth = 0; depth < kRedirectCount; ++depth) directory += "/d";
    size_t redirect_count = 0;
    std::string encoded_update;
    cluster_.script = [&](const FakeCluster::Attempt& attempt, Reply& reply) {
      reply.error = ErrorCode::kNotFound;
      if (redirect_count == kRedirectCount) return true;
      const size_t depth = get_depth(++redirect_count);
      pb::RouteUpdate update;
      pb::Route& route = *update.add_shard_routes();
      route.set_prefix(directory.substr(0, 2 * depth));
      route.set_directory_id(100 + depth);
      route.set_last_hash(kMaxNameHash);
      route.set_shard(attempt.shard % FakeCluster::kShardCount + 1);
      route.set_version(1);
      encoded_update = update.SerializeAsString();
      reply.error = ErrorCode::kOk;
      reply.disposition = Disposition::kNotOwner;
      reply.routes = encoded_update;
      return true;
    };
    const TimePoint start_time = simulator_.Now();
    EXPECT_EQ(Lookup(directory + "/file").code(), ErrorCode::kNotFound);
    EXPECT_EQ(redirect_count, kRedirectCount);
    cluster_.script = nullptr;
    return simulator_.Now() - start_time;
  }
};

TEST_F(RedirectChainTest, RedirectsToDeeperPartitionsHaveNoBackoff) {
  EXPECT_LT(MeasureLookup([](size_t number) { return number; }), 200ms);
}

TEST_F(RedirectChainTest, CycleOfRedirectsHasBackoff) {
  EXPECT_GT(MeasureLookup([](size_t number) { return number % 2 + 1; }), 1s);
}

}  // namespace
}  // namespace ridgeway
