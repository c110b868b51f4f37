#include "mount/fuse/watchdog.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/descriptor.h"

namespace ridgeway::mount {
namespace {

constexpr int kDeviceMinorBits = 20;

// The descriptor stays with this connection, even if a later one gets its number.
Descriptor OpenAbortFile(const std::string& mount_point) {
  struct statx attributes {};
  // Without AT_STATX_DONT_SYNC, the call would wait for this thread.
  if (statx(AT_FDCWD, mount_point.c_str(), AT_STATX_DONT_SYNC, 0, &attributes) != 0) return {};
  const std::string name = fmt::format(
      "{}/abort", attributes.stx_dev_major << kDeviceMinorBits | attributes.stx_dev_minor);
  Descriptor file(open(("/sys/fs/fuse/connections/" + name).c_str(), O_WRONLY | O_CLOEXEC));
  if (file.IsOpen()) return file;
  const Descriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return {};
  const Descriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  return Descriptor(openat(root.get(), name.c_str(), O_WRONLY | O_CLOEXEC));
}

// It makes only the calls that are safe in the child of a process with threads.
[[noreturn]] void WatchParent(pid_t parent, int abort_file) {
  dup2(abort_file, 0);
  closefrom(1);
  std::ignore = chdir("/");
  setsid();  // A signal to the parent's process group, or to all of its name, must spare it.
  prctl(PR_SET_NAME, "mount-watchdog");
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  // The signal comes when the parent's thread ends, and so may precede a change of getppid.
  while (getppid() == parent && sigwaitinfo(&signals, nullptr) != SIGUSR1) {
  }
  _exit(write(0, "1", 1) == 1 ? 0 : 1);
}

}  // namespace

Watchdog::Watchdog(const std::string& mount_point) {
  const Descriptor abort_file = OpenAbortFile(mount_point);
  if (!abort_file.IsOpen()) return;
  const pid_t parent = getpid();
  child_ = fork();
  if (child_ == 0) WatchParent(parent, abort_file.get());
}

Watchdog::~Watchdog() {
  if (child_ < 0) return;
  kill(child_, SIGKILL);
  RetryOnInterrupt([&] { return waitpid(child_, nullptr, 0); });
}

}  // namespace ridgeway::mount
