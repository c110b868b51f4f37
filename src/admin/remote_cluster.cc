#include "admin/remote_cluster.h"

#include "admin/environment.h"
#include "admin/output.h"
#include "base/errors.h"
#include "client/control.h"

namespace ridgeway {

Result<std::unique_ptr<RemoteCluster>> RemoteCluster::Open(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  return std::unique_ptr<RemoteCluster>(new RemoteCluster(std::move(context), std::move(config)));
}

// A client that has one seed and sends only control requests never contacts another node.
Result<AsyncClient*> RemoteCluster::GetClient(const std::string& address) {
  std::unique_ptr<AsyncClient>& client = clients_[address];
  if (client == nullptr) {
    ClientConfig config = config_;
    if (!address.empty()) config.seeds = {address};
    RIDGEWAY_ASSIGN_OR_RETURN(opened, AsyncClient::Open(*context_, config));
    client = std::move(opened);
  }
  return client.get();
}

std::vector<Result<pb::ControlReply>> RemoteCluster::SendCalls(
    const std::vector<recovery::ControlCall>& calls, Duration timeout) {
  std::vector<Result<pb::ControlReply>> results(calls.size(), pb::ControlReply());
  size_t pending_count = 0;
  for (size_t index = 0; index < calls.size(); ++index) {
    const Result<AsyncClient*> client = GetClient(calls[index].address);
    if (!client.ok()) {
      results[index] = client.status();
      continue;
    }
    ++pending_count;
    SendControlRequest(**client, calls[index].request, timeout,
                       [&, index](Result<pb::ControlReply> result) {
                         results[index] = std::move(result);
                         if (--pending_count == 0) context_->Stop();
                       });
  }
  if (pending_count > 0) context_->Run();
  return results;
}

void RemoteCluster::Sleep(Duration duration) { GetEnvironment().Sleep(duration); }

void RemoteCluster::ReportProgress(std::string_view message) { PrintMessage(message); }

}  // namespace ridgeway
