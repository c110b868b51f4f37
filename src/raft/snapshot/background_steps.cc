#include "raft/snapshot/background_steps.h"

namespace ridgeway::raft {

struct BackgroundSteps::Job {
  Step step;
  Callback done;
  absl::AnyInvocable<Duration()> get_delay;
  Result<bool> has_more = true;
};

void BackgroundSteps::Run(Step step, Callback done, absl::AnyInvocable<Duration()> get_delay) {
  QueueStep(std::make_shared<Job>(Job{std::move(step), std::move(done), std::move(get_delay)}));
}

void BackgroundSteps::QueueStep(const std::shared_ptr<Job>& job) {
  loop_.RunInBackground(
      executor_, [job] { job->has_more = job->step(); }, guard_.Wrap([this, job] {
        if (!job->has_more.ok() || !*job->has_more) return job->done(job->has_more.status());
        if (!job->get_delay) return QueueStep(job);
        loop_.StartTimer(job->get_delay(), guard_.Wrap([this, job] { QueueStep(job); }));
      }));
}

}  // namespace ridgeway::raft
