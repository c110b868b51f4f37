#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

// The optional attributes of an entry. A cluster stores them from feature version 6 on.
namespace ridgeway {

inline constexpr uint32_t kMaxMode = 07777;
inline constexpr size_t kMaxLinkTargetBytes = 4095;
inline constexpr size_t kMaxUserAttributeBytes = 1024;  // Of all names and values of one entry.
inline constexpr size_t kMaxUserAttributeCount = 64;

// The numeric values are part of the wire and storage formats.
enum class LayoutKind : uint8_t {
  kCopies = 1,         // Each object has the whole file.
  kConcatenation = 2,  // The file is its objects, one after the other.
  // With N locations, block B of `stripe_bytes` bytes is block B / N of the object B % N.
  kStripes = 3,
};

// How the objects of a file's locations make up its contents.
struct Layout {
  LayoutKind kind = LayoutKind::kCopies;
  uint64_t stripe_bytes = 0;  // Positive for kStripes, and otherwise 0.

  bool operator==(const Layout&) const = default;
};

// A name has 1 to 255 bytes, none of which is NUL. A value has any bytes.
using UserAttributes = std::map<std::string, std::string>;

// Servers store the mode and the owner, but enforce only the grants of a credential.
struct Attributes {
  std::optional<uint32_t> mode;  // The permission bits, without a file type.
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  // Makes a file a symbolic link, which has no size, locations or layout. Servers never follow it.
  std::optional<std::string> link_target;
  std::optional<Layout> layout;  // Files only.
  std::optional<UserAttributes> user_attributes;
  // Files only. Other files may have the same locations. No write clears it. A file that replaces a
  // shared one inherits it: through Create always, and through Rename if it keeps a location.
  bool is_shared = false;

  bool empty() const {
    return !(mode || uid || gid || link_target || layout || user_attributes || is_shared);
  }
  bool operator==(const Attributes&) const = default;
};

}  // namespace ridgeway
