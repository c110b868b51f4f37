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

Status MarkSegmentAsOriginal(Segment& segment) {
  if (segment.file->IsMarkedByChangeTime()) {
    // The write that stores this identity in the segment also sets the mark.
    RIDGEWAY_ASSIGN_OR_RETURN(times, segment.file->GetTimes());
    segment.identity.birth_time_ns = times.birth_time_ns;
    return {};
  }
  segment.file->MarkAsOriginal();
  RIDGEWAY_ASSIGN_OR_RETURN(identity, segment.file->GetIdentity());
  segment.identity = identity;
  return {};
}

}  // namespace ridgeway::wal
