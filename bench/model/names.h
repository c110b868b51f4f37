#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace ridgeway::bench {

// The mean lengths are 20, 32 and about 20 bytes, so equal shares average 24 bytes.
enum class NameStyle : uint8_t { kNumbered, kDigest, kWords };
inline constexpr size_t kNameStyleCount = 3;

// For one `style` and `key`, different ordinals give different names.
void AppendFileName(NameStyle style, uint64_t key, uint32_t ordinal, std::string& output);

// Different ordinals give different names, and none is the name of a file.
void AppendDirectoryName(uint64_t key, uint32_t ordinal, std::string& output);

// The name of an entry that a run creates: "w-<token>.<revision>". A rename keeps the token, from
// which the attributes derive, so any client can check any writer's entry in a listing.
void AppendWriterName(uint64_t token, uint32_t revision, std::string& output);

// Returns nullopt unless `name` starts with a result of AppendWriterName.
std::optional<uint64_t> ParseWriterToken(std::string_view name);

}  // namespace ridgeway::bench
