#include "mount/fuse/session.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <csignal>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/context_impl.h"
#include "mount/data/directory_store.h"
#include "mount/fuse/caller_state.h"
#include "mount/fuse/kernel_notifier.h"
#include "mount/fuse/operations.h"
#include "mount/fuse/watchdog.h"
#include "mount/fuse/worker_pool.h"
#include "runtime/linux/loop/linux_event_loop.h"

namespace ridgeway::mount {
namespace {

constexpr size_t kMaxWorkerCount = 64;
constexpr int kMaxRequestsPerPoll = 64;

void LogLibraryMessage(fuse_log_level, const char* format, va_list arguments) {
  std::array<char, 1024> text{};
  vsnprintf(text.data(), text.size(), format, arguments);
  spdlog::warn("{}", std::string(absl::StripAsciiWhitespace(text.data())));
}

std::string FormatMountOptions(const SessionOptions& options) {
  return fmt::format("-odefault_permissions,subtype=ridgeway,fsname={}{}{}{}",
                     absl::StrReplaceAll(options.source_name, {{"\\", "\\\\"}, {",", "\\,"}}),
                     options.is_read_only || !options.store_template ? ",ro" : "",
                     options.allows_other_users ? ",allow_other" : "",
                     options.forbids_execution ? ",noexec" : "");
}

// The loop reads the kernel's requests itself, so a lookup crosses no thread.
class Session final : public Host, private LinuxEventLoop::Watcher {
 public:
  Session(const SessionOptions& options, LinuxEventLoop& loop, AsyncClient& client,
          ObjectStore* store)
      : options_(options),
        loop_(loop),
        file_system_(loop, client, *this, store, options.file_system),
        context_{.file_system = file_system_,
                 .loop = loop,
                 .reply_writer = reply_writer_,
                 .has_store = store != nullptr,
                 .caches_files = options.file_system.file_ttl > 0s} {}

  ~Session() override {
    workers_.reset();
    file_system_.DiscardOpenFiles();
    if (session_ != nullptr) fuse_session_destroy(session_);
    free(buffer_.mem);
  }

  Status Mount();
  Status Serve();
  void Stop() { is_stopping_ = true; }

  void RunOnWorker(Task work, Task done) override {
    workers_->Submit([this, work = std::move(work), done = std::move(done)]() mutable {
      std::exchange(work, nullptr)();
      if (done) loop_.Post(std::move(done));
    });
  }

  void InvalidateName(NodeId parent, std::string name) override {
    if (notifier_) notifier_->InvalidateName(parent, std::move(name));
  }

  void InvalidateAttributes(NodeId id) override {
    // Without a range of pages, it waits for no lock. It fails if the kernel has no such inode.
    if (is_connected_) fuse_lowlevel_notify_inval_inode(session_, id, -1, 0);
  }

  void InvalidatePages(NodeId id, uint64_t offset, Task done) override {
    notifier_ ? notifier_->InvalidatePages(id, offset, std::move(done))
              : loop_.Defer(std::move(done));
  }

  pid_t GetProcessId(ThreadId thread) override { return mount::GetProcessId(thread); }
  pid_t GetParentProcessId(pid_t id) override { return mount::GetParentProcessId(id); }
  bool IsKilled(ThreadId thread) override { return mount::IsKilled(thread); }
  ThreadActivity GetActivity(ThreadId thread) override { return mount::GetActivity(thread); }

  void EvictNode(const Node& node) override {
    if (notifier_) notifier_->EvictNode(node, context_.protocol_minor_version);
  }

 private:
  void OnReady(uint32_t events) override;

  const SessionOptions& options_;
  LinuxEventLoop& loop_;
  FileSystem file_system_;
  std::optional<ReplyWriter> reply_writer_{std::in_place, loop_};
  RequestContext context_;
  fuse_session* session_ = nullptr;
  fuse_buf buffer_{};
  Status status_;
  bool is_connected_ = false;
  bool is_stopping_ = false;
  std::optional<WorkerPool> workers_{std::in_place, kMaxWorkerCount};
  std::optional<KernelNotifier> notifier_;
  std::optional<Watchdog> watchdog_;
};

Status Session::Mount() {
  std::optional<Status> root_status;
  Spawn(file_system_.LoadRoot(), [&](const Status& status) { root_status = status; });
  loop_.RunUntil([&] { return root_status.has_value(); });
  RIDGEWAY_RETURN_IF_ERROR(*root_status);

  fuse_set_log_func(LogLibraryMessage);
  std::string program_name = "ridgeway";
  std::string mount_options = FormatMountOptions(options_);
  std::array<char*, 2> values = {program_name.data(), mount_options.data()};
  fuse_args arguments = FUSE_ARGS_INIT(static_cast<int>(values.size()), values.data());
  const fuse_lowlevel_ops operations = CreateOperations();
  session_ = fuse_session_new(&arguments, &operations, sizeof(operations), &context_);
  fuse_opt_free_args(&arguments);
  if (session_ == nullptr || fuse_session_mount(session_, options_.mount_point.c_str()) != 0) {
    return Status(ErrorCode::kIoError,
                  "cannot mount a FUSE file system at " + QuoteText(options_.mount_point));
  }
  watchdog_.emplace(options_.mount_point);
  const int descriptor = fuse_session_fd(session_);
  RIDGEWAY_CHECK(fcntl(descriptor, F_SETFL, O_NONBLOCK) == 0);
  const fuse_custom_io device_functions = CreateDeviceFunctions();
  RIDGEWAY_CHECK(fuse_session_custom_io(session_, &device_functions, descriptor) == 0);
  Status status = loop_.Watch(descriptor, EPOLLIN, this);
  if (!status.ok()) fuse_session_unmount(session_);
  return status;
}

Status Session::Serve() {
  is_connected_ = true;
  notifier_.emplace(loop_, *session_, [this] { loop_.Post([] {}); });
  loop_.RunUntil([this] { return is_stopping_; });
  notifier_->Stop();
  loop_.RunUntil([this] { return notifier_->IsIdle(); });
  notifier_.reset();
  loop_.Unwatch(fuse_session_fd(session_));
  file_system_.CancelLockWaits();
  loop_.RunUntil([this] { return context_.pending_count == 0; });
  std::optional<Status> publication_status;
  Spawn(file_system_.PublishOpenFiles(),
        [&](const Status& status) { publication_status = status; });
  loop_.RunUntil([&] { return publication_status.has_value(); });
  reply_writer_.reset();
  fuse_session_unmount(session_);
  return status_.ok() ? AddContext("cannot store an open file", *publication_status) : status_;
}

void Session::OnReady(uint32_t) {
  for (int count = 0; count < kMaxRequestsPerPoll; ++count) {
    const int result = fuse_session_receive_buf(session_, &buffer_);
    if (result == -EAGAIN || result == -EINTR) return;
    if (result <= 0) {  // 0 after an unmount, or ECONNABORTED if that overlaps the read.
      errno = -result;
      if (result < 0 && errno != ECONNABORTED) status_ = MakeSystemError("read", "/dev/fuse");
      is_connected_ = false;
      return Stop();
    }
    // Of all requests, only these can come from a thread that is in the middle of a `write`.
    const auto& header = *static_cast<const fuse_in_header*>(buffer_.mem);
    if (header.opcode != FUSE_WRITE && header.opcode != FUSE_READ) {
      file_system_.EndAppendCall(static_cast<ThreadId>(header.pid));
    }
    fuse_session_process_buf(session_, &buffer_);
  }
}

}  // namespace

Status RunSession(const SessionOptions& options, const std::function<void()>& on_mounted) {
  std::unique_ptr<ObjectStore> store;
  if (options.store_template) {
    RIDGEWAY_ASSIGN_OR_RETURN(opened, OpenDirectoryStore(*options.store_template, options.server));
    store = std::move(opened);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  auto& loop = dynamic_cast<LinuxEventLoop&>(context->impl().loop());
  std::optional<Session> session;
  RIDGEWAY_RETURN_IF_ERROR(
      loop.HandleSignals({SIGTERM, SIGINT, SIGHUP}, [&](int) { session->Stop(); }));
  RIDGEWAY_ASSIGN_OR_RETURN(client, AsyncClient::Open(*context, options.client));
  session.emplace(options, loop, *client, store.get());
  RIDGEWAY_RETURN_IF_ERROR(session->Mount());
  on_mounted();
  return session->Serve();
}

}  // namespace ridgeway::mount
