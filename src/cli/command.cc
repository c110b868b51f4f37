#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <filesystem>

#include "admin/errors.h"
#include "admin/output.h"
#include "base/host_resources.h"
#include "base/standard_descriptors.h"

namespace ridgeway {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;
constexpr double kMinTimeoutS = 1e-3;
constexpr double kMaxTimeoutS = 86'400;  // The limit of ClientConfig::timeout.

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
  PrintMessage(fmt::format("{}: {}\nRun '{} --help' for usage.", app.get_name(), cause,
                           GetSelectedCommandName(app)));
  return kUsageExitStatus;
}

int RunAction(const Program& program, const Action& action, const GlobalOptions& options) {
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
  PrintMessage(program.name + ": " + status.ToString());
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
  if (name.starts_with("-h,")) app_->set_help_flag("--help", "Print this help message and exit");
  app_->add_flag(name, target, description);
  return *this;
}

Command& Command::AddText(const std::string& name, std::string& target,
                          const std::string& description, Presence presence) {
  app_->add_option(name, target, description)->required(presence == Presence::kRequired);
  return *this;
}

Command& Command::AddText(const std::string& name, std::optional<std::string>& target,
                          const std::string& description, Presence presence) {
  const auto parse = [&target](const std::string& text) {
    target = text;
    return Status();
  };
  return AddParsed(name, "TEXT", parse, description, presence);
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
  CLI::Option* const option = app_->get_options().back()->take_all();
  if (!name.starts_with('-')) option->expected(1, -1)->allow_extra_args();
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
      ->required(presence == Presence::kRequired);
  return *this;
}

int RunCommandLine(const Program& program, int argument_count, const char* const* arguments) {
  ReserveStandardDescriptors();
  RaiseFileLimit();  // A backup or a check connects to every node.
  CLI::App app(program.description, program.name);
  app.set_version_flag("--version", program.name + " " RIDGEWAY_VERSION);
  app.require_subcommand(1);
  // Subcommands inherit these three. Of "--flag --flag=false", CLI11 would keep the last value.
  app.option_defaults()->disable_flag_override();
  app.fallthrough();
  app.footer("Every command accepts --config FILE, --json and --timeout SECONDS.");

  GlobalOptions options;
  app.add_option("--config", options.config_path, "The client configuration file")
      ->envname("RIDGEWAY_CONFIG");
  std::optional<double> timeout_s;
  Action action;
  Command root(app, action);
  root.AddFlag("--json", options.json, "Print only JSON on standard output")
      .AddNumber("--timeout", timeout_s, "Seconds to wait for each operation", kMinTimeoutS,
                 kMaxTimeoutS);
  for (const auto add_commands : program.command_adders) add_commands(root);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return ReportParseError(app, error);
  }
  if (timeout_s) options.timeout = std::chrono::round<Duration>(*timeout_s * 1.0s);
  return RunAction(program, action, options);
}

}  // namespace ridgeway
