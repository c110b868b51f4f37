#include "shard/cut/scan_queue.h"

#include <algorithm>

#include "shard/cut/scan_cuts.h"

namespace ridgeway {
namespace {

constexpr size_t kMaxJobCount = 2 * kMaxScanCutCount;  // A scan asks a follower for two pages.
// A page that has waited for an audit on its thread must not cause a long pause.
constexpr Duration kMaxPause = 500ms;

}  // namespace

void ScanQueue::Submit(PageScanner scan_page, std::shared_ptr<const TreeImage> image,
                       CutCallback respond) {
  if (jobs_.size() == kMaxJobCount) {
    return respond(Status(ErrorCode::kUnavailable, "this replica has too many pages to scan"));
  }
  jobs_.push_back(
      std::make_shared<Job>(Job{std::move(scan_page), std::move(image), std::move(respond)}));
  if (jobs_.size() == 1 && !pause_timer_.IsRunning()) StartNextJob();
}

void ScanQueue::CancelJobs(const TreeImage& image, const Status& error) {
  if (jobs_.empty()) return;
  const auto canceled =
      std::stable_partition(jobs_.begin() + (pause_timer_.IsRunning() ? 0 : 1), jobs_.end(),
                            [&](const auto& job) { return job->image.get() != &image; });
  const std::vector<std::shared_ptr<Job>> canceled_jobs(canceled, jobs_.end());
  jobs_.erase(canceled, jobs_.end());
  for (const std::shared_ptr<Job>& job : canceled_jobs) job->respond(error);
}

void ScanQueue::StartNextJob() {
  if (jobs_.empty()) return;
  loop_.RunInBackground(
      BackgroundExecutor::kScan,
      [job = jobs_.front()] { job->reply = job->scan_page(*job->image); },
      guard_.Wrap([this, start_time = loop_.Now()] { FinishJob(start_time); }));
}

void ScanQueue::FinishJob(TimePoint start_time) {
  const Duration pause = pacer_.ComputePause(loop_.Now() - start_time, kMaxPause);
  const std::shared_ptr<Job> job = std::move(jobs_.front());
  jobs_.pop_front();
  if (pause > 0ns) {
    pause_timer_.Start(pause, [this] { StartNextJob(); });
  } else {
    StartNextJob();
  }
  job->respond(std::move(job->reply));
}

}  // namespace ridgeway
