#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "storage/stored_entry.h"
#include "storage/tree/name_coding.h"

// A record encodes the name and attributes of one entry. Integers are little-endian, and a 3-bit
// width stands for 0 to 6 or 8 bytes. In order:
//
//   header           3 bytes of widths and flags (the fields in record.cc)
//   id               zigzag difference from RunBase::id, without its low 16 bits if they are zero
//   mtime_ns         zigzag difference from RunBase::mtime_ns
//   size
//   block size       optional: 1 byte with a version width of 0, and 2 more if it cannot hold it
//   extension        optional: 1 byte of widths and flags, version, children_key XOR its default
//   nesting_bytes    optional, 2 bytes: present if a flag of the extension says so
//   location count   optional, 2 bytes: present if the header cannot hold it
//   affix lengths    optional, 2 bytes
//   objects          1 to 8 bytes each
//   servers          4 to 32 bits each, padded to a byte
//   attribute block  optional: see base/attribute_block.h
//   name infix       up to the end of the record
namespace ridgeway::tree {

// The number of bytes past the end of a valid record that its encoder and decoder may access.
inline constexpr size_t kRecordPaddingBytes = 8;

// The maximum size of the fields that precede the objects.
inline constexpr size_t kMaxRecordScalarBytes = 3 + 3 * 8 + 3 + 17 + 2 + 2 + 2;
inline constexpr size_t kMaxLocationBytes = 12;

// A recovery adds at least this to the version of each file, in multiples of kVersionOffsetUnit.
inline constexpr uint64_t kRecoveredVersionIncrement = 1 << 30;
inline constexpr uint64_t kVersionOffsetUnit = 1 << 14;

// The values that the records of one directory in one leaf are encoded against.
struct RunBase {
  DirectoryKey directory = 0;
  uint64_t id = 0;
  uint64_t mtime_ns = 0;
  std::string_view name_template;
  // A file with a higher version stores only the difference.
  uint64_t version_offset = kRecoveredVersionIncrement;
};

// Writes a record at `output`, and returns the end of it. A directory must have no locations.
char* EncodeRecord(const RunBase& base, std::string_view name, const StoredEntry& entry,
                   char* output);

// Returns true if `record` is of a file at version 1 without an attribute block.
bool IsPlainRecord(std::string_view record);

// Writes what EncodeRecord would for `new_base`, without decoding the locations of
// `record`. Requires IsPlainRecord.
char* RebaseRecord(const RunBase& old_base, std::string_view record, const RunBase& new_base,
                   char* output);

// The size of the objects and servers of `locations` in a record.
size_t CountLocationBits(std::span<const Location> locations);

// Both require a valid record.
EntryType DecodeRecordType(std::string_view record);
bool HasAttributeBlock(std::string_view record);

// Parses one record. `record` and the template of `base` must outlive the reader.
class RecordReader {
 public:
  // If `record` is malformed, reads up to kMaxRecordScalarBytes + kRecordPaddingBytes past its end.
  RecordReader(const RunBase& base, std::string_view record);

  bool IsValid() const;
  size_t location_count() const { return location_count_; }
  size_t attribute_bytes() const { return attribute_bytes_; }

  // These require a valid record.
  std::string_view DecodeName(NameBuffer& buffer) const {
    return UnpackName(name_, name_template_, buffer);
  }
  void DecodeEntry(StoredEntry& entry) const;

 private:
  friend char* RebaseRecord(const RunBase& old_base, std::string_view record,
                            const RunBase& new_base, char* output);

  uint32_t header_;
  uint64_t id_;
  uint64_t mtime_ns_;
  uint64_t size_;
  uint64_t version_ = 1;
  DirectoryKey children_key_;
  bool delegated_ = false;
  bool truncated_;
  uint16_t nesting_bytes_ = 0;
  uint16_t attribute_bytes_ = 0;  // They end where the name starts.
  size_t location_count_;
  const char* objects_;
  PackedName name_;
  std::string_view name_template_;
};

}  // namespace ridgeway::tree
