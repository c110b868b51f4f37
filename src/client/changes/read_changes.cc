#include <algorithm>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "client/changes/change_reader.h"
#include "client/control.h"
#include "protocol/change_cursor.h"

namespace ridgeway {
namespace {

// Each holds up to one reply of every shard.
constexpr size_t kMaxIdleReaderCount = 8;
constexpr Duration kMaxTimeout = 24h * 365;

Status NormalizeOptions(ReadChangesOptions& options) {
  if (options.limit == 0) return MakeArgumentError("limit is 0; the minimum is 1");
  if (options.timeout < 0ns) return MakeArgumentError("timeout is negative");
  options.timeout = std::min(options.timeout, kMaxTimeout);
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(options.path));
  if (IsTrashPath(path)) return MakeArgumentError("path must not be in the trash");
  options.path = std::move(path);
  return {};
}

// Keeps the readers in the order of their last use.
Result<ChangeReader*> FindOrCreateReader(ClientCore& core, std::string_view cursor) {
  std::vector<std::shared_ptr<ChangeReader>>& readers = core.change_readers();
  std::erase_if(readers,
                [](const auto& reader) { return !reader->is_busy() && reader->cursor().empty(); });
  const auto found = std::ranges::find_if(readers, [&](const auto& reader) {
    return !reader->is_busy() && reader->cursor() == cursor;
  });
  if (found != readers.end()) {
    std::rotate(found, found + 1, readers.end());
    return readers.back().get();
  }
  RIDGEWAY_ASSIGN_OR_RETURN(position, ParseChangeCursor(cursor));
  const auto is_idle = [](const auto& reader) { return !reader->is_busy(); };
  if (static_cast<size_t>(std::ranges::count_if(readers, is_idle)) >= kMaxIdleReaderCount)
    readers.erase(std::ranges::find_if(readers, is_idle));
  return readers.emplace_back(std::make_shared<ChangeReader>(core, position)).get();
}

}  // namespace

void AsyncClient::GetChangeCursor(ResultCallback<std::string> done) {
  auto on_reply = [done = std::move(done)](const Result<pb::ControlReply>& reply) {
    if (!reply.ok()) return done(AddContext("get_change_cursor", reply.status()));
    done(FormatChangeCursor(reply->change_cursor()));
  };
  core_->cluster_properties().RequireFeatureVersion(
      kChangeFeedFeatureVersion, "the change feed",
      [this, on_reply = std::move(on_reply)](const Status& status) {
        if (!status.ok()) return on_reply(status);
        pb::ControlRequest request;
        request.set_get_change_cursor(true);
        SendControlRequest(*this, request, core_->dispatcher().timeout(), on_reply);
      });
}

void AsyncClient::ReadChanges(std::string_view cursor, const ReadChangesOptions& options,
                              ResultCallback<ChangeBatch> done) {
  ReadChangesOptions normalized = options;
  const Status status = NormalizeOptions(normalized);
  const Result<ChangeReader*> reader = status.ok() ? FindOrCreateReader(*core_, cursor) : status;
  if (!reader.ok())
    return core_->DeliverLater(std::move(done), AddContext("read_changes", reader.status()));
  (*reader)->ReadChanges(std::move(normalized), std::move(done));
}

}  // namespace ridgeway
