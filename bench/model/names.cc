#include "bench/model/names.h"

#include <fmt/compile.h>

#include <array>
#include <charconv>

#include "bench/model/random.h"

namespace ridgeway::bench {
namespace {

constexpr std::string_view kWriterPrefix = "w-";
constexpr size_t kTokenDigitCount = 16;
constexpr size_t kNameBufferBytes = 48;

constexpr std::array<std::string_view, 32> kWords = {
    "amber", "audio",  "batch", "birch",  "cedar", "cloud",  "coral", "crawl",
    "delta", "dialog", "ember", "eval",   "fjord", "frame",  "grove", "harbor",
    "image", "index",  "label", "lake",   "maple", "meadow", "north", "opal",
    "pixel", "quartz", "river", "sample", "text",  "token",  "video", "web"};

std::string_view GetWord(uint64_t bits) { return kWords[bits % kWords.size()]; }

// Formats on the stack: a back inserter into std::string is several times slower.
template <typename Format, typename... Arguments>
void AppendFormatted(std::string& output, const Format& format, const Arguments&... arguments) {
  char buffer[kNameBufferBytes];
  output.append(buffer, fmt::format_to(buffer, format, arguments...) - buffer);
}

// Appends `value` with leading zeros. fmt's padding would double the cost of a path.
template <size_t kDigitCount, uint64_t kBase>
void AppendDigits(uint64_t value, std::string& output) {
  char digits[kDigitCount];
  for (size_t index = kDigitCount; index-- > 0; value /= kBase) {
    digits[index] = "0123456789abcdef"[value % kBase];
  }
  output.append(digits, kDigitCount);
}

}  // namespace

void AppendFileName(NameStyle style, uint64_t key, uint32_t ordinal, std::string& output) {
  const uint64_t bits = DeriveKey(key, ordinal);
  switch (style) {
    case NameStyle::kNumbered:
      output += "part-";
      AppendDigits<7, 10>(ordinal, output);
      output += ".parquet";
      break;
    case NameStyle::kDigest:
      AppendDigits<16, 16>(bits, output);
      AppendDigits<16, 16>(MixBits(bits), output);
      break;
    case NameStyle::kWords:
      AppendFormatted(output, FMT_COMPILE("{}_{}{}.jpg"), GetWord(bits), GetWord(bits >> 8),
                      ordinal);
      break;
  }
}

void AppendDirectoryName(uint64_t key, uint32_t ordinal, std::string& output) {
  const uint64_t bits = DeriveKey(key, ordinal);
  AppendFormatted(output, FMT_COMPILE("{}-{}-{}"), GetWord(bits), GetWord(bits >> 8), ordinal);
}

void AppendWriterName(uint64_t token, uint32_t revision, std::string& output) {
  output += kWriterPrefix;
  AppendDigits<kTokenDigitCount, 16>(token, output);
  AppendFormatted(output, FMT_COMPILE(".{:x}"), revision);
}

std::optional<uint64_t> ParseWriterToken(std::string_view name) {
  if (!name.starts_with(kWriterPrefix)) return std::nullopt;
  const std::string_view digits = name.substr(kWriterPrefix.size(), kTokenDigitCount);
  uint64_t token = 0;
  const char* end = std::from_chars(digits.data(), digits.data() + digits.size(), token, 16).ptr;
  if (static_cast<size_t>(end - digits.data()) != kTokenDigitCount) return std::nullopt;
  return token;
}

}  // namespace ridgeway::bench
