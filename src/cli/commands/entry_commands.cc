#include "base/check.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/transfer/entry_json.h"
#include "cli/transfer/entry_record.h"

namespace ridgeway {
namespace {

struct EntryArguments {
  std::string path;
  std::string destination;
  UpdateOptions attributes;
  MkdirOptions mkdir;
  bool replace = false;
  bool recursive = false;
  bool force = false;
  RemoveTreeOptions removal;
};

std::string FormatEntryJson(std::string_view path, const Entry& entry) {
  std::string json_text;
  AppendEntryJson(path, entry, EntryDetail::kFull, json_text);
  return json_text;
}

std::string FormatEntryText(std::string_view path, const Entry& entry) {
  std::string locations;
  for (const Location& location : entry.locations) {
    locations += fmt::format(" {}:{}", location.server, location.object);
  }
  return fmt::format(
      "path:      {}\ntype:      {}\nid:        {}\nversion:   {}\nsize:      {}\n"
      "mtime_ns:  {} ({})\nlocations:{}\n",
      FormatName(path), entry.is_directory() ? "directory" : "file", entry.id, entry.version,
      entry.size, entry.mtime_ns, FormatUtcTime(entry.mtime_ns / 1'000'000'000), locations);
}

// A write prints its entry only with --json.
Status PrintWriteResult(const Session& session, std::string_view path, const Result<Entry>& entry) {
  RIDGEWAY_RETURN_IF_ERROR(entry.status());
  return session.PrintResult(FormatEntryJson(*NormalizePath(path), *entry));
}

Status RunLookup(Session& session, const EntryArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(path, NormalizePath(arguments.path));
  RIDGEWAY_ASSIGN_OR_RETURN(entry, client->Lookup(arguments.path));
  return session.PrintResult(FormatEntryJson(path, entry), FormatEntryText(path, entry));
}

Status RunCreate(Session& session, const EntryArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  const UpdateOptions& attributes = arguments.attributes;
  const CreateOptions options{.size = attributes.size.value_or(0),
                              .locations = attributes.locations.value_or(std::vector<Location>()),
                              .mtime_ns = attributes.mtime_ns,
                              .replace = arguments.replace};
  return PrintWriteResult(session, arguments.path, client->Create(arguments.path, options));
}

Status RunUpdate(Session& session, const EntryArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  return PrintWriteResult(session, arguments.path,
                          client->Update(arguments.path, arguments.attributes));
}

Status RunMkdir(Session& session, const EntryArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  MkdirOptions options = arguments.mkdir;
  options.exist_ok = options.parents;
  return PrintWriteResult(session, arguments.path, client->Mkdir(arguments.path, options));
}

Status RunRename(Session& session, const EntryArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(destination, NormalizePath(arguments.destination));
  RIDGEWAY_ASSIGN_OR_RETURN(replaced,
                            client->Rename(arguments.path, arguments.destination,
                                           {arguments.replace, arguments.attributes.if_version}));
  return session.PrintResult(fmt::format(
      R"({{"replaced": {}}})", replaced ? FormatEntryJson(destination, *replaced) : "null"));
}

Status RunRemove(Session& session, const EntryArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  const Result<Entry> deleted = client->Delete(arguments.path, {arguments.attributes.if_version});
  if (deleted.ok()) return PrintWriteResult(session, arguments.path, deleted);
  const bool removes_tree = arguments.recursive && !arguments.attributes.if_version &&
                            deleted.code() == ErrorCode::kIsDirectory;
  const Status status =
      removes_tree ? client->RemoveTree(arguments.path, arguments.removal) : deleted.status();
  if (!arguments.force || status.code() != ErrorCode::kNotFound) RIDGEWAY_RETURN_IF_ERROR(status);
  return session.PrintResult();
}

Status RunRmdir(Session& session, const EntryArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_RETURN_IF_ERROR(client->Rmdir(arguments.path));
  return session.PrintResult();
}

Command& AddAttributeOptions(Command& command, UpdateOptions& attributes) {
  const auto parse_locations = [&attributes](const std::string& text) {
    return AppendLocations(
        text, attributes.locations ? *attributes.locations : attributes.locations.emplace());
  };
  return command.AddInteger<uint64_t>("--size", attributes.size, "The size in bytes")
      .AddParsedList("--location,--locations", "SERVER:OBJECT,...", parse_locations,
                     "The locations, in order; '' for none")
      .AddInteger<int64_t>("--mtime-ns", attributes.mtime_ns,
                           "Default: the current time; an update of the locations alone keeps it");
}

}  // namespace

void AddEntryCommands(Command& root) {
  const auto arguments = std::make_shared<EntryArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    return root.AddCommand(name, description, arguments, run)
        .AddText("path", arguments->path, "An absolute path", Presence::kRequired);
  };
  add_command("lookup", "Print an entry", RunLookup);
  Command create = add_command("create", "Create a file; its parent must exist", RunCreate);
  AddAttributeOptions(create, arguments->attributes)
      .AddFlag("--replace", arguments->replace, "Replace an existing file atomically");
  Command update = add_command("update", "Change a file's attributes", RunUpdate);
  AddAttributeOptions(update, arguments->attributes)
      .AddInteger<uint64_t>("--if-version", arguments->attributes.if_version,
                            "Fail unless the file has this version");
  add_command("mv", "Rename a file or directory atomically", RunRename)
      .AddText("destination", arguments->destination, "The new path", Presence::kRequired)
      .AddInteger<uint64_t>("--if-version", arguments->attributes.if_version,
                            "Fail unless the source has this version")
      .AddFlag("-f,--replace", arguments->replace, "Replace a file or an empty directory");
  add_command("rm", "Delete a file", RunRemove)
      .AddInteger<uint64_t>("--if-version", arguments->attributes.if_version,
                            "Fail unless the path is a file with this version")
      .AddFlag("-r,--recursive", arguments->recursive,
               "Move a directory tree to the trash, atomically")
      .AddFlag("--permanent", arguments->removal.permanent, "With -r, skip the trash")
      .AddFlag("-f,--force", arguments->force, "Succeed if the path does not exist");
  add_command("mkdir", "Create a directory", RunMkdir)
      .AddFlag("-p,--parents", arguments->mkdir.parents,
               "Create missing ancestors, and accept an existing directory");
  add_command("rmdir", "Remove an empty directory", RunRmdir);
}

}  // namespace ridgeway
