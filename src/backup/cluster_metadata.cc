#include "backup/cluster_metadata.h"

#include <algorithm>

#include "admin/environment.h"
#include "admin/output.h"
#include "backup/id_base.h"
#include "base/check.h"
#include "base/errors.h"

namespace ridgeway {
namespace {

pb::IdUsage GetIdUsage(ClusterCut& cut) {
  pb::IdUsage usage;
  for (const ClusterCut::Shard& shard : cut.shards()) {
    usage.set_id_base(std::max(usage.id_base(), shard.ids.id_base()));
    usage.set_max_id(std::max(usage.max_id(), shard.ids.max_id()));
  }
  return usage;
}

Status RaiseIdBase(Session& session, ShardId shard, EntryId id_base) {
  pb::ControlRequest request;
  request.mutable_relay()->set_shard(shard);
  request.mutable_relay()->mutable_request()->set_raise_id_base(id_base);
  RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
  const pb::ShardAdminReply& result = reply.relay();
  if (result.error() == 0) return Status();
  return Status(static_cast<ErrorCode>(result.error()), result.message());
}

// Repeats until a cut shows the base on every shard, because shards may be added meanwhile. A shard
// that is added later gets the base with its first partition.
Status SeparateIds(Session& session, const pb::BackupMetadata& metadata) {
  const uint64_t random_bits = GetEnvironment().GenerateRandom();
  for (bool is_complete = false; !is_complete;) {
    RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
    if (cut->cluster_id() == metadata.cluster_id()) break;
    const EntryId id_base = ChooseIdBase(metadata.ids(), GetIdUsage(*cut), random_bits);
    is_complete = true;
    for (const ClusterCut::Shard& shard : cut->shards()) {
      if (shard.ids.id_base() >= id_base) continue;
      RIDGEWAY_RETURN_IF_ERROR(RaiseIdBase(session, shard.id, id_base));
      is_complete = false;
    }
  }
  return Status();
}

void WarnIfUnconfirmed(const pb::SecurityState& security) {
  if (!security.is_unconfirmed()) return;
  PrintMessage(
      "warning: the backup is taken without the controller, and may lack the latest "
      "revocations of credentials; repeat them in a cluster that restores it");
}

}  // namespace

pb::BackupMetadata CollectClusterMetadata(const pb::SecurityState& security, ClusterCut& cut) {
  WarnIfUnconfirmed(security);
  pb::BackupMetadata metadata;
  metadata.set_cluster_id(cut.cluster_id());
  *metadata.mutable_ids() = GetIdUsage(cut);
  for (const ClusterCut::Shard& shard : cut.shards()) {
    if (shard.is_skipped) metadata.add_skipped_shards(shard.id);
  }
  *metadata.mutable_security() = security;
  metadata.set_change_cursor(cut.pinned().change_cursor);
  return metadata;
}

Status CompleteRestore(Session& session, const pb::BackupMetadata& metadata) {
  pb::ControlRequest request;
  request.set_complete_restore(metadata.cluster_id());
  return AddContext("cannot record the end of the restore; run it again with --merge",
                    session.SendRequest(request).status());
}

Status RestoreClusterMetadata(Session& session, const pb::BackupMetadata& metadata) {
  WarnIfUnconfirmed(metadata.security());
  pb::ControlRequest request;
  *request.mutable_restore_security_state() = metadata.security();
  RIDGEWAY_RETURN_IF_ERROR(
      AddContext("cannot restore the revocations", session.SendRequest(request).status()));
  return AddContext("cannot reserve new entry ids", SeparateIds(session, metadata));
}

}  // namespace ridgeway
