#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/check.h"

namespace ridgeway {

class TemporaryDirectoryTest : public testing::Test {
 protected:
  TemporaryDirectoryTest() { RIDGEWAY_CHECK(mkdtemp(directory.data()) != nullptr); }
  ~TemporaryDirectoryTest() override { std::filesystem::remove_all(directory); }

  std::string directory = testing::TempDir() + "ridgeway-runtime-XXXXXX";
};

}  // namespace ridgeway
