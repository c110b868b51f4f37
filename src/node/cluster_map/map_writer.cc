#include "node/cluster_map/map_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "node/node_files.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxUnsavedDeltaCount = 4096;
constexpr Duration kWriteIntervalPerNode = 5ms;
constexpr Duration kMinWriteInterval = 100ms;
constexpr Duration kMaxWriteInterval = 5s;

Status ApplyDeltasToFile(FileSystem& file_system, const std::vector<pb::MapDelta>& deltas) {
  Result<ClusterMap> map = LoadClusterMap(file_system);
  if (!map.ok()) return map.status();
  if (map->version() + 1 != deltas.front().version()) {
    return Status(ErrorCode::kCorruption, "the cluster map file has an unexpected version");
  }
  for (const pb::MapDelta& delta : deltas) map->ApplyDelta(delta);
  return SaveClusterMap(file_system, map->CreateSnapshot());
}

}  // namespace

MapWriter::MapWriter(const NodeRuntime& runtime, const ClusterMap& map,
                     const pb::NodeIdentity& identity)
    : runtime_(runtime),
      map_(map),
      identity_(identity),
      is_identity_unsaved_(identity.has_initial_settings()),
      timer_(runtime.loop) {
  identity_.clear_initial_settings();
}

void MapWriter::OnMapChanged(const pb::MapDelta& change, bool is_snapshot) {
  needs_snapshot_ |=
      is_snapshot || change.version() == 1 || unsaved_deltas_.size() >= kMaxUnsavedDeltaCount;
  if (!needs_snapshot_) unsaved_deltas_.push_back(change);
  ScheduleWrite();
}

void MapWriter::ExpediteWrite() {
  if (timer_.IsRunning()) timer_.Start(Duration(0), [this] { Write(); });
}

void MapWriter::RewriteFiles(const std::string& damaged_name, AttemptCallback on_attempt) {
  rewrite_callbacks_[damaged_name] = std::move(on_attempt);
  ScheduleWrite();
}

uint64_t MapWriter::GetStoredVersion() const {
  return is_writing_ || HasUnsavedChanges() ? last_written_version_ : map_.version();
}

void MapWriter::ScheduleWrite() {
  if (is_writing_ || timer_.IsRunning() || (!HasUnsavedChanges() && !IsRewriteDue())) return;
  const Duration interval = has_failed_
                                ? kMaxWriteInterval
                                : std::clamp<Duration>(kWriteIntervalPerNode * map_.nodes().size(),
                                                       kMinWriteInterval, kMaxWriteInterval);
  timer_.Start(std::max(last_write_time_ + interval - runtime_.loop.Now(), Duration(0)),
               [this] { Write(); });
}

void MapWriter::Write() {
  is_writing_ = true;
  std::optional<ClusterMap> snapshot;
  if (std::exchange(needs_snapshot_, false) || IsRewriteDue()) snapshot = map_;
  std::optional<pb::NodeIdentity> identity;
  if (is_identity_unsaved_ || IsRewriteDue()) identity = identity_;
  std::vector<pb::MapDelta> deltas = std::exchange(unsaved_deltas_, {});
  auto status = std::make_shared<Status>();
  runtime_.loop.RunInBackground(
      BackgroundExecutor::kBulk,
      [&file_system = runtime_.file_system, deltas = std::move(deltas),
       snapshot = std::move(snapshot), identity = std::move(identity), status]() mutable {
        *status = snapshot ? SaveClusterMap(file_system, snapshot->CreateSnapshot())
                           : ApplyDeltasToFile(file_system, deltas);
        deltas.clear();  // Otherwise the event loop would free them.
        if (status->ok() && identity) *status = SaveIdentity(file_system, *identity);
      },
      guard_.Wrap([this, status, version = map_.version(),
                   callbacks = std::exchange(rewrite_callbacks_, {})]() mutable {
        is_writing_ = false;
        has_failed_ = !status->ok();
        last_write_time_ = runtime_.loop.Now();
        for (auto& [name, on_attempt] : callbacks) on_attempt(*status);
        if (has_failed_) {
          spdlog::warn("event=map_write_failed error=[{}]", status->ToString());
          needs_snapshot_ = true;
          rewrite_callbacks_.merge(callbacks);
        } else {
          last_written_version_ = version;
          has_stored_map_ = true;
          is_identity_unsaved_ = false;
        }
        ScheduleWrite();
      }));
}

}  // namespace ridgeway
