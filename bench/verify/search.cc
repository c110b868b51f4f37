#include "bench/verify/search.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "bench/model/random.h"
#include "bench/verify/counterexample.h"

namespace ridgeway::verify {
namespace {

class Search {
 public:
  Search(const Model& initial_model, std::span<const Step> steps)
      : steps_(steps), model_(initial_model), links_(steps.size() + 1) {
    for (size_t index = 0; index < links_.size(); ++index) {
      links_[index] = {(index + steps.size()) % links_.size(), (index + 1) % links_.size()};
    }
    remaining_count_ = std::ranges::count_if(steps, IsRequired);
  }

  // Stops early at the first state with at most `target_count` required steps left.
  Verdict Run(uint64_t max_state_count, size_t target_count) {
    EnterState();
    while (remaining_count_ > target_count) {
      if (frames_.empty()) return Verdict::kViolated;
      if (visited_.size() > max_state_count) return Verdict::kUndecided;
      Frame& frame = frames_.back();
      if (frame.candidates.empty()) {
        frames_.pop_back();
        continue;
      }
      const size_t index = frame.candidates.back();
      frame.candidates.pop_back();
      RestoreState(frame);
      model_.Apply(*steps_[index].operation);
      TakeStep(index);
      EnterState();
    }
    return Verdict::kPassed;
  }

  size_t state_count() const { return visited_.size(); }
  size_t min_remaining_count() const { return min_remaining_count_; }
  std::string FormatState() const { return FormatCounterexample(steps_, order_, model_); }

 private:
  // The steps that are not in `order_` form a circular list through the index steps_.size().
  struct Link {
    size_t previous = 0;
    size_t next = 0;
  };

  struct Frame {
    size_t order_size = 0;
    size_t undo_mark = 0;
    std::vector<size_t> candidates;  // The enabled writes that are still to try, from the back.
  };

  static bool IsRequired(const Step& step) { return step.kind != Step::Kind::kUnknownWrite; }

  // Takes every enabled read at once: that changes no state and only lifts constraints, so it never
  // needs to be tried in another position. Then queues the enabled writes.
  void EnterState() {
    std::vector<size_t> candidates;
    Duration deadline = Duration::max();
    for (size_t index = links_.back().next;
         index != steps_.size() && steps_[index].invoked_at() <= deadline;
         index = links_[index].next) {
      const Step& step = steps_[index];
      if (IsStepEnabled(step, model_)) {
        if (!step.changes_state()) {
          TakeStep(index);
          continue;
        }
        candidates.push_back(index);
      }
      deadline = std::min(deadline, step.deadline());
    }
    min_remaining_count_ = std::min(min_remaining_count_, remaining_count_);
    if (!visited_.insert(order_hash_ ^ model_.hash()).second) return;
    // Writes usually take effect in the order of their replies.
    std::ranges::stable_sort(candidates, std::greater(),
                             [&](size_t index) { return steps_[index].deadline(); });
    frames_.push_back({order_.size(), model_.GetUndoMark(), std::move(candidates)});
  }

  void TakeStep(size_t index) {
    const Link link = links_[index];
    links_[link.previous].next = link.next;
    links_[link.next].previous = link.previous;
    order_.push_back(index);
    order_hash_ ^= bench::DeriveKey(0, index);
    remaining_count_ -= IsRequired(steps_[index]) ? 1 : 0;
  }

  void RestoreState(const Frame& frame) {
    model_.Undo(frame.undo_mark);
    for (; order_.size() > frame.order_size; order_.pop_back()) {
      const size_t index = order_.back();
      links_[links_[index].previous].next = index;
      links_[links_[index].next].previous = index;
      order_hash_ ^= bench::DeriveKey(0, index);
      remaining_count_ += IsRequired(steps_[index]) ? 1 : 0;
    }
  }

  std::span<const Step> steps_;
  Model model_;
  std::vector<Link> links_;
  std::vector<size_t> order_;
  uint64_t order_hash_ = 0;  // Of the set of steps in `order_`.
  size_t remaining_count_ = 0;
  size_t min_remaining_count_ = SIZE_MAX;
  std::vector<Frame> frames_;
  // A hash collision can hide a linearization, but never makes an invalid history pass.
  absl::flat_hash_set<uint64_t> visited_;
};

}  // namespace

CheckResult SearchLinearization(const Model& initial_model, std::span<const Step> steps,
                                uint64_t max_state_count) {
  Search search(initial_model, steps);
  CheckResult result{.verdict = search.Run(max_state_count, 0)};
  result.state_count = search.state_count();
  if (result.passed()) return result;
  // Repeating the search up to its best state saves a copy of each best state on the way.
  Search repetition(initial_model, steps);
  repetition.Run(max_state_count, search.min_remaining_count());
  result.explanation =
      (result.verdict == Verdict::kViolated
           ? "The history is not linearizable.\n"
           : fmt::format("The search is undecided after {} states.\n", max_state_count)) +
      repetition.FormatState();
  return result;
}

}  // namespace ridgeway::verify
