#include "node/cluster_map/map_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "node/node_files.h"
#include "storage/node_file_names.h"

namespace ridgeway {
namespace {

// Release 0.2.0 reads no log, and would start from an old map.
constexpr uint32_t kMapLogFeatureVersion = 6;
// Both copies of the map then take no more writes than the log.
constexpr uint64_t kLogBytesPerMapByte = 2;
constexpr size_t kMaxUnsavedDeltaCount = 4096;
constexpr Duration kWriteIntervalPerNode = 5ms;
constexpr Duration kMinWriteInterval = 100ms;
constexpr Duration kMaxWriteInterval = 5s;

// Leaves out the fields that change routinely. The others include the revocations and the version.
std::string SerializeCriticalSettings(pb::ClusterSettings settings) {
  settings.clear_min_issue_time_us();
  settings.clear_lineage();
  return settings.SerializeAsString();
}

struct WriteResult {
  Status status;
  uint64_t snapshot_bytes = 0;
};

WriteResult WriteSnapshot(FileSystem& file_system, const ClusterMap& map,
                          AtomicFileChecker& checker, MapLog& log) {
  const pb::MapDelta snapshot = map.CreateSnapshot();
  Status status = checker.TrackWrite([&] { return SaveClusterMap(file_system, snapshot); });
  if (status.ok()) log.Reset(map);
  return {std::move(status), snapshot.ByteSizeLong()};
}

}  // namespace

MapWriter::MapWriter(const NodeRuntime& runtime, const ClusterMap& map,
                     const pb::NodeIdentity& identity)
    : runtime_(runtime),
      map_(map),
      identity_(identity),
      is_identity_unsaved_(identity.has_initial_settings()),
      log_(std::make_shared<MapLog>(runtime.file_system)),
      identity_checker_(
          std::make_shared<AtomicFileChecker>(runtime.file_system, kIdentityFileName)),
      map_checker_(std::make_shared<AtomicFileChecker>(runtime.file_system, kClusterMapFileName)),
      timer_(runtime.loop) {
  identity_.clear_initial_settings();
}

void MapWriter::OnMapLoaded() {
  has_stored_map_ = true;
  shard_count_ = map_.GetShardCount();
}

// Also true for the first change after a start, when `max_log_bytes_` is 0.
bool MapWriter::RequiresSnapshot(const pb::MapDelta& change) {
  bool is_critical = false;
  for (const pb::MapChange& record : change.changes()) {
    is_critical |= record.node().is_revoked();
    if (!record.has_settings()) continue;
    const std::string settings = SerializeCriticalSettings(record.settings());
    is_critical |= std::exchange(critical_settings_, settings) != settings;
  }
  log_bytes_ += change.ByteSizeLong();
  return is_critical || map_.GetFeatureVersion() < kMapLogFeatureVersion ||
         log_bytes_ >= max_log_bytes_ || unsaved_deltas_.size() >= kMaxUnsavedDeltaCount;
}

void MapWriter::OnMapChanged(const pb::MapDelta& change, bool is_snapshot) {
  needs_snapshot_ |= RequiresSnapshot(change) || is_snapshot;
  if (!needs_snapshot_) unsaved_deltas_.push_back(change);
  // `admin recover-shard` recovers only a shard that a survivor's map has.
  if (std::exchange(shard_count_, map_.GetShardCount()) < map_.GetShardCount()) ExpediteWrite();
  ScheduleWrite();
}

void MapWriter::ExpediteWrite() {
  is_expedited_ = HasUnsavedChanges() || IsRewriteDue();
  timer_.Cancel();
  ScheduleWrite();
}

void MapWriter::AddFileChecks(
    const std::function<void(const std::string&, const Status&)>& report_failure,
    std::vector<FileCheck>& checks) const {
  identity_checker_->AddChecks(report_failure, checks);
  if (!has_stored_map_) return;
  map_checker_->AddChecks(report_failure, checks);
  const auto verify_log = [log = log_]() -> Result<bool> {
    RIDGEWAY_RETURN_IF_ERROR(log->Verify());
    return false;
  };
  checks.push_back({0, verify_log, std::bind_front(report_failure, kMapLogFileName)});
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
  const Duration delay = std::max(last_write_time_ + interval - runtime_.loop.Now(), Duration(0));
  timer_.Start(is_expedited_ ? Duration(0) : delay, [this] { Write(); });
}

void MapWriter::Write() {
  is_writing_ = true;
  std::optional<ClusterMap> snapshot;
  if (std::exchange(needs_snapshot_, false) || IsRewriteDue()) {
    snapshot = map_;
    log_bytes_ = 0;
    critical_settings_ = SerializeCriticalSettings(map_.settings());
  }
  const bool is_snapshot = snapshot.has_value();
  std::optional<pb::NodeIdentity> identity;
  if (is_identity_unsaved_ || IsRewriteDue()) identity = identity_;
  std::vector<pb::MapDelta> deltas = std::exchange(unsaved_deltas_, {});
  auto result = std::make_shared<WriteResult>();
  runtime_.loop.RunInBackground(
      std::exchange(is_expedited_, false) ? BackgroundExecutor::kRecovery
                                          : BackgroundExecutor::kBulk,
      [&file_system = runtime_.file_system, log = log_, map_checker = map_checker_,
       identity_checker = identity_checker_, deltas = std::move(deltas),
       snapshot = std::move(snapshot), identity = std::move(identity), result]() mutable {
        *result = snapshot ? WriteSnapshot(file_system, *snapshot, *map_checker, *log)
                           : WriteResult{log->Append(deltas)};
        deltas.clear();  // Otherwise the event loop would free them.
        if (!result->status.ok() || !identity) return;
        result->status =
            identity_checker->TrackWrite([&] { return SaveIdentity(file_system, *identity); });
      },
      guard_.Wrap([this, result, is_snapshot, version = map_.version(),
                   callbacks = std::exchange(rewrite_callbacks_, {})]() mutable {
        const Status& status = result->status;
        is_writing_ = false;
        // On a full disk, the map can still be overwritten in place.
        has_failed_ = !status.ok() && is_snapshot;
        last_write_time_ = runtime_.loop.Now();
        if (is_snapshot) max_log_bytes_ = kLogBytesPerMapByte * result->snapshot_bytes;
        for (auto& [name, on_attempt] : callbacks) on_attempt(status);
        if (!status.ok()) {
          spdlog::warn("event=map_write_failed error=[{}]", status.ToString());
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
