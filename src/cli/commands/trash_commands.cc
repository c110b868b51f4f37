#include "admin/concurrent_calls.h"
#include "admin/json_string.h"
#include "admin/output.h"
#include "base/check.h"
#include "cli/commands/commands.h"

namespace ridgeway {
namespace {

struct TrashArguments {
  std::optional<std::string> id;
  RestoreOptions restore;
};

Status RunList(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client->ListTrash());
  std::vector<std::vector<std::string>> rows = {{"ID", "REMOVED_AT", "REMOVED_BY", "PATH"}};
  for (const TrashedTree& tree : trees) {
    const std::string removed_at = FormatUtcTime(tree.removed_at_ns / 1'000'000'000);
    if (!session.json()) {
      rows.push_back({tree.id, removed_at, FormatName(tree.removed_by), FormatName(tree.path)});
      continue;
    }
    RIDGEWAY_RETURN_IF_ERROR(WriteOutput(
        fmt::format(R"({{"id": "{}", "path": {}, "removed_at": "{}", "removed_at_ns": {}, )"
                    R"("removed_by": {}, "trash_path": {}}})"
                    "\n",
                    tree.id, FormatJsonString(tree.path), removed_at, tree.removed_at_ns,
                    FormatJsonString(tree.removed_by), FormatJsonString(tree.trash_path))));
  }
  return session.json() ? Status() : WriteOutput(FormatTable(rows));
}

Status RunRestore(Session& session, const TrashArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_RETURN_IF_ERROR(client->RestoreTrash(*arguments.id, arguments.restore));
  return session.PrintResult();
}

Status RunPurge(Session& session, const TrashArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  if (arguments.id) {
    RIDGEWAY_RETURN_IF_ERROR(client->PurgeTrash(*arguments.id));
    return session.PrintResult();
  }
  RIDGEWAY_ASSIGN_OR_RETURN(trees, client->ListTrash());
  RIDGEWAY_RETURN_IF_ERROR(RunConcurrentCalls(
      *client, trees.size(), [&](AsyncClient& async_client, size_t index, StatusCallback done) {
        async_client.RemoveTree(trees[index].trash_path, {.permanent = true},
                                [done = std::move(done)](const Status& status) {
                                  done(status.code() == ErrorCode::kNotFound ? Status() : status);
                                });
      }));
  return session.PrintResult();
}

}  // namespace

void AddTrashCommands(Command& root) {
  const auto arguments = std::make_shared<TrashArguments>();
  Command group = root.AddGroup("trash", "List, restore and purge removed trees");
  group.AddCommand("ls", "List the removed trees, oldest first", RunList);
  group.AddCommand("restore", "Move a tree out of the trash, atomically", arguments, RunRestore)
      .AddText("id", arguments->id, "As 'trash ls' prints it", Presence::kRequired)
      .AddText("--to", arguments->restore.destination,
               "The tree's new path; default: its former path");
  group.AddCommand("purge", "Remove trees from the trash permanently", arguments, RunPurge)
      .AddText("id", arguments->id, "Default: every tree");
}

}  // namespace ridgeway
