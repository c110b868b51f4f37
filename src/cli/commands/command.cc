#include "cli/commands/command.h"

#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/output.h"

namespace ridgeway {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;

Status ParseTimeout(const std::string& text, std::optional<Duration>& timeout) {
  constexpr double kMaxTimeoutS = 1e6;
  double timeout_s = 0;
  if (!absl::SimpleAtod(text, &timeout_s) || !(timeout_s > 0 && timeout_s <= kMaxTimeoutS)) {
    return MakeArgumentError("value {} is not a number above 0 and at most {}", QuoteExcerpt(text),
                             kMaxTimeoutS);
  }
  timeout = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(timeout_s));
  return Status();
}

// Returns a form such as "ridgeway admin split".
std::string GetSelectedCommandName(const CLI::App& app) {
  const std::vector<CLI::App*> selected = app.get_subcommands();
  return app.get_name() + (selected.empty() ? "" : " " + GetSelectedCommandName(*selected[0]));
}

int ReportParseError(const CLI::App& app, const CLI::ParseError& error) {
  if (error.get_exit_code() == 0) return app.exit(error);  // --help or --version.
  // CLI11 reports a misspelled command or option as a missing one.
  const std::vector<std::string> unexpected = app.remaining(/*recurse=*/true);
  const std::string cause =
      unexpected.empty() ? error.what() : "unexpected argument " + QuoteExcerpt(unexpected[0]);
  PrintMessage(
      fmt::format("ridgeway: {}\nRun '{} --help' for usage.", cause, GetSelectedCommandName(app)));
  return kUsageExitStatus;
}

int RunAction(const Action& action, const GlobalOptions& options) {
  Session session(options);
  Status status;
  try {
    status = action(session);
  } catch (const std::filesystem::filesystem_error& error) {
    status = MakeFileError("access", error.path1().native(), error.code().value());
  }
  const Status flush_status = FlushOutput();
  if (status.ok()) status = flush_status;
  if (status.ok()) return 0;
  PrintMessage("ridgeway: " + status.ToString());
  return session.has_usage_error() ? kUsageExitStatus : kFailureExitStatus;
}

}  // namespace

Command Command::AddGroup(const std::string& name, const std::string& description) {
  return {*app_->add_subcommand(name, description)->require_subcommand(1), *selected_action_};
}

Command Command::AddCommand(const std::string& name, const std::string& description,
                            Action action) {
  CLI::App* command = app_->add_subcommand(name, description);
  command->callback(
      [selected = selected_action_, action = std::move(action)] { *selected = action; });
  return {*command, *selected_action_};
}

Command& Command::AddFlag(const std::string& name, bool& target, const std::string& description) {
  app_->add_flag(name, target, description);
  return *this;
}

Command& Command::AddText(const std::string& name, std::string& target,
                          const std::string& description, Presence presence) {
  app_->add_option(name, target, description)->required(presence == Presence::kRequired);
  return *this;
}

Command& Command::AddChoice(const std::string& name, std::string& target,
                            const std::vector<std::string>& choices, const std::string& description,
                            Presence presence) {
  app_->add_option(name, target, description)
      ->check(CLI::IsMember(choices))
      ->required(presence == Presence::kRequired);
  return *this;
}

Command& Command::AddTextList(const std::string& name, std::vector<std::string>& target,
                              const std::string& description, Presence presence) {
  const auto append = [&target](const std::string& text) {
    target.push_back(text);
    return Status();
  };
  return AddParsedList(name, "TEXT", append, description, presence);
}

Command& Command::AddParsedList(const std::string& name, const std::string& type_name,
                                std::function<Status(const std::string&)> parse,
                                const std::string& description, Presence presence) {
  AddParsed(name, type_name, std::move(parse), description + " (repeatable)", presence);
  if (!name.starts_with('-')) app_->get_option(name)->expected(1, -1)->allow_extra_args();
  return *this;
}

Command& Command::AddParsed(const std::string& name, const std::string& type_name,
                            std::function<Status(const std::string&)> parse,
                            const std::string& description, Presence presence) {
  const auto parse_all = [name, parse = std::move(parse)](const CLI::results_t& texts) {
    for (const std::string& text : texts) {
      const Status status = parse(text);
      if (!status.ok()) throw CLI::ValidationError(name, status.message());
    }
    return true;
  };
  app_->add_option(name, CLI::callback_t(parse_all), description)
      ->type_name(type_name)
      ->take_all()
      ->required(presence == Presence::kRequired);
  return *this;
}

int RunCommandLine(int argument_count, const char* const* arguments, const std::string& version) {
  CLI::App app("Ridgeway: a replicated metadata service.", "ridgeway");
  app.set_version_flag("--version", "ridgeway " + version);
  app.require_subcommand(1);
  // Subcommands inherit these two.
  app.fallthrough();
  app.footer("Every command accepts --config FILE, --json and --timeout SECONDS.");

  GlobalOptions options;
  app.add_option("--config", options.config_path, "The client configuration file")
      ->envname("RIDGEWAY_CONFIG");
  Action action;
  Command root(app, action);
  root.AddFlag("--json", options.json, "Print only JSON on standard output")
      .AddParsed(
          "--timeout", "SECONDS",
          [&options](const std::string& text) { return ParseTimeout(text, options.timeout); },
          "How long to wait for each operation");
  for (const auto add_commands :
       {AddEntryCommands, AddScanCommands, AddImportCommand, AddBackupCommands, AddStatusCommand,
        AddTopCommand, AddAdminCommands, AddCredentialCommands, AddDeploymentCommands}) {
    add_commands(root);
  }
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return ReportParseError(app, error);
  }
  return RunAction(action, options);
}

}  // namespace ridgeway
