#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admin/parsing.h"
#include "admin/session.h"
#include "base/errors.h"

namespace CLI {
class App;
}  // namespace CLI

namespace ridgeway {

using Action = std::function<Status(Session&)>;

enum class Presence : uint8_t { kOptional, kRequired };

// A handle for declaring one command's arguments. It confines CLI11, which takes long to compile,
// to one source file. A `name` with no leading '-' is positional. Targets must outlive the parsing.
// Only an option of an Add*List method takes several values. A second value of any other option is
// a usage error.
class Command {
 public:
  // The parser stores the action of the chosen command in `selected_action`.
  Command(CLI::App& app, Action& selected_action)
      : app_(&app), selected_action_(&selected_action) {}

  // Adds a command that only holds other commands.
  Command AddGroup(const std::string& name, const std::string& description);

  Command AddCommand(const std::string& name, const std::string& description, Action action);

  // Adds a command that calls `run` with `arguments`, and keeps them alive.
  template <typename Arguments>
  Command AddCommand(const std::string& name, const std::string& description,
                     const std::shared_ptr<Arguments>& arguments,
                     Status (*run)(Session&, const Arguments&)) {
    return AddCommand(name, description,
                      [arguments, run](Session& session) { return run(session, *arguments); });
  }

  Command& AddFlag(const std::string& name, bool& target, const std::string& description);
  Command& AddText(const std::string& name, std::string& target, const std::string& description,
                   Presence presence = Presence::kOptional);
  // Tells an empty argument, as from an unset shell variable, from an absent one.
  Command& AddText(const std::string& name, std::optional<std::string>& target,
                   const std::string& description, Presence presence = Presence::kOptional);
  Command& AddChoice(const std::string& name, std::string& target,
                     const std::vector<std::string>& choices, const std::string& description,
                     Presence presence = Presence::kOptional);

  // An option that may be repeated.
  Command& AddTextList(const std::string& name, std::vector<std::string>& target,
                       const std::string& description, Presence presence = Presence::kOptional);

  // Calls `parse` with the value. Its failure is a usage error.
  Command& AddParsed(const std::string& name, const std::string& type_name,
                     std::function<Status(const std::string&)> parse,
                     const std::string& description, Presence presence = Presence::kOptional);

  // As AddParsed, for an option that may be repeated. `parse` must accumulate the values.
  Command& AddParsedList(const std::string& name, const std::string& type_name,
                         std::function<Status(const std::string&)> parse,
                         const std::string& description, Presence presence = Presence::kOptional);

  template <typename Integer>
  struct Range {
    Integer minimum = std::numeric_limits<Integer>::min();
    Integer maximum = std::numeric_limits<Integer>::max();
  };

  // `target` is an Integer or an optional one. Unlike CLI11's conversion, this one refuses negative
  // values for unsigned types, and does not take a leading zero for octal.
  template <typename Integer, typename Target>
  Command& AddInteger(const std::string& name, Target& target, const std::string& description,
                      Presence presence = Presence::kOptional, Range<Integer> range = {}) {
    const auto parse = [&target, range](const std::string& text) {
      const Result<Integer> value = ParseInteger<Integer>("value", text);
      if (!value.ok()) return value.status();
      if (*value < range.minimum || *value > range.maximum) {
        return MakeArgumentError("value {} is not from {} to {}", *value, range.minimum,
                                 range.maximum);
      }
      target = *value;
      return Status();
    };
    return AddParsed(name, "INTEGER", parse, description, presence);
  }

  // `target` is a double or an optional one.
  template <typename Target>
  Command& AddNumber(const std::string& name, Target& target, const std::string& description,
                     double minimum, double maximum) {
    const auto parse = [&target, minimum, maximum](const std::string& text) {
      const Result<double> value = ParseNumber(text, minimum, maximum);
      if (value.ok()) target = *value;
      return value.status();
    };
    return AddParsed(name, "NUMBER", parse, description);
  }

 private:
  CLI::App* app_;
  Action* selected_action_;
};

struct Program {
  std::string name;
  std::string description;
  std::vector<void (*)(Command& root)> command_adders;
};

// Parses the command line, runs the command, and returns the exit status: 0, 1 after a failure, or
// 2 after a usage error. Every program has --config, --json, --timeout and --version.
int RunCommandLine(const Program& program, int argument_count, const char* const* arguments);

}  // namespace ridgeway
