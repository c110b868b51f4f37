#include "client/control.h"

#include "client/blocking_driver.h"
#include "client/client_core.h"

namespace ridgeway {

void SendControlRequest(AsyncClient& client, const pb::ControlRequest& request, Duration timeout,
                        ResultCallback<pb::ControlReply> done) {
  client.core().dispatcher().control().SendRequest(request, timeout, std::move(done),
                                                   OperationScope::GetFlag());
}

Result<pb::ControlReply> SendControlRequest(Client& client, const pb::ControlRequest& request,
                                            Duration timeout) {
  return client.driver().Await<Result<pb::ControlReply>>(
      [&](AsyncClient& async_client, const auto& done) {
        SendControlRequest(async_client, request, timeout, done);
      });
}

}  // namespace ridgeway
