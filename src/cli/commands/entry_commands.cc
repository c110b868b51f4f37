#include "admin/json_string.h"
#include "admin/output.h"
#include "base/attribute_block.h"
#include "base/check.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "transfer/attribute_fields.h"
#include "transfer/entry_json.h"
#include "transfer/entry_record.h"

namespace ridgeway {
namespace {

struct EntryArguments {
  std::string path;
  std::string destination;
  UpdateOptions attributes;
  MkdirOptions mkdir;
  bool replace = false;
  bool is_symbolic = false;
  bool recursive = false;
  bool force = false;
  RemoveTreeOptions removal;
};

std::string FormatEntryJson(std::string_view path, const Entry& entry) {
  std::string json_text;
  AppendEntryJson(path, entry, EntryDetail::kFull, json_text);
  return json_text;
}

std::string FormatAttributeLines(const Entry& entry) {
  const Attributes attributes = entry.GetAttributes();
  std::string text;
  if (attributes.link_target)
    text += fmt::format("target:    {}\n", QuoteIfNeeded(*attributes.link_target));
  if (attributes.mode) text += fmt::format("mode:      {:04o}\n", *attributes.mode);
  if (attributes.uid) text += fmt::format("uid:       {}\n", *attributes.uid);
  if (attributes.gid) text += fmt::format("gid:       {}\n", *attributes.gid);
  if (const std::optional<Layout>& layout = attributes.layout) {
    text += fmt::format("layout:    {}{}\n", GetLayoutName(layout->kind),
                        layout->stripe_bytes != 0 ? fmt::format(":{}", layout->stripe_bytes) : "");
  }
  for (const auto& [name, value] : attributes.user_attributes.value_or(UserAttributes())) {
    text += fmt::format("attribute: {}={}\n", QuoteIfNeeded(name), QuoteIfNeeded(value));
  }
  if (attributes.is_shared) text += "shared:    yes\n";
  if (const auto seal_id = entry.GetSealId()) text += fmt::format("seal:      {}\n", *seal_id);
  return text;
}

std::string FormatEntryText(std::string_view path, const Entry& entry) {
  std::string locations;
  for (const Location& location : entry.locations) {
    locations += fmt::format(" {}:{}", location.server, location.object);
  }
  return fmt::format(
      "path:      {}\ntype:      {}\nid:        {}\nversion:   {}\nsize:      {}\n"
      "mtime_ns:  {} ({})\nlocations:{}\n{}",
      FormatName(path), entry.is_directory() ? "directory" : "file", entry.id, entry.version,
      entry.size, entry.mtime_ns, FormatUtcTime(entry.mtime_ns / 1'000'000'000), locations,
      FormatAttributeLines(entry));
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

Status RunResolve(Session& session, const EntryArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  RIDGEWAY_ASSIGN_OR_RETURN(path, client->ResolvePath(arguments.path));
  return session.PrintResult(fmt::format(R"({{"path": {}}})", FormatJsonString(path)),
                             FormatName(path) + '\n');
}

Status RunCreate(Session& session, const EntryArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
  const UpdateOptions& attributes = arguments.attributes;
  const CreateOptions options{.size = attributes.size.value_or(0),
                              .locations = attributes.locations.value_or(std::vector<Location>()),
                              .mtime_ns = attributes.mtime_ns,
                              .replace = arguments.replace,
                              .if_version = attributes.if_version,
                              .attributes = attributes.attributes};
  return PrintWriteResult(session, arguments.path, client->Create(arguments.path, options));
}

Status RunLink(Session& session, const EntryArguments& arguments) {
  if (arguments.is_symbolic) return RunCreate(session, arguments);
  return MakeArgumentError("there are no hard links; pass -s for a symbolic link");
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
  options.attributes = arguments.attributes.attributes;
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

Status ParseLayout(std::string_view text, std::optional<Layout>& layout) {
  const size_t colon = text.find(':');
  RIDGEWAY_ASSIGN_OR_RETURN(kind, ParseLayoutName(text.substr(0, colon)));
  RIDGEWAY_ASSIGN_OR_RETURN(
      stripe_bytes,
      ParseInteger<uint64_t>("the stripe size", colon == text.npos ? "0" : text.substr(colon + 1)));
  layout = {kind, stripe_bytes};
  return Status();
}

// The options that files, links and directories have in common.
Command& AddOwnerOptions(Command& command, Attributes& attributes) {
  const auto parse_mode = [&attributes](const std::string& text) {
    const Result<uint32_t> mode = ParseOctalMode(text);
    if (mode.ok()) attributes.mode = *mode;
    return mode.status();
  };
  const auto parse_user_attribute = [&attributes](const std::string& text) {
    if (!attributes.user_attributes) attributes.user_attributes.emplace();
    if (text.empty()) return Status();
    const size_t separator = text.find('=');
    if (separator == text.npos)
      return MakeArgumentError("{} is not NAME=VALUE", QuoteExcerpt(text));
    return AddUserAttribute(text.substr(0, separator), text.substr(separator + 1),
                            *attributes.user_attributes);
  };
  return command.AddParsed("--mode", "OCTAL", parse_mode, "The permission bits")
      .AddInteger<uint32_t>("--uid", attributes.uid, "The owner's user id")
      .AddInteger<uint32_t>("--gid", attributes.gid, "The owner's group id")
      .AddParsedList("--user-attribute", "NAME=VALUE", parse_user_attribute,
                     "One of the user attributes, which replace all earlier ones; '' for none");
}

Command& AddAttributeOptions(Command& command, UpdateOptions& attributes) {
  const auto parse_locations = [&attributes](const std::string& text) {
    return AppendLocations(
        text, attributes.locations ? *attributes.locations : attributes.locations.emplace());
  };
  const auto parse_layout = [&attributes](const std::string& text) {
    return ParseLayout(text, attributes.attributes.layout);
  };
  return AddOwnerOptions(command, attributes.attributes)
      .AddInteger<uint64_t>("--if-version", attributes.if_version,
                            "Fail unless the entry exists and has this version")
      .AddInteger<uint64_t>("--size", attributes.size, "The size in bytes")
      .AddFlag("--shared", attributes.attributes.is_shared,
               "Other files may have the same locations; nothing clears this")
      .AddParsed("--layout", "LAYOUT", parse_layout, "copies, concatenation or stripes:BYTES")
      .AddParsedList("--location,--locations", "SERVER:OBJECT,...", parse_locations,
                     "The locations, in order; '' for none")
      .AddInteger<int64_t>(
          "--mtime-ns", attributes.mtime_ns,
          "Default: the current time; an update of only locations or attributes keeps it");
}

}  // namespace

void AddEntryCommands(Command& root) {
  const auto arguments = std::make_shared<EntryArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description, auto run) {
    return root.AddCommand(name, description, arguments, run)
        .AddText("path", arguments->path, "An absolute path", Presence::kRequired);
  };
  add_command("lookup", "Print an entry", RunLookup);
  add_command("resolve", "Follow the symbolic links of a path, and print the result", RunResolve);
  Command link = root.AddCommand("ln", "Create a symbolic link", arguments, RunLink);
  AddOwnerOptions(link, arguments->attributes.attributes)
      .AddText("target", arguments->attributes.attributes.link_target,
               "Absolute, or relative to the link's directory", Presence::kRequired)
      .AddText("path", arguments->path, "The absolute path of the link", Presence::kRequired)
      .AddFlag("-s,--symbolic", arguments->is_symbolic, "Required, since there are no hard links")
      .AddFlag("-f,--replace", arguments->replace, "Replace an existing file or link atomically");
  Command create = add_command("create", "Create a file; its parent must exist", RunCreate);
  AddAttributeOptions(create, arguments->attributes)
      .AddFlag("--replace", arguments->replace, "Replace an existing file atomically");
  Command update = add_command("update", "Change an entry's attributes", RunUpdate);
  AddAttributeOptions(update, arguments->attributes)
      .AddText("--link-target", arguments->attributes.attributes.link_target,
               "The new target of a symbolic link");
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
  Command mkdir = add_command("mkdir", "Create a directory", RunMkdir);
  AddOwnerOptions(mkdir, arguments->attributes.attributes)
      .AddFlag("-p,--parents", arguments->mkdir.parents,
               "Create missing ancestors, and accept an existing directory");
  add_command("rmdir", "Remove an empty directory", RunRmdir);
}

}  // namespace ridgeway
