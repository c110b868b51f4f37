#include "admin/session.h"

#include "admin/environment.h"
#include "admin/output.h"
#include "base/errors.h"
#include "client/control.h"

namespace ridgeway {

Result<ClientConfig> Session::LoadConfig() {
  if (options_.config_path.empty()) {
    return ReportUsageError("no client configuration: pass --config FILE or set RIDGEWAY_CONFIG");
  }
  RIDGEWAY_ASSIGN_OR_RETURN(config, GetEnvironment().LoadConfig(options_.config_path));
  config.timeout = GetTimeout(config.timeout);
  return config;
}

Result<Client*> Session::GetClient() {
  if (!client_) {
    RIDGEWAY_ASSIGN_OR_RETURN(config, LoadConfig());
    RIDGEWAY_ASSIGN_OR_RETURN(client, Client::Open(config));
    client_ = std::move(client);
    configured_timeout_ = config.timeout;
  }
  return client_.get();
}

Result<std::unique_ptr<Client>> Session::OpenLongPathClient() {
  RIDGEWAY_ASSIGN_OR_RETURN(config, LoadConfig());
  config.allow_long_paths = true;
  return Client::Open(config);
}

Result<pb::ControlReply> Session::SendRequest(const pb::ControlRequest& request,
                                              std::optional<Duration> default_timeout) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, GetClient());
  return SendControlRequest(*client, request,
                            GetTimeout(default_timeout.value_or(configured_timeout_)));
}

Status Session::RunRequest(const pb::ControlRequest& request) {
  const Result<pb::ControlReply> reply = SendRequest(request);
  return reply.ok() ? PrintResult() : reply.status();
}

Result<pb::StatusReply> Session::GetClusterStatus() {
  pb::ControlRequest request;
  request.mutable_status();
  RIDGEWAY_ASSIGN_OR_RETURN(reply, SendRequest(request));
  return reply.status();
}

Status Session::PrintResult(std::string_view json_text, std::string_view text) const {
  return options_.json ? WriteOutput(fmt::format("{}\n", json_text)) : WriteOutput(text);
}

Status Session::ReportUsageError(std::string message) {
  has_usage_error_ = true;
  return Status(ErrorCode::kInvalidArgument, std::move(message));
}

}  // namespace ridgeway
