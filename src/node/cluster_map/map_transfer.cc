#include "node/cluster_map/map_transfer.h"

#include "base/coverage.h"
#include "protocol/message_parts.h"

namespace ridgeway {
namespace {

// After this time without progress, the requester's next fetch starts again.
constexpr Duration kIdleTimeout = 1s;

}  // namespace

void MapTransfer::SendPart(NodeId requester, const pb::MapFetch& fetch) {
  if (!upload_ || upload_->version <= fetch.version()) {
    upload_ = {messenger_.local_node(), map_.version(), map_.CreateSnapshot().SerializeAsString()};
  }
  pb::NodeMessage message;
  message.mutable_map_snapshot_part()->set_snapshot_version(upload_->version);
  *message.mutable_map_snapshot_part()->mutable_part() = GetMessagePart(
      upload_->bytes, fetch.snapshot_version() == upload_->version ? fetch.snapshot_offset() : 0);
  messenger_.SendNodeMessage(requester, message);
  if (upload_->bytes.size() <= kMaxMessagePartBytes) return upload_.reset();
  upload_timer_.Start(kIdleTimeout, [this] { upload_.reset(); });
}

std::optional<pb::MapDelta> MapTransfer::HandlePart(NodeId sender,
                                                    const pb::MapSnapshotPart& message) {
  const uint64_t version = message.snapshot_version();
  if (version <= map_.version()) return std::nullopt;
  if (!download_ && message.part().offset() == 0) download_ = {sender, version};
  if (!download_ || download_->sender != sender || download_->version != version ||
      !AppendMessagePart(message.part(), download_->bytes)) {
    return std::nullopt;
  }
  if (IsLastPart(message.part())) {
    pb::MapDelta snapshot;
    const bool is_valid =
        snapshot.ParseFromString(download_->bytes) && snapshot.version() == version;
    download_.reset();
    return is_valid ? std::optional(std::move(snapshot)) : std::nullopt;
  }
  RIDGEWAY_COVER("map.snapshot_continued");
  pb::NodeMessage request;
  request.mutable_map_fetch()->set_version(map_.version());
  request.mutable_map_fetch()->set_snapshot_version(version);
  request.mutable_map_fetch()->set_snapshot_offset(download_->bytes.size());
  messenger_.SendNodeMessage(sender, request);
  download_timer_.Start(kIdleTimeout, [this] { download_.reset(); });
  return std::nullopt;
}

}  // namespace ridgeway
