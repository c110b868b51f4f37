#include "ridgeway/client_config.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace ridgeway {
namespace {

using testing::HasSubstr;

Result<ClientConfig> LoadText(const std::string& text) {
  const std::string path = testing::TempDir() + "client-" + std::to_string(getpid()) + ".toml";
  std::ofstream(path) << text;
  Result<ClientConfig> config = LoadClientConfig(path);
  std::filesystem::remove(path);
  return config;
}

TEST(ClientConfigTest, ResolvesCredentialsRelativeToTheFile) {
  const Result<ClientConfig> config =
      LoadText("\xef\xbb\xbfseeds = ['a:1', 'b:2']\r\ncredentials = 'x.pem'\r\ntimeout_s = 3\r\n");
  ASSERT_TRUE(config.ok()) << config.status().ToString();
  EXPECT_THAT(config->seeds, testing::ElementsAre("a:1", "b:2"));
  EXPECT_EQ(config->credential_path, testing::TempDir() + "x.pem");
  EXPECT_EQ(config->timeout, std::chrono::seconds(3));
}

TEST(ClientConfigTest, ErrorsNameTheKey) {
  for (const auto& [text, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"", "key \"seeds\" is missing"},
           {"seeds = ['a:1']", "key \"credentials\" is missing"},
           {"seeds = []", "key \"seeds\" must be a non-empty array"},
           {"seeds = ['a:1', 2]", "key \"seeds\" must be"},
           {"\ntimeout_s = nan", "line 2: key \"timeout_s\" must be"},
           {"max_cached_routes = -1", "key \"max_cached_routes\" must be"},
           {"force_tcp = 1", "key \"force_tcp\" must be"},
           {"timeot = 1", "key \"timeot\" is unknown"},
           {"\n\nseeds = [", "line 3"}}) {
    EXPECT_THAT(LoadText(text).status().message(), HasSubstr(expected));
  }
}

TEST(ClientConfigTest, ReportsAnUnreadableFile) {
  EXPECT_EQ(LoadClientConfig(testing::TempDir() + "missing/client.toml").code(),
            ErrorCode::kNotFound);
  EXPECT_THAT(LoadClientConfig(testing::TempDir()).status().message(), HasSubstr("Is a directory"));
}

}  // namespace
}  // namespace ridgeway
