#include <fmt/format.h>

#include "base/errors.h"
#include "base/path.h"
#include "client/client_core.h"
#include "client/control.h"
#include "protocol/quota_messages.h"

namespace ridgeway {
namespace {

void SendQuotaRequest(AsyncClient& client, std::string_view operation_name, std::string_view path,
                      pb::QuotaRequest quota, ResultCallback<Quota> done) {
  Result<std::string> canonical_path =
      path.size() <= client.core().max_path_bytes() && IsCanonicalPath(path) ? std::string(path)
                                                                             : NormalizePath(path);
  if (!canonical_path.ok()) {
    return client.core().DeliverLater(std::move(done),
                                      AddContext(operation_name, canonical_path.status()));
  }
  const bool is_change = quota.kind_case() != pb::QuotaRequest::KIND_NOT_SET;
  quota.set_path(*std::move(canonical_path));
  pb::ControlRequest request;
  *request.mutable_quota() = std::move(quota);
  SendControlRequest(client, request, client.core().dispatcher().timeout(),
                     [context = fmt::format("{} {}", operation_name, QuoteText(path)), is_change,
                      done = std::move(done)](const Result<pb::ControlReply>& reply) {
                       if (reply.ok()) return done(ToQuota(reply->quota()));
                       const Status error = AddContext(context, reply.status());
                       done(is_change && error.code() == ErrorCode::kUnavailable
                                ? Status(ErrorCode::kOutcomeUnknown, error.message())
                                : error);
                     });
}

}  // namespace

void AsyncClient::SetQuota(std::string_view path, const QuotaLimits& limits,
                           ResultCallback<Quota> done) {
  pb::QuotaRequest request;
  pb::QuotaLimits& message = *request.mutable_set();
  if (limits.entry_count) message.set_entry_count(*limits.entry_count);
  if (limits.size_bytes) message.set_size_bytes(*limits.size_bytes);
  SendQuotaRequest(*this, "set_quota", path, std::move(request), std::move(done));
}

void AsyncClient::GetQuota(std::string_view path, ResultCallback<std::optional<Quota>> done) {
  SendQuotaRequest(*this, "get_quota", path, {},
                   [done = std::move(done)](const Result<Quota>& quota) {
                     if (!quota.ok()) return done(quota.status());
                     const bool exists = quota->limits.entry_count || quota->limits.size_bytes;
                     done(exists ? std::optional(*quota) : std::nullopt);
                   });
}

void AsyncClient::ClearQuota(std::string_view path, StatusCallback done) {
  pb::QuotaRequest request;
  request.set_clears(true);
  SendQuotaRequest(*this, "clear_quota", path, std::move(request),
                   [done = std::move(done)](const Result<Quota>& quota) { done(quota.status()); });
}

}  // namespace ridgeway
