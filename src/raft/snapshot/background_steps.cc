#include "raft/snapshot/background_steps.h"

namespace ridgeway::raft {

struct BackgroundSteps::Job {
  Step step;
  Callback done;
  Result<bool> has_more = true;
};

void BackgroundSteps::Run(Step step, Callback done) {
  QueueStep(std::make_shared<Job>(Job{std::move(step), std::move(done)}));
}

void BackgroundSteps::QueueStep(const std::shared_ptr<Job>& job) {
  loop_.RunInBackground(
      lane_, [job] { job->has_more = job->step(); }, guard_.Wrap([this, job] {
        if (job->has_more.ok() && *job->has_more) return QueueStep(job);
        job->done(job->has_more.status());
      }));
}

}  // namespace ridgeway::raft
