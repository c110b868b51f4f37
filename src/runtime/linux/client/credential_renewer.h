#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/linux/client/credential_check.h"
#include "runtime/linux/loop/linux_event_loop.h"
#include "runtime/security/tls_context.h"

namespace ridgeway {

// Replaces the credentials of a client's TlsContext when their file has new ones. It checks the
// file periodically while the client sends frames, and whenever a node rejects the credentials.
// Each check runs on a detached thread, for which not even the destructor waits. Used on the loop.
class CredentialRenewer {
 public:
  using Callback = absl::AnyInvocable<void(const CredentialCheckResult& result)>;

  // `context` has `credentials`, which are from `file`.
  CredentialRenewer(LinuxEventLoop& loop, TlsContext& context, Credentials credentials,
                    std::shared_ptr<CredentialFile> file, HostCacheFactory open_host_cache);
  ~CredentialRenewer();

  // For each frame to `node`. May replace the credentials, but runs no callback.
  void OnSend(const Address& node, TimePoint now) {
    if (now >= next_check_time_) AdvancePeriodicCheck(node);
  }

  // `node` has rejected the credentials. Runs `callback` after a replacement, or else after a check
  // that started later than this call.
  void OnRejection(const Address& node, Callback callback);

  const Credentials& credentials() const { return credentials_; }
  const std::string& GetFilePath() const { return file_->path(); }
  std::shared_ptr<HostCache> OpenHostCache() const { return open_host_cache_(credentials_); }

 private:
  struct RunningCheck;

  void AdvancePeriodicCheck(const Address& node);
  void SchedulePeriodicCheck();
  void StartCheck(const Address& node);
  void ApplyResult();
  void FinishCheck();

  TimePoint next_check_time_;
  LinuxEventLoop& loop_;
  TlsContext& context_;
  Credentials credentials_;
  const std::shared_ptr<CredentialFile> file_;
  const HostCacheFactory open_host_cache_;
  std::shared_ptr<RunningCheck> running_check_;
  std::optional<CredentialCheckResult> applied_result_;  // Of `running_check_`.
  std::vector<Callback> running_callbacks_;
  std::vector<Callback> queued_callbacks_;  // For the next check.
  Address rejecting_node_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
