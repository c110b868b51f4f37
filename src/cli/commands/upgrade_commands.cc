#include <fmt/format.h>

#include "admin/output.h"
#include "admin/version_status.h"
#include "admin/wait.h"
#include "base/check.h"
#include "base/feature_version.h"
#include "cli/commands/commands.h"
#include "protocol/upgrade_messages.h"
#include "runtime/security/aead.h"

namespace ridgeway {
namespace {

Status StoreHoldMarker(Session& session, bool is_held) {
  uint32_t random_id = 0;
  FillRandom(&random_id, sizeof(random_id));
  pb::ControlRequest request;
  request.mutable_revoke_credential()->set_serial(UpgradeHoldMarker::Encode(is_held, random_id));
  request.mutable_revoke_credential()->set_is_preparation(true);
  return session.SendRequest(request).status();
}

// A controller's leader of release 0.2.0 answers the request with version_mismatch.
Status SetHold(Session& session, bool is_held) {
  pb::ControlRequest request;
  request.mutable_set_upgrade_hold()->set_is_held(is_held);
  Status status = session.SendRequest(request).status();
  if (status.code() != ErrorCode::kVersionMismatch) return status;
  RIDGEWAY_RETURN_IF_ERROR(StoreHoldMarker(session, is_held));
  // The marker has no effect if that leader was the last to upgrade, and did so in the meantime.
  status = session.SendRequest(request).status();
  return status.code() == ErrorCode::kVersionMismatch ? Status() : status;
}

bool ShowsChange(const pb::StatusReply& status, bool is_held) {
  if (!status.has_versions()) return true;
  return status.versions().is_upgrade_held() == is_held &&
         std::ranges::all_of(status.shards(), [&](const pb::GroupStatus& shard) {
           return GetShardFeatureVersion(shard.summary()) >= status.feature_version();
         });
}

Status RunSetHold(Session& session, bool is_held) {
  RIDGEWAY_RETURN_IF_ERROR(SetHold(session, is_held));
  // The nodes' maps and the shards follow the controller, but a shard may have no leader.
  constexpr Duration kMaxWait = 5s;
  Result<pb::StatusReply> status = pb::StatusReply();
  WaitUntil(
      [&] {
        status = session.GetClusterStatus();
        return !status.ok() || ShowsChange(*status, is_held);
      },
      kMaxWait);
  RIDGEWAY_RETURN_IF_ERROR(status.status());
  // A new cluster of release 0.2.0 has version 0 until its controller's first periodic check.
  status->set_feature_version(std::max<uint32_t>(status->feature_version(), kOldestFeatureVersion));
  status->mutable_versions()->set_is_upgrade_held(is_held);
  if (is_held && status->feature_version() >= kFeatureVersion) {
    PrintMessage(
        fmt::format("warning: the cluster already has feature version {}, so it cannot return to "
                    "an earlier release; the hold applies to the next upgrade",
                    status->feature_version()));
  }
  return session.PrintResult(fmt::format(R"({{"feature_version": {}, "upgrade_held": {}}})",
                                         status->feature_version(), is_held),
                             DescribeFeatureVersion(*status));
}

}  // namespace

void AddUpgradeCommands(Command& admin) {
  Command upgrade = admin.AddGroup("upgrade", "Control when the cluster's feature version rises");
  upgrade.AddCommand("hold", "Keep the feature version, so that an upgrade can be rolled back",
                     [](Session& session) { return RunSetHold(session, /*is_held=*/true); });
  upgrade.AddCommand("resume", "Let the feature version rise once every node supports a later one",
                     [](Session& session) { return RunSetHold(session, /*is_held=*/false); });
}

}  // namespace ridgeway
