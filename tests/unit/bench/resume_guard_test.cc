#include "bench/workloads/resume_guard.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

namespace ridgeway::bench {
namespace {

TEST(ResumeGuardTest, ResumesAStoppedProcessAfterItsOwnerIsKilled) {
  const pid_t stopped_pid = fork();
  if (stopped_pid == 0) _exit(raise(SIGSTOP));
  int wait_status = 0;
  ASSERT_EQ(waitpid(stopped_pid, &wait_status, WUNTRACED), stopped_pid);
  const pid_t owner_pid = fork();
  if (owner_pid == 0) {
    ResumeGuard guard;
    _exit(guard.Start({stopped_pid}).ok() ? raise(SIGKILL) : kill(stopped_pid, SIGKILL));
  }
  ASSERT_EQ(waitpid(owner_pid, nullptr, 0), owner_pid);
  ASSERT_EQ(waitpid(stopped_pid, &wait_status, 0), stopped_pid);
  EXPECT_TRUE(WIFEXITED(wait_status));
}

}  // namespace
}  // namespace ridgeway::bench
