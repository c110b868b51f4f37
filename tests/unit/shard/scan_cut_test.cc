#include <gtest/gtest.h>

#include "runtime/linux/loop/linux_event_loop.h"
#include "shard/cut/cut_store.h"

namespace ridgeway {
namespace {

TEST(ScanCutTest, CredentialUsesOnlyItsOwnCuts) {
  const std::unique_ptr<LinuxEventLoop> loop = *LinuxEventLoop::Create();
  ShardState state(kFirstShard, 7);
  CutStore cuts(*loop);
  const uint64_t backup_cut_id = ++state.last_intent_id;
  cuts.Pin(backup_cut_id, state);
  pb::Intent pin;
  pin.mutable_subtree()->set_action(pb::SubtreeIntent::PIN);
  pin.mutable_subtree()->set_prefix("/");
  pin.mutable_subtree()->set_scan_owner("owner");
  const uint64_t scan_cut_id = state.AddIntent(pin).id();
  cuts.Pin(scan_cut_id, state);

  const auto release_cut = [&](uint64_t cut_id, const std::string& credential) {
    pb::CutRequest request;
    request.set_cut_id(cut_id);
    request.set_scan_owner(credential);
    request.set_release(true);
    ErrorCode code = ErrorCode::kIoError;
    cuts.HandleRequest(request, state,
                       [&](const Result<pb::CutReply>& reply) { code = reply.code(); });
    return code;
  };
  EXPECT_EQ(release_cut(backup_cut_id, "owner"), ErrorCode::kPermissionDenied);
  EXPECT_EQ(release_cut(scan_cut_id, "other"), ErrorCode::kPermissionDenied);
  EXPECT_EQ(release_cut(scan_cut_id, "owner"), ErrorCode::kOk);
}

}  // namespace
}  // namespace ridgeway
