#pragma once

#include <map>
#include <string>
#include <vector>

#include "ridgeway/async_client.h"
#include "runtime/event_loop.h"
#include "simulation/environment/random.h"

namespace ridgeway::simulation {

// Gives each of its objects to several unmarked files, which it renames and deletes one at a time.
// It adds a file only while another one has the object, so the queue's guarantee covers them all.
class DuplicateWriter {
 public:
  static constexpr uint32_t kServer = 0xd0d0;

  DuplicateWriter(EventLoop& loop, AsyncClient& client, Random& random);

  // It then deletes the files of its present object, and starts no other.
  void Stop() { is_stopping_ = true; }
  bool is_stopped() const { return is_stopped_; }

  void RecordDelivery(uint64_t object);

  // Requires an empty queue. Returns an empty string if no object was delivered while a file had
  // it, and none has leaked.
  std::string FindViolation() const;

  // The bounds of the number of queue entries that its deletes have made.
  uint64_t min_queued_count() const { return min_queued_count_; }
  uint64_t max_queued_count() const { return max_queued_count_; }

 private:
  enum class ObjectState : uint8_t {
    kHeld,       // A file has it.
    kReleasing,  // The last file may be gone.
    kReleased,
    kDelivered,
  };

  void CreateDirectory(int index);
  void ScheduleStep();
  void RunStep();
  void CreateFile();
  void RenameFile(size_t index);
  void DeleteFile(size_t index);
  // After a failure the files are unknown, so it leaves them and their object alone.
  void FinishStep(const Status& status);
  std::string GeneratePath();

  EventLoop& loop_;
  AsyncClient& client_;
  Random& random_;
  std::map<uint64_t, ObjectState> objects_;
  uint64_t object_ = 0;
  std::vector<std::string> paths_;  // Of the files with `object_`.
  uint64_t path_count_ = 0;
  uint64_t min_queued_count_ = 0;
  uint64_t max_queued_count_ = 0;
  bool is_stopping_ = false;
  bool is_stopped_ = false;
  std::string violation_;
};

}  // namespace ridgeway::simulation
