#include "base/cgroup.h"

#include <fstream>

#include "unit/runtime/temporary_directory.h"

namespace ridgeway {
namespace {

class CgroupTest : public TemporaryDirectoryTest {
 protected:
  void WriteFile(const std::string& name, std::string_view text) {
    const std::filesystem::path path = directory + "/" + name;
    create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }

  CgroupLimits ReadLimits(std::string_view membership) {
    WriteFile("membership", membership);
    return ReadCgroupLimits(directory + "/membership", directory);
  }
};

TEST_F(CgroupTest, Version2TakesTheLowestLimitOfTheAncestors) {
  WriteFile("a/memory.max", "5000");
  WriteFile("a/cpu.max", "250000 100000");
  WriteFile("a/b/memory.max", "max");
  WriteFile("a/b/cpu.max", "max 100000");
  WriteFile("b/memory.high", "10");
  EXPECT_EQ(ReadLimits("0::/a/b").memory_bytes, 5000U);
  EXPECT_EQ(ReadLimits("0::/a/b").core_count, 2U);
  EXPECT_EQ(ReadLimits("0::/b").memory_bytes, 10U);
  EXPECT_EQ(ReadLimits("0::/").memory_bytes, UINT64_MAX);
  EXPECT_EQ(ReadLimits("0::/").core_count, UINT32_MAX);
}

TEST_F(CgroupTest, Version1FindsTheCgroupBelowAMountedSubtree) {
  WriteFile("memory/memory.limit_in_bytes", "9223372036854771712");
  WriteFile("memory/job/memory.limit_in_bytes", "7000");
  WriteFile("cpu,cpuacct/cpu.cfs_quota_us", "50000");
  WriteFile("cpu,cpuacct/cpu.cfs_period_us", "100000");
  WriteFile("cpu,cpuacct/job/cpu.cfs_quota_us", "-1");
  WriteFile("cpu,cpuacct/job/cpu.cfs_period_us", "100000");
  for (const char* membership : {"4:memory:/job\n3:cpu,cpuacct:/job\n0::/",
                                 "4:memory:/docker/a:b/job\n3:cpu,cpuacct:/docker/a:b"}) {
    EXPECT_EQ(ReadLimits(membership).memory_bytes, 7000U);
    EXPECT_EQ(ReadLimits(membership).core_count, 1U);
  }
}

}  // namespace
}  // namespace ridgeway
