#include "shard/garbage/verification_job.h"

#include "base/check.h"
#include "base/injected_bug.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

// Of an entry in one pass, on the event loops of both shards and in the step.
constexpr Duration kEntryTime = 40ns;

}  // namespace

void VerificationJob::Configure(uint64_t first_holder_sequence, size_t page_count,
                                uint64_t location_count, uint64_t max_bytes) {
  holders_->SkipQueueEntries(first_holder_sequence);
  page_count_ = page_count;
  location_count_ = location_count;
  max_bytes_ = max_bytes;
}

void VerificationJob::RunStep(bool ends_pass) {
  if (!matcher_) matcher_.emplace(page_count_, location_count_, max_bytes_);
  step_cost_ = {};
  if (phase_ == Phase::kScan) return ScanHolders();
  for (const Chunk& chunk : std::exchange(chunks_, {})) ConsumeChunk(chunk);
  if (!ends_pass) return;
  if (phase_ == Phase::kCompare) matcher_->FinishComparison();
  phase_ = holders_ ? Phase::kScan : Phase::kFinished;
}

void VerificationJob::ConsumeChunk(const Chunk& chunk) {
  const std::vector<Location> locations = ToLocations(chunk.locations);
  step_cost_ += std::ssize(locations) * kEntryTime;
  if (phase_ == Phase::kFilter) matcher_->AddEntries(locations);
  std::span remaining(locations);
  for (const pb::SequenceRange& range : chunk.ranges) {
    const uint64_t count = range.end() - range.first();
    // An entry that the matcher lacked would be verified without a search.
    RIDGEWAY_CHECK(count <= remaining.size());
    if (phase_ == Phase::kCompare) {
      matcher_->CompareEntries(chunk.page_index, range.first() - chunk.page_first,
                               remaining.first(count));
    }
    remaining = remaining.subspan(count);
  }
  RIDGEWAY_CHECK(remaining.empty());
}

void VerificationJob::ScanHolders() {
  // A verification would hide the second bug from every collector.
  const bool ignores_holders = IsBugInjected("verification_finds_no_holder") ||
                               IsBugInjected("sweep_ignores_unmarked_files");
  bool has_space = true;
  const bool has_more_holders =
      holders_->ScanPage([&](std::span<const Location> locations, std::optional<uint64_t> first) {
        return has_space = ignores_holders || matcher_->AddHolders(locations, first);
      });
  step_cost_ = holders_->GetCost() - std::exchange(scan_cost_, holders_->GetCost());
  if (has_more_holders && has_space) return;
  if (!has_more_holders) holders_.reset();
  if (matcher_->BeginComparison(/*is_last=*/!has_more_holders)) {
    phase_ = Phase::kCompare;
  } else if (!has_more_holders) {
    phase_ = Phase::kFinished;
  }
}

void VerificationJob::ReleaseMemory() {
  holders_.reset();
  matcher_.reset();
}

}  // namespace ridgeway
