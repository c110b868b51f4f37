#include "storage/log/segment.h"

#include "base/errors.h"

namespace ridgeway::wal {

Result<Segment> OpenSegment(FileSystem& file_system, BatchLocation location,
                            FileSystem::OpenMode mode) {
  Segment segment{location.generation, location.pack_count};
  RIDGEWAY_ASSIGN_OR_RETURN(file, file_system.Open(segment.GetName(), mode));
  file->PreferDirectIo();
  RIDGEWAY_ASSIGN_OR_RETURN(size_bytes, file->GetSize());
  RIDGEWAY_ASSIGN_OR_RETURN(identity, file->GetIdentity());
  segment.size_bytes = size_bytes;
  segment.identity = identity;
  segment.file = std::move(file);
  return segment;
}

Result<FileIdentity> GetIdentityAfterWrite(File& file) {
  RIDGEWAY_ASSIGN_OR_RETURN(identity, file.GetIdentity());
  if (!file.IsMarkedByChangeTime()) return identity;
  RIDGEWAY_ASSIGN_OR_RETURN(times, file.GetTimes());
  return FileIdentity{identity.inode, times.birth_time_ns};
}

Status MarkSegmentAsOriginal(Segment& segment) {
  if (!segment.file->IsMarkedByChangeTime()) segment.file->MarkAsOriginal();
  RIDGEWAY_ASSIGN_OR_RETURN(identity, GetIdentityAfterWrite(*segment.file));
  segment.identity = identity;
  return {};
}

Status WriteEndBlock(const Manifest& manifest, const Segment& segment) {
  return segment.file->Write(segment.end_offset,
                             EncodeEndBlock(manifest, segment.GetLocation(segment.end_offset)));
}

Result<bool> HasEndBlock(const Manifest& manifest, const Segment& segment) {
  RIDGEWAY_ASSIGN_OR_RETURN(block, segment.file->Read(segment.end_offset, manifest.block_bytes));
  return block == EncodeEndBlock(manifest, segment.GetLocation(segment.end_offset));
}

}  // namespace ridgeway::wal
