#include "node/scrub/scrub_pass.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ridgeway {
namespace {

constexpr Duration kMaxStepInterval = 250ms;
constexpr Duration kRetryDelay = 5s;

struct StepOutcome {
  Result<bool> has_more = false;
  Status directory_status;
};

}  // namespace

ScrubPass::ScrubPass(EventLoop& loop, FileSystem& file_system, const SharedLog& log,
                     std::vector<FileCheck> checks, Duration max_duration, Task done)
    : loop_(loop), file_system_(file_system), log_(log), done_(std::move(done)) {
  int64_t step_count = 1;
  for (FileCheck& check : checks) {
    step_count += static_cast<int64_t>(check.size_bytes / kFileCheckStepBytes) + 1;
    checks_.push_back(std::make_shared<FileCheck>(std::move(check)));
  }
  step_interval_ = std::min(kMaxStepInterval, max_duration / step_count);
  ScheduleStep(0ns);
}

void ScrubPass::ScheduleStep(Duration min_delay) {
  timer_.Start(std::max(min_delay, log_.GetBulkIoDelay()), [this] { RunStep(); });
}

void ScrubPass::RunStep() {
  if (checks_.empty()) return std::exchange(done_, nullptr)();
  auto outcome = std::make_shared<StepOutcome>();
  loop_.RunInBackground(
      BackgroundExecutor::kBulk,
      [outcome, check = checks_.back(), &file_system = file_system_] {
        outcome->has_more = check->run_step();
        if (outcome->has_more.code() != ErrorCode::kIoError) return;
        // A process without a free descriptor has learned nothing about the file.
        outcome->directory_status = file_system.ListFiles().status();
        if (outcome->directory_status.ok()) outcome->has_more = check->run_step();
      },
      guard_.Wrap([this, outcome] {
        if (outcome->directory_status.ok()) return FinishStep(outcome->has_more);
        spdlog::warn("event=scrub_delayed error=[{}]", outcome->directory_status.ToString());
        ScheduleStep(kRetryDelay);
      }));
}

void ScrubPass::FinishStep(const Result<bool>& has_more) {
  if (!has_more.ok()) checks_.back()->report_failure(has_more.status());
  if (!has_more.ok() || !*has_more) checks_.pop_back();
  ++finished_step_count_;
  ScheduleStep(step_interval_);
}

}  // namespace ridgeway
