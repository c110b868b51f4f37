#pragma once

#include <string>
#include <string_view>

// The requests of a bulk call repeat their directory and their client, so a full batch compresses
// well. That saves each replica the time of TLS, copies and the disk.
namespace ridgeway {

// Returns `entry`, or a shorter entry of kind kCompressed in `buffer`.
std::string_view CompressLogEntry(std::string_view entry, std::string& buffer);

// The inverse of CompressLogEntry.
std::string_view DecompressLogEntry(std::string_view entry, std::string& buffer);

}  // namespace ridgeway
