#include <algorithm>

#include "admin/concurrent_calls.h"
#include "admin/interrupt.h"
#include "admin/json_string.h"
#include "admin/output.h"
#include "backup/backup_reader.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/feature_version.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "client/control.h"
#include "protocol/change_record.h"
#include "transfer/entry_json.h"

namespace ridgeway {
namespace {

constexpr int kMaxRoundCount = 10;

struct ChangeArguments {
  std::optional<std::string> backup_path;
  std::string cursor;
  std::string path = "/";
  bool follows = false;
};

// Returns each shard's epoch afterwards.
Result<std::vector<uint64_t>> RaiseEpochs(Session& session, uint64_t epoch) {
  RIDGEWAY_ASSIGN_OR_RETURN(cluster, session.GetClusterStatus());
  RIDGEWAY_RETURN_IF_ERROR(
      CheckFeatureVersion(cluster.feature_version(), kChangeFeedFeatureVersion, "the change feed"));
  if (cluster.shards().empty()) return Status(ErrorCode::kUnavailable, "the cluster has no shards");
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  std::vector<uint64_t> epochs(cluster.shards_size());
  const auto raise_epoch = [&](AsyncClient& async_client, size_t index, StatusCallback done) {
    const ShardId shard = cluster.shards(static_cast<int>(index)).id();
    pb::ControlRequest request;
    request.mutable_relay()->set_shard(shard);
    request.mutable_relay()->mutable_request()->set_raise_change_feed_epoch(epoch);
    SendControlRequest(
        async_client, request, config.timeout,
        [&epochs, index, shard, done = std::move(done)](const Result<pb::ControlReply>& reply) {
          Status status = reply.status();
          if (reply.ok()) {
            status =
                Status(static_cast<ErrorCode>(reply->relay().error()), reply->relay().message());
            epochs[index] = reply->relay().change_feed_epoch();
          }
          done(AddContext(
              fmt::format("shard {} may lack the setting, so repeat the command", shard), status));
        });
  };
  RIDGEWAY_RETURN_IF_ERROR(RunConcurrentCalls(*client, epochs.size(), raise_epoch));
  return epochs;
}

// The last round changes nothing, so it shows that no shard was added without the setting. One that
// is added later gets it with its first partition.
Status SetFeedEnabled(Session& session, bool is_enabled) {
  uint64_t epoch = 0;
  size_t complete_shard_count = 0;
  for (int round_count = 0; round_count < kMaxRoundCount; ++round_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(epochs, RaiseEpochs(session, complete_shard_count == 0 ? epoch : 0));
    const auto [min_epoch, max_epoch] = std::ranges::minmax(epochs);
    epoch = IsEnabledEpoch(max_epoch) == is_enabled ? max_epoch : max_epoch + 1;
    if (min_epoch == epoch && complete_shard_count == epochs.size()) return session.PrintResult();
    complete_shard_count = min_epoch == epoch ? epochs.size() : 0;
  }
  return Status(ErrorCode::kUnavailable,
                "concurrent commands keep changing the setting, so repeat this one");
}

Result<std::string> ReadBackupCursor(const std::string& backup_path) {
  RIDGEWAY_ASSIGN_OR_RETURN(backup, BackupReader::Open(backup_path));
  if (backup->metadata() && !backup->metadata()->change_cursor().empty())
    return backup->metadata()->change_cursor();
  return Status(ErrorCode::kNotFound,
                fmt::format("the backup {} has no cursor: the change feed was off, or the backup "
                            "skips a shard",
                            QuoteText(backup_path)));
}

Result<std::string> GetPresentCursor(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  return client->GetChangeCursor();
}

std::string FormatCursorJson(std::string_view cursor) {
  return fmt::format(R"({{"cursor": "{}"}})", cursor);
}

Status RunCursor(Session& session, const ChangeArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(cursor, arguments.backup_path ? ReadBackupCursor(*arguments.backup_path)
                                                          : GetPresentCursor(session));
  return session.PrintResult(FormatCursorJson(cursor), cursor + '\n');
}

void AppendChangeJson(const Change& change, std::string& output) {
  output.append(R"({"kind": ")").append(GetChangeName(change.kind));
  AppendJsonString(change.path, output += R"(", "path": )");
  const bool is_rename = change.kind == Change::Kind::kRename;
  if (is_rename) AppendJsonString(change.destination, output += R"(, "destination": )");
  AppendJsonString(change.credential, output += R"(, "credential": )");
  output.append(R"(, "time_ns": )").append(fmt::format_int(change.time_ns).c_str());
  AppendEntryJson(is_rename ? change.destination : change.path, change.entry, EntryDetail::kFull,
                  output += R"(, "entry": )");
  output += "}\n";
}

// A signal ends it between two batches, so the last line is always a cursor.
Status RunRead(Session& session, const ChangeArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  const InterruptDeferral interrupt_deferral;
  const ReadChangesOptions options{.path = arguments.path, .timeout = arguments.follows ? 1s : 0s};
  std::string cursor = arguments.cursor;
  std::string output;
  while (!IsInterrupted()) {
    Result<ChangeBatch> batch = client->ReadChanges(cursor, options);
    if (arguments.follows && batch.code() == ErrorCode::kUnavailable) {
      PrintMessage("warning: " + batch.status().ToString());
      GetEnvironment().Sleep(1s);
      continue;
    }
    RIDGEWAY_RETURN_IF_ERROR(batch.status());
    if (arguments.follows && batch->cursor == cursor) continue;
    cursor = std::move(batch->cursor);
    output.clear();
    for (const Change& change : batch->changes) AppendChangeJson(change, output);
    output.append(FormatCursorJson(cursor)).push_back('\n');
    RIDGEWAY_RETURN_IF_ERROR(WriteOutput(output));
    RIDGEWAY_RETURN_IF_ERROR(FlushOutput());
    if (!arguments.follows && batch->changes.size() < options.limit) return {};
  }
  return arguments.follows ? Status()
                           : Status(ErrorCode::kUnavailable, "a signal has interrupted it");
}

}  // namespace

void AddChangeCommands(Command& root) {
  const auto arguments = std::make_shared<ChangeArguments>();
  Command changes = root.AddGroup("changes", "The feed of all changes of the namespace");
  changes.AddCommand("enable", "Keep the latest changes in each shard's memory",
                     [](Session& session) { return SetFeedEnabled(session, true); });
  changes.AddCommand("disable", "Drop them, which expires every cursor",
                     [](Session& session) { return SetFeedEnabled(session, false); });
  changes.AddCommand("cursor", "Print the present position of the feed", arguments, RunCursor)
      .AddText("--backup", arguments->backup_path, "Print the position of this backup instead");
  changes
      .AddCommand("read", "Print the changes after a cursor as JSON Lines, and the next cursor",
                  arguments, RunRead)
      .AddText("--cursor", arguments->cursor, "From 'changes cursor' or 'changes read'",
               Presence::kRequired)
      .AddText("--path", arguments->path, "Only the changes that concern this tree")
      .AddFlag("--follow", arguments->follows, "Wait for further changes, until a signal");
}

}  // namespace ridgeway
