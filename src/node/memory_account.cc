#include "node/memory_account.h"

#include <algorithm>

namespace ridgeway {
namespace {

// Fractions of the limit. The space above the soft limit is for pinned snapshots and buffers.
constexpr double kResumeFraction = 0.80;
constexpr double kSoftLimitFraction = 0.85;
constexpr double kRenameReserveFraction = 0.03;
constexpr double kHardLimitFraction = 0.95;
constexpr double kGrowthFraction = 0.02;

// The state may grow until the resident size is kStateCeilingFraction. Buffers and pinned pages are
// transient, so they leave it at least kMinHeadroomFraction. From kPauseFraction, that headroom is
// withheld until they are freed.
constexpr double kStateCeilingFraction = 0.92;
constexpr double kMinHeadroomFraction = 0.05;
constexpr double kPauseFraction = 0.93;
// Leaders stop this far below the ceiling, so that only a lagging follower reaches it.
constexpr double kWriteMarginFraction = 0.01;
// A smaller budget would make writes time out instead of failing.
constexpr double kMinWriteFraction = 0.005;

// The leaders on other nodes learn of a full node this many updates later, and go on writing to it.
constexpr double kReactionUpdateCount = 3;

// The fraction of its maximum to which the state must shrink before it may grow again.
constexpr double kResumeStateFraction = 0.95;

// The maximum is measured again if the resident size with a state of that size has been below this
// fraction of the limit for so many updates (10 s).
constexpr double kOutdatedMaxStateFraction = 0.835;
constexpr uint32_t kOutdatedMaxStateUpdateCount = 80;

}  // namespace

void MemoryAccount::Update(uint64_t resident_bytes, uint64_t state_bytes, bool is_loading) {
  if (limit_bytes_ == 0) return;
  const double fraction = static_cast<double>(resident_bytes) / limit_bytes_;
  const double lasting_fraction =
      static_cast<double>(resident_bytes - std::min(resident_bytes, transient_bytes_)) /
      limit_bytes_;
  if (lasting_fraction < kResumeFraction || IsMaxStateOutdated(lasting_fraction, state_bytes)) {
    max_state_bytes_.reset();
  } else if (!is_loading &&
             lasting_fraction >= (max_state_bytes_ ? next_fraction_ : kSoftLimitFraction)) {
    max_state_bytes_ = std::min(state_bytes, max_state_bytes_.value_or(UINT64_MAX));
    next_fraction_ = std::max(lasting_fraction + kGrowthFraction, kHardLimitFraction);
  }
  is_state_full_ = max_state_bytes_ &&
                   state_bytes >= *max_state_bytes_ * (is_state_full_ ? kResumeStateFraction : 1) +
                                      exempt_bytes_;
  const double growth = fraction - previous_fraction_.value_or(fraction);
  const bool is_growing_too_fast =
      !is_loading && growth >= kGrowthFraction && fraction + kReactionUpdateCount * growth >= 1;
  previous_fraction_ = is_loading ? std::nullopt : std::optional(fraction);

  // Negative while renames use their reserve.
  const double free_bytes = max_state_bytes_
                                ? static_cast<double>(*max_state_bytes_) - state_bytes
                                : (kSoftLimitFraction - lasting_fraction) * limit_bytes_;
  const double reserve_bytes =
      fraction < kHardLimitFraction ? kRenameReserveFraction * limit_bytes_ : 0;
  budget_.rename_bytes =
      static_cast<uint64_t>(std::max(free_bytes + exempt_bytes_ + reserve_bytes, 0.0));
  free_bytes_ = static_cast<int64_t>(free_bytes);
  budget_.eventual_growth_bytes =
      is_state_full_ ? 0 : static_cast<uint64_t>(std::max(free_bytes + exempt_bytes_, 0.0));
  budget_.growth_bytes = is_growing_too_fast ? 0 : budget_.eventual_growth_bytes;
  UpdateStateHeadroom(fraction, state_bytes, is_loading);
  ReserveReplayMemory(state_bytes);
}

// Buffers may have taken the resident size to the soft limit, and have been freed since.
bool MemoryAccount::IsMaxStateOutdated(double lasting_fraction, uint64_t state_bytes) {
  const bool has_unused_memory =
      max_state_bytes_ &&
      lasting_fraction +
              static_cast<double>(std::max(*max_state_bytes_, state_bytes) - state_bytes) /
                  limit_bytes_ <
          kOutdatedMaxStateFraction;
  unused_memory_update_count_ = has_unused_memory ? unused_memory_update_count_ + 1 : 0;
  return unused_memory_update_count_ >= kOutdatedMaxStateUpdateCount;
}

// The pages that a removal leaves resident lower the ceiling, but a restarted process lacks them.
void MemoryAccount::ReserveReplayMemory(uint64_t state_bytes) {
  if (replay_excess_bytes_ == 0) {
    replay_ceiling_bytes_ = state_ceiling_bytes_;
    return;
  }
  replay_ceiling_bytes_ = std::max(replay_ceiling_bytes_, state_ceiling_bytes_);
  const double free_bytes = replay_ceiling_bytes_ - state_bytes - replay_excess_bytes_;
  budget_.growth_bytes =
      std::min(budget_.growth_bytes, static_cast<uint64_t>(std::max(free_bytes, 0.0)));
}

void MemoryAccount::UpdateStateHeadroom(double resident_fraction, uint64_t state_bytes,
                                        bool is_loading) {
  double measured_bytes = state_bytes + (kStateCeilingFraction - resident_fraction) * limit_bytes_;
  if (is_loading) {
    measured_bytes =
        std::min(measured_bytes, kStateCeilingFraction * limit_bytes_ - overhead_bytes_);
  }
  const double retained_bytes =
      std::max(state_bytes, max_state_bytes_.value_or(0)) + kMinHeadroomFraction * limit_bytes_;
  const double ceiling_bytes =
      std::max(measured_bytes, std::min(state_ceiling_bytes_, retained_bytes));
  state_ceiling_bytes_ = is_loading ? std::max(state_ceiling_bytes_, ceiling_bytes) : ceiling_bytes;
  state_headroom_bytes_ = static_cast<int64_t>(ceiling_bytes - state_bytes);
  const double write_bytes = state_headroom_bytes_ - kWriteMarginFraction * limit_bytes_;
  budget_.write_bytes =
      write_bytes < kMinWriteFraction * limit_bytes_ ? 0 : static_cast<uint64_t>(write_bytes);
  if (budget_.write_bytes == 0) budget_.Deduct(UINT64_MAX);

  // A state that has shrunk grows back into memory that is still resident.
  const uint64_t reusable_bytes = std::max(state_bytes, max_state_bytes_.value_or(0)) - state_bytes;
  const double unused_bytes = (kPauseFraction - resident_fraction) * limit_bytes_ + reusable_bytes;
  state_headroom_bytes_ = std::min(state_headroom_bytes_, static_cast<int64_t>(unused_bytes));
  budget_.write_bytes =
      std::min(budget_.write_bytes,
               static_cast<uint64_t>(std::max(unused_bytes, kMinWriteFraction * limit_bytes_)));
}

}  // namespace ridgeway
