#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>

#include "runtime/event_loop.h"
#include "shard/cut/scan_pacer.h"
#include "shard/replica.h"
#include "shard/state/tree_image.h"

namespace ridgeway {

// Runs one replica's pages of scans in order, off the event loop, with a pause after each.
class ScanQueue {
 public:
  // Reads one page of the image's tree, in a few milliseconds, on another thread.
  using PageScanner = absl::AnyInvocable<Result<pb::CutReply>(const TreeImage&)>;

  explicit ScanQueue(EventLoop& loop) : loop_(loop), pacer_(loop), pause_timer_(loop) {}

  // Fails with unavailable if the queue is full.
  void Submit(PageScanner scan_page, std::shared_ptr<const TreeImage> image, CutCallback respond);

  // Answers the waiting jobs of `image` with `error`, so that they do not keep its pages.
  void CancelJobs(const TreeImage& image, const Status& error);

 private:
  struct Job {
    PageScanner scan_page;
    std::shared_ptr<const TreeImage> image;
    CutCallback respond;
    Result<pb::CutReply> reply = pb::CutReply();
  };

  void StartNextJob();
  void FinishJob(TimePoint start_time);

  EventLoop& loop_;
  std::deque<std::shared_ptr<Job>> jobs_;  // The first one runs, unless the timer does.
  ScanPacer pacer_;
  Timer pause_timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
