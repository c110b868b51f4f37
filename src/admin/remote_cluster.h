#pragma once

#include <map>
#include <memory>

#include "admin/environment.h"
#include "admin/session.h"
#include "recovery/cluster_access.h"
#include "ridgeway/async_client.h"

namespace ridgeway {

// Reaches the nodes of a real cluster. For one thread.
class RemoteCluster final : public recovery::ClusterAccess {
 public:
  static Result<std::unique_ptr<RemoteCluster>> Open(Session& session);

  std::vector<Result<pb::ControlReply>> SendCalls(const std::vector<recovery::ControlCall>& calls,
                                                  Duration timeout) override;
  std::vector<std::string> GetSeeds() const override { return config_.seeds; }
  TimePoint Now() const override { return GetEnvironment().Now(); }
  void Sleep(Duration duration) override;
  void ReportProgress(std::string_view message) override;

 private:
  RemoteCluster(std::unique_ptr<ClientContext> context, ClientConfig config)
      : context_(std::move(context)), config_(std::move(config)) {}

  Result<AsyncClient*> GetClient(const std::string& address);

  const std::unique_ptr<ClientContext> context_;
  const ClientConfig config_;
  std::map<std::string, std::unique_ptr<AsyncClient>> clients_;  // By ControlCall::address.
};

}  // namespace ridgeway
