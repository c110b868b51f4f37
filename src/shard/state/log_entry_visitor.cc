#include "shard/state/log_entry_visitor.h"

#include "protocol/frame.h"
#include "shard/state/log_compression.h"
#include "shard/state/log_entry.h"
#include "shard/state/prepared_destination.h"

namespace ridgeway {

bool VisitLogEntry(std::string_view entry,
                   absl::FunctionRef<void(std::string_view)> visit_written_path,
                   absl::FunctionRef<void(const pb::ShardCommand&)> visit_command) {
  std::string buffer;
  ByteReader reader(DecompressLogEntry(entry, buffer));
  const auto kind = reader.ReadFixed<LogEntryKind>();
  if (kind == LogEntryKind::kCommand) {
    const std::string_view body = reader.remaining();
    pb::ShardCommand command;
    if (!command.ParseFromArray(body.data(), static_cast<int>(body.size()))) return false;
    visit_command(command);
    return true;
  }
  if (kind != LogEntryKind::kWriteBatch) return false;
  const WriteBatchHeader header = WriteBatchHeader::Decode(reader);
  for (Request request; !reader.empty();) {
    if (!DecodeRequest(reader, request)) return false;
    if (header.has_destinations) PreparedDestination::Decode(reader);
    if (header.has_credentials) reader.ReadBytes();
    visit_written_path(request.path);
    if (request.operation == Operation::kRename) visit_written_path(request.destination);
  }
  return reader.ok();
}

}  // namespace ridgeway
