#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "ridgeway/status.h"
#include "runtime/file_system.h"

// Small checksummed files that are replaced as a whole, and stored twice: as `name`, the primary,
// and as `name` + kSecondCopySuffix. All functions block.
namespace ridgeway {

// The largest Protocol Buffers message, which a cluster map with many long routes can approach.
inline constexpr size_t kMaxAtomicFileBytes = INT32_MAX;
inline constexpr const char* kTemporaryFileSuffix = ".tmp";
inline constexpr const char* kSecondCopySuffix = ".copy";

// Returns the names of both copies of the file `name`, in the order in which they are replaced.
std::array<std::string, 2> GetCopyNames(const std::string& name);

// Durably replaces both copies of the file `name`. A crash or an error leaves the old or the new
// contents. The second copy is replaced first, so it is never older than the primary.
Status WriteAtomicFile(FileSystem& file_system, const std::string& name, uint32_t format_version,
                       std::string_view contents);

// The same without free disk space. It overwrites one copy at a time, while the other is valid.
// Fails with no_space if the contents exceed `max_bytes`, the present size.
Status OverwriteAtomicFile(FileSystem& file_system, const std::string& name,
                           uint32_t format_version,
                           absl::FunctionRef<std::string(size_t max_bytes)> make_contents);

// Reads the primary, or else the second copy, and rewrites the other one if it differs. Must not
// run concurrently with another call for `name`. Fails with version_mismatch if the file has a
// format version other than `format_version`. If neither copy is usable, fails with not_found if
// both are missing, with the I/O error if one is unreadable, and with corruption otherwise.
Result<std::string> ReadAtomicFile(FileSystem& file_system, const std::string& name,
                                   uint32_t format_version);

// Each takes the name of one copy. The checksum covers the format version, which may be any. The
// first reads only the header.
Result<uint64_t> ReadStoredChecksum(FileSystem& file_system, const std::string& copy_name);
Status VerifyStoredChecksum(FileSystem& file_system, const std::string& copy_name);

// Syncs `file`, renames it from `name` + ".tmp" to `name`, and syncs the directory.
Status PublishFile(FileSystem& file_system, File& file, const std::string& name);

// Removes the temporary files that a crash left behind, if their final name `is_own_name`. For
// start-up.
Status RemoveTemporaryFiles(FileSystem& file_system,
                            absl::FunctionRef<bool(std::string_view)> is_own_name);

// Fails with version_mismatch, naming the file `name`, unless the versions are equal.
Status CheckFormatVersion(const std::string& name, uint32_t stored_version,
                          uint32_t expected_version);

}  // namespace ridgeway
