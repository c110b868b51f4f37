#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/trash_trees.h"

namespace ridgeway::simulation {
namespace {

// A listing has each tree that stays in the trash, no purge denies one, and a successful restore or
// purge takes its tree out.
class TrashCallChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    trash_ = &world_.GetModel<TrashModel>();
    world_.clients().call_ended.Subscribe([this](const CallRecord& call) {
      if (call.operation == "list_trash" && call.status.ok()) return CheckListing(call);
      const bool denies_tree =
          call.operation == "purge_trash" && call.status.code() == ErrorCode::kNotFound;
      if ((call.status.ok() || denies_tree) && trash_->HasStayedSince(call.path, call.start_time)) {
        world_.Fail("{} of {} returned {}, but the tree is in the trash", call.operation, call.path,
                    call.status.ToString());
      }
    });
  }

 private:
  void CheckListing(const CallRecord& call) {
    const auto& listed_trees = call.GetValue<std::vector<TrashedTree>>();
    for (const auto& [id, tree] : trash_->trees()) {
      if (trash_->HasStayedSince(id, call.start_time) &&
          std::ranges::count(listed_trees, id, &TrashedTree::id) != 1) {
        world_.Fail("list_trash omitted or repeated tree {}", id);
      }
    }
  }

  TrashModel* trash_ = nullptr;
};

const FeatureRegistration<TrashCallChecker> kRegistration("check_trash_calls", 1);

}  // namespace
}  // namespace ridgeway::simulation
