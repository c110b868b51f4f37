#include "bench/model/namespace_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/path.h"

namespace ridgeway::bench {
namespace {

std::string GetFilePath(const NamespaceModel& model, uint64_t file) {
  std::string path;
  model.FormatFilePath(model.LocateFile(file), path);
  return path;
}

TEST(NamespaceModelTest, HasExactlyTheRequestedEntriesAndNoEmptyDirectory) {
  for (uint64_t entry_count = 100; entry_count < 100'000; entry_count += entry_count / 7) {
    const NamespaceModel model(entry_count, entry_count);
    EXPECT_EQ(model.file_count() + model.directories().size(), entry_count);
    for (const auto& directory : model.directories()) ASSERT_GE(directory.file_count, 1);
  }
}

TEST(NamespaceModelTest, DependsOnlyOnSeedAndEntryCount) {
  EXPECT_EQ(GetFilePath(NamespaceModel(1, 5000), 777), GetFilePath(NamespaceModel(1, 5000), 777));
  EXPECT_NE(NamespaceModel(1, 5000).root_path(), NamespaceModel(2, 5000).root_path());
  EXPECT_NE(NamespaceModel(1, 5000).root_path(), NamespaceModel(1, 5001).root_path());
}

TEST(NamespaceModelTest, PathsAreDistinctAndChildCountsAreExact) {
  const NamespaceModel model(3, 50'000);
  std::set<std::string> paths = {model.root_path()};
  std::map<std::string, uint64_t> child_counts;
  const auto add_path = [&](const std::string& path) {
    const std::string parent(GetParentPath(path));
    ++child_counts[parent];
    return IsCanonicalPath(path) && !ParseWriterToken(GetBaseName(path)) &&
           paths.contains(parent) && paths.insert(path).second;
  };
  for (size_t index = 0; index < model.directories().size(); ++index) {
    ASSERT_TRUE(add_path(std::string(model.GetDirectoryPath(index))));
  }
  for (uint64_t file = 0; file < model.file_count(); ++file) {
    ASSERT_TRUE(add_path(GetFilePath(model, file)));
  }
  for (uint64_t file = 0; file < model.file_count(); ++file) {
    FilePosition position = model.LocateFile(file);
    const auto& directory = model.directories()[position.directory];
    ASSERT_EQ(child_counts[std::string(model.GetDirectoryPath(position.directory))],
              directory.file_count + directory.subdirectory_count);
    position.ordinal += directory.file_count;
    std::string missing_path;
    model.FormatFilePath(position, missing_path);
    ASSERT_FALSE(paths.contains(missing_path));
  }
}

TEST(NamespaceModelTest, LargeNamespaceHasTheSpecifiedShape) {
  constexpr uint64_t kSampleCount = 100'000;
  const NamespaceModel model(1, 200'000'000);
  Random random(1);
  std::set<int64_t> depths;
  double name_bytes = 0;
  for (uint64_t sample = 0; sample < kSampleCount; ++sample) {
    const std::string path = GetFilePath(model, random.GenerateBelow(model.file_count()));
    depths.insert(std::ranges::count(path, '/'));
    name_bytes += static_cast<double>(GetBaseName(path).size());
  }
  EXPECT_NEAR(name_bytes / kSampleCount, 24, 1);
  EXPECT_GE(*depths.begin(), 3);
  EXPECT_EQ(*depths.rbegin(), 12);
  const auto [smallest, largest] =
      std::ranges::minmax(model.directories(), {}, &NamespaceModel::Directory::file_count);
  EXPECT_EQ(smallest.file_count, 1);
  EXPECT_GE(largest.file_count, 2'000'000);
  EXPECT_LT(model.directories().size(), 1'500'000);
  const Region release = model.GetReleaseRegion(4);
  EXPECT_EQ(release.files.size() + release.directories.size(), 10'000'000);
  EXPECT_LE(model.GetReleaseRegion(9).files.end, model.GetActiveRegion().files.begin);
}

TEST(AttributesTest, FilesHaveThreeServersAnd48BitObjects) {
  for (uint64_t key = 0; key < 10'000; ++key) {
    std::set<uint32_t> servers;
    for (const Location& location : MakeCreateOptions(key).locations) {
      servers.insert(location.server);
      ASSERT_LT(location.server, kStorageServerCount);
      ASSERT_LT(location.object, uint64_t{1} << 48);
    }
    ASSERT_EQ(servers.size(), 3);
  }
}

TEST(NamesTest, WriterNameCarriesItsToken) {
  for (const uint64_t token : {uint64_t{0}, uint64_t{0xabc}, ~uint64_t{0}}) {
    std::string name;
    AppendWriterName(token, 17, name);
    EXPECT_EQ(ParseWriterToken(name), token);
  }
  EXPECT_EQ(ParseWriterToken("w-12"), std::nullopt);
}

}  // namespace
}  // namespace ridgeway::bench
