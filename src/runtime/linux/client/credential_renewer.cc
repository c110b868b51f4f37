#include "runtime/linux/client/credential_renewer.h"

#include <algorithm>
#include <mutex>
#include <system_error>

#include "base/check.h"
#include "runtime/linux/loop/background_thread.h"

namespace ridgeway {
namespace {

// Each worker process of each host reads the file, which may be on a shared file system.
constexpr Duration kMinCheckInterval = 5s;
constexpr Duration kMaxCheckInterval = 10s;

}  // namespace

// What the renewer shares with the thread of a check.
struct CredentialRenewer::RunningCheck {
  void RunLocked(absl::FunctionRef<void()> task) {
    const ForkGuard fork_guard;
    const std::lock_guard lock(mutex);
    task();
  }

  void PublishResult(CredentialCheckResult check_result) {
    RunLocked([&] {
      result = std::move(check_result);
      if (loop != nullptr) loop->Post(std::move(on_finished));
    });
  }

  std::mutex mutex;
  LinuxEventLoop* loop = nullptr;  // Null once the renewer is destroyed.
  Task on_finished;
  std::optional<CredentialCheckResult> result;
};

CredentialRenewer::CredentialRenewer(LinuxEventLoop& loop, TlsContext& context,
                                     Credentials credentials, std::shared_ptr<CredentialFile> file,
                                     HostCacheFactory open_host_cache)
    : loop_(loop),
      context_(context),
      credentials_(std::move(credentials)),
      file_(std::move(file)),
      open_host_cache_(std::move(open_host_cache)) {
  SchedulePeriodicCheck();
}

CredentialRenewer::~CredentialRenewer() {
  if (running_check_) running_check_->RunLocked([this] { running_check_->loop = nullptr; });
}

void CredentialRenewer::OnRejection(const Address& node, Callback callback) {
  rejecting_node_ = node;
  queued_callbacks_.push_back(std::move(callback));
  if (!running_check_) StartCheck(node);
}

// The loop of a blocking client runs only during a call, after the call has sent its frame. So that
// frame would not get a result that has arrived since the previous call, unless it polled.
void CredentialRenewer::AdvancePeriodicCheck(const Address& node) {
  if (running_check_) return ApplyResult();
  StartCheck(node);
}

void CredentialRenewer::SchedulePeriodicCheck() {
  next_check_time_ = loop_.Now() + kMinCheckInterval +
                     loop_.GenerateDuration(kMaxCheckInterval - kMinCheckInterval);
}

void CredentialRenewer::StartCheck(const Address& node) {
  running_callbacks_ = std::exchange(queued_callbacks_, {});
  running_check_ = std::make_shared<RunningCheck>();
  running_check_->loop = &loop_;
  running_check_->on_finished = guard_.Wrap([this] { FinishCheck(); });
  CredentialCheck check{.file = file_,
                        .open_host_cache = open_host_cache_,
                        .current_key = GetCredentialsKey(credentials_),
                        .revoked_serials = context_.verifier().GetRevokedSerials(),
                        .node = node,
                        .is_rejected = !running_callbacks_.empty()};
  try {
    StartThread("ridgeway-renew", [running_check = running_check_, check = std::move(check)] {
      running_check->PublishResult(RunCredentialCheck(check));
    }).detach();
  } catch (const std::system_error& error) {
    running_check_->PublishResult({.file_error = error.what()});
  }
}

// Does nothing before the result has arrived, or a second time.
void CredentialRenewer::ApplyResult() {
  if (applied_result_) return;
  running_check_->RunLocked([this] { applied_result_ = std::move(running_check_->result); });
  if (!applied_result_) return;
  SchedulePeriodicCheck();
  if (!applied_result_->replacement) return;
  credentials_ = *applied_result_->replacement;
  context_.ReplaceCredentials(credentials_);
  file_->SetFallback(credentials_);
  std::ranges::move(std::exchange(queued_callbacks_, {}), std::back_inserter(running_callbacks_));
}

void CredentialRenewer::FinishCheck() {
  ApplyResult();
  const std::optional<CredentialCheckResult> result = std::exchange(applied_result_, std::nullopt);
  RIDGEWAY_CHECK(result.has_value());
  std::vector<Callback> callbacks = std::exchange(running_callbacks_, {});
  running_check_.reset();
  if (!queued_callbacks_.empty()) StartCheck(rejecting_node_);
  for (Callback& callback : callbacks) callback(*result);
}

}  // namespace ridgeway
