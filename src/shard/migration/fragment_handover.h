#pragma once

#include <string>

#include "shard/load/fragment_planner.h"
#include "shard/transaction/coordinator.h"

namespace ridgeway {

// Executes a FragmentPlan on the source's leader. One log entry splits the directory and begins a
// migration for each fragment, and those then commit or abort independently.
//
// A small directory moves inline. Its writes wait meanwhile: unlogged on this leader, and unsent in
// the clients that the route feed has told. A large one is copied while its writes go on.
class FragmentHandover {
 public:
  struct Dependencies {
    const ShardContext& context;
    CommandRunner& commands;
    Coordinator& coordinator;
    WriteService& writes;
  };

  struct Outcome {
    uint64_t first_transaction_number = 0;
    EntryId directory_id = 0;
    size_t moved_count = 0;
    std::string error;  // Why a fragment stayed. Empty if all have moved.
    Duration duration{};
  };

  // `done` runs once, after the last migration has ended. It must not destroy this object.
  FragmentHandover(const Dependencies& dependencies, std::string path, FragmentPlan plan,
                   bool may_move_inline, absl::AnyInvocable<void(const Outcome&)> done);

  static bool CanMoveInline(const Namespace& name_space, std::string_view path,
                            const std::vector<Fragment>& fragments);

 private:
  void Export(const std::vector<Fragment>& fragments);
  void OnExportsBegun(const std::vector<Fragment>& fragments, const pb::ShardReply& reply);
  void OnMigrationDecided(const pb::Route& route, const Status& status);
  void FinishFragment(std::string_view error);
  void EndHold();
  void Announce();

  const Dependencies dependencies_;
  EventLoop& loop_;
  const std::string path_;
  const TimePoint start_;
  const bool is_inline_;
  std::vector<ShardId> fallback_destinations_;
  absl::AnyInvocable<void(const Outcome&)> done_;
  size_t pending_count_;
  Outcome outcome_;
  pb::RouteAnnouncement announcement_;  // Has the fragments that are not announced yet.
  DeferredTask announce_task_{loop_, [this] { Announce(); }};
  Timer hold_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
