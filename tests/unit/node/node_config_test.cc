#include "node/node_config.h"

#include <gmock/gmock.h>

namespace ridgeway {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr char kRequiredKeys[] = "data_directory = 'data'\ncredentials_file = '/etc/node.pem'\n";

std::string GetError(const std::string& text) {
  return ParseNodeConfig(text, "/base").status().message();
}

TEST(NodeConfigTest, DefaultsToLoopback) {
  const Result<NodeConfig> config = ParseNodeConfig(kRequiredKeys, "/base");
  ASSERT_TRUE(config.ok()) << config.status().ToString();
  EXPECT_EQ(config->listen_address, "127.0.0.1:7000");
  EXPECT_EQ(config->metrics_address, "127.0.0.1:0");
  EXPECT_EQ(config->data_directory, "/base/data");
  EXPECT_EQ(config->credentials_file, "/etc/node.pem");
}

TEST(NodeConfigTest, AcceptsAByteOrderMarkAndCrlf) {
  const Result<NodeConfig> config = ParseNodeConfig(
      std::string("\xef\xbb\xbf") + kRequiredKeys +
          "seeds = ['a.example:7000', '[::1]:7002']\r\n\r\nmemory_limit_mib = 512\r\n",
      "/base");
  ASSERT_TRUE(config.ok()) << config.status().ToString();
  EXPECT_THAT(config->seeds, ElementsAre("a.example:7000", "[::1]:7002"));
  EXPECT_EQ(config->memory_limit_mib, 512);
}

TEST(NodeConfigTest, ObsoleteCostFactorIsAccepted) {
  EXPECT_TRUE(
      ParseNodeConfig(
          "data_directory = 'data'\ncredentials_file = 'node.pem'\nbalancer_cost_factor = 50\n",
          "/etc")
          .ok());
}

TEST(NodeConfigTest, ErrorsNameTheKey) {
  const std::pair<const char*, const char*> cases[] = {
      {"listen_adress = 'a:1'", "line 3: key \"listen_adress\" is unknown"},
      {"listen_address = 'host'", "\"listen_address\" must be HOST:PORT"},
      {"seeds = 'a:1'", "\"seeds\" must be an array"},
      {"seeds = [7]", "\"seeds\" must be a string"},
      {"nodes_per_host = 0", "\"nodes_per_host\" must be an integer from 1"},
      {"memory_limit_mib = '1G'", "\"memory_limit_mib\" must be an integer"},
      {"balancer_write_capacity = 0", "\"balancer_write_capacity\" must be an integer from 1"},
      {"hot_read_rate = 0", "\"hot_read_rate\" must be an integer from 100"},
      {"leader_leases = 1", "\"leader_leases\" must be true or false"},
      {"log_level = 'loud'", "\"log_level\" must be one of"},
      {"failure_domain = \"a\\nb\"", "\"failure_domain\" must not hold control"},
      {"seeds = [", "line 3"},
  };
  for (const auto& [line, expected_error] : cases) {
    EXPECT_THAT(GetError(std::string(kRequiredKeys) + line), HasSubstr(expected_error));
  }
  EXPECT_THAT(GetError("data_directory = 'd'"), HasSubstr("\"credentials_file\" is required"));
}

TEST(NodeConfigTest, ReportsAnUnreadableFile) {
  EXPECT_THAT(LoadNodeConfig(testing::TempDir() + "missing/node.toml").status().message(),
              HasSubstr("No such file"));
  EXPECT_THAT(LoadNodeConfig(testing::TempDir()).status().message(), HasSubstr("Is a directory"));
}

}  // namespace
}  // namespace ridgeway
