#include "admin/json_string.h"
#include "admin/output.h"
#include "base/check.h"
#include "base/path.h"
#include "cli/commands/commands.h"

namespace ridgeway {
namespace {

struct SealArguments {
  std::string path;
  std::string destination;
};

Status PrintSeal(const Session& session, std::string_view path, std::optional<uint64_t> seal_id) {
  const std::string id_text = seal_id ? fmt::to_string(*seal_id) : "";
  return session.PrintResult(
      fmt::format(R"({{"path": {}, "seal_id": {}}})", FormatJsonString(*NormalizePath(path)),
                  seal_id ? id_text : "null"),
      seal_id ? id_text + '\n' : "not sealed\n");
}

Status RunSet(Session& session, const SealArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(seal_id, client->SealTree(arguments.path));
  return PrintSeal(session, arguments.path, seal_id);
}

Status RunGet(Session& session, const SealArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(seal_id, client->GetSeal(arguments.path));
  return PrintSeal(session, arguments.path, seal_id);
}

Status RunClear(Session& session, const SealArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_RETURN_IF_ERROR(client->UnsealTree(arguments.path));
  return session.PrintResult();
}

Status RunClone(Session& session, const SealArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(usage, client->CloneTree(arguments.path, arguments.destination));
  return session.PrintResult(
      fmt::format(R"({{"file_count": {}, "directory_count": {}, "size_bytes": {}}})",
                  usage.file_count, usage.directory_count, usage.exact_size_bytes));
}

}  // namespace

void AddSealCommands(Command& root) {
  const auto arguments = std::make_shared<SealArguments>();
  Command seal = root.AddGroup("seal", "Make a directory tree read-only");
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    seal.AddCommand(name, description, arguments, run)
        .AddText("path", arguments->path, "An absolute path", Presence::kRequired);
  };
  add_command("set", "Seal a directory, and print the id of its seal", RunSet);
  add_command("get", "Print the id of the seal of a path or of one of its ancestors", RunGet);
  add_command("clear", "Remove the seal of a directory", RunClear);
  root.AddCommand("clone", "Copy a sealed directory atomically; the copy shares its data",
                  arguments, RunClone)
      .AddText("source", arguments->path, "A directory in a sealed tree", Presence::kRequired)
      .AddText("destination", arguments->destination, "The new path", Presence::kRequired);
}

}  // namespace ridgeway
