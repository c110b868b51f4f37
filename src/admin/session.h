#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "protocol/control.pb.h"
#include "ridgeway/client.h"

namespace ridgeway {

// The options that every command accepts.
struct GlobalOptions {
  std::string config_path;
  bool json = false;
  std::optional<Duration> timeout;
};

// What one run of a command needs from its environment.
class Session {
 public:
  explicit Session(GlobalOptions options) : options_(std::move(options)) {}

  bool json() const { return options_.json; }

  // Returns --timeout, or `default_timeout` without it.
  Duration GetTimeout(Duration default_timeout) const {
    return options_.timeout.value_or(default_timeout);
  }

  Result<ClientConfig> LoadConfig();

  // Opens the client on the first call. The session owns it.
  Result<Client*> GetClient();

  // Returns a new client for the paths that a scan or a backup has, which renames can make long.
  Result<std::unique_ptr<Client>> OpenLongPathClient();

  // Without --timeout, waits for `default_timeout`, or for the timeout of the configuration.
  Result<pb::ControlReply> SendRequest(const pb::ControlRequest& request,
                                       std::optional<Duration> default_timeout = std::nullopt);

  // Sends a request that has no result, and prints the empty result.
  Status RunRequest(const pb::ControlRequest& request);

  Result<pb::StatusReply> GetClusterStatus();

  // Prints `json_text` as a line with --json, and otherwise `text`.
  Status PrintResult(std::string_view json_text = "{}", std::string_view text = {}) const;

  // Makes the process exit with the status of a usage error.
  Status ReportUsageError(std::string message);
  bool has_usage_error() const { return has_usage_error_; }

 private:
  GlobalOptions options_;
  std::unique_ptr<Client> client_;
  Duration configured_timeout_{};
  bool has_usage_error_ = false;
};

}  // namespace ridgeway
