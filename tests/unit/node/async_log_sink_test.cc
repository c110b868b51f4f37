#include "node/daemon/async_log_sink.h"

#include <gmock/gmock.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <array>
#include <future>
#include <sstream>

#include "base/descriptor.h"

namespace ridgeway {
namespace {

std::string ReadUntilEnd(int descriptor) {
  std::string text;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = read(descriptor, buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), size);
  }
  return text;
}

TEST(AsyncLogSinkTest, FullPipeBlocksNoCallerAndEveryLineIsWrittenOrCounted) {
  constexpr size_t kLineCount = 100'000;
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const Descriptor input(descriptors[0]);
  std::future<std::string> text;
  {
    const Descriptor output(descriptors[1]);
    spdlog::logger logger("test", std::make_shared<AsyncLogSink>(output.get()));
    for (size_t index = 0; index < kLineCount; ++index) logger.info("event=test index={}", index);
    text = std::async(std::launch::async, ReadUntilEnd, input.get());
  }
  size_t next_index = 0;
  size_t dropped_count = 0;
  std::istringstream lines(text.get());
  for (std::string line; std::getline(lines, line);) {
    const size_t value = std::stoul(line.substr(line.rfind('=') + 1));
    if (line.find("event=log_lines_dropped") == std::string::npos) {
      ASSERT_EQ(value, next_index++);
    } else {
      dropped_count += value;
      next_index += value;
    }
  }
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(next_index, kLineCount);
}

}  // namespace
}  // namespace ridgeway
