#include "node/cluster_map/map_transfer.h"

#include "base/coverage.h"

namespace ridgeway {
namespace {

// After this time without progress, the requester's next fetch starts again.
constexpr Duration kIdleTimeout = 1s;
constexpr size_t kPartBytes = 128 << 10;

}  // namespace

void MapTransfer::SendPart(NodeId requester, const pb::MapFetch& fetch) {
  if (!upload_ || upload_->version() <= fetch.version()) upload_ = map_;
  pb::NodeMessage message;
  pb::MapSnapshotPart& part = *message.mutable_map_snapshot_part();
  if (fetch.snapshot_version() == upload_->version())
    part.set_route_offset(fetch.snapshot_offset());
  part.set_next_route_offset(
      upload_->CreateSnapshotPart(part.route_offset(), kPartBytes, *part.mutable_delta()));
  messenger_.SendNodeMessage(requester, message);
  if (part.route_offset() == 0 && part.next_route_offset() == 0) return upload_.reset();
  upload_timer_.Start(kIdleTimeout, [this] { upload_.reset(); });
}

void MapTransfer::RequestOtherHistory(NodeId source) {
  if (download_) return;
  other_history_source_ = source;
  messenger_.SendNodeMessage(source, CreateRequest(source));
}

pb::NodeMessage MapTransfer::CreateRequest(NodeId source) const {
  pb::NodeMessage request;
  pb::MapFetch& fetch = *request.mutable_map_fetch();
  if (source == other_history_source_) {
    fetch.set_term(UINT64_MAX);  // It contradicts no lineage, and no delta builds on it.
  } else {
    fetch.set_version(map_.version());
  }
  return request;
}

std::optional<ClusterMap> MapTransfer::HandlePart(NodeId sender,
                                                  const pb::MapSnapshotPart& message) {
  const uint64_t version = message.delta().version();
  if (version <= map_.version() && sender != other_history_source_) return std::nullopt;
  if (!download_ && message.route_offset() == 0) download_ = Download{sender, version};
  if (!download_ || download_->sender != sender || download_->version != version ||
      download_->route_offset != message.route_offset()) {
    return std::nullopt;
  }
  download_->map.ApplyDelta(message.delta());
  download_->route_offset = message.next_route_offset();
  if (download_->route_offset == 0) {
    if (sender == other_history_source_) other_history_source_ = kNoNode;
    return std::move(std::exchange(download_, std::nullopt)->map);
  }
  RIDGEWAY_COVER("map.snapshot_continued");
  pb::NodeMessage request = CreateRequest(sender);
  request.mutable_map_fetch()->set_snapshot_version(version);
  request.mutable_map_fetch()->set_snapshot_offset(download_->route_offset);
  messenger_.SendNodeMessage(sender, request);
  download_timer_.Start(kIdleTimeout, [this] { download_.reset(); });
  return std::nullopt;
}

}  // namespace ridgeway
