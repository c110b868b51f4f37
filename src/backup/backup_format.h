#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

// A backup file is kBackupMagic, a 32-bit format version, and one zstd frame with a checksum. The
// frame's content is a sequence of blocks: each a 32-bit length and that many bytes of whole
// records. A block of length 0 ends the sequence. See docs/formats.md.
//
// The records do not use the wire encoding of entries, because backups outlive protocol versions.
namespace ridgeway {

inline constexpr std::string_view kBackupMagic = "RWBACKUP";
inline constexpr uint32_t kBackupFormatVersion = 2;
// Only a file with a kAttributes record has it, so that release 0.2.0 can restore any other.
inline constexpr uint32_t kBackupFormatVersionWithAttributes = 3;
// The manifest of a backup in parts is a backup file with kParts, and without entries.
inline constexpr uint32_t kBackupFormatVersionWithParts = 4;
inline constexpr std::string_view kManifestFileName = "manifest";
inline constexpr uint32_t kBackupFormatVersionWithoutMetadata = 1;
inline constexpr size_t kMaxBackupBlockBytes = 4 << 20;
// Digests and object ids make up most of the input, and a higher level gains little on them.
inline constexpr int kBackupCompressionLevel = 1;

enum class BackupRecordKind : uint8_t {
  kParent = 0,      // The absolute path of the directory that holds the entries that follow.
  kDirectory = 1,   // The name and mtime_ns. Precedes the records of the directory's children.
  kFile = 2,        // The name, mtime_ns, size and locations.
  kMetadata = 3,    // A pb::BackupMetadata. The first record, and no other.
  kQuota = 4,       // A pb::Quota with the path and the limits.
  kAttributes = 5,  // The attribute block of the kDirectory or kFile that follows it.
  kParts = 6,       // A pb::BackupPartList.
};

}  // namespace ridgeway
