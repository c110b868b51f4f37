#pragma once

#include <absl/strings/numbers.h>

#include <string>

#include "cli/commands/command.h"

namespace ridgeway::bench {

void AddRunCommands(Command& root);        // run, load, replay, merge
void AddFloorCommand(Command& root);       // floor
void AddOperationsCommand(Command& root);  // operations
void AddVerifyCommand(Command& root);      // verify

// The longest --duration, and the longest replay.
inline constexpr double kMaxDurationS = 86'400;

// Adds an option whose value is a number from `minimum` to `maximum`. `target` is a double or an
// optional one.
template <typename Target>
void AddNumber(Command& command, const std::string& name, Target& target,
               const std::string& description, double minimum, double maximum) {
  const auto parse = [&target, minimum, maximum](const std::string& text) {
    double value = 0;
    if (!absl::SimpleAtod(text, &value) || !(value >= minimum && value <= maximum)) {
      return MakeArgumentError("value {} is not a number from {} to {}", QuoteExcerpt(text),
                               minimum, maximum);
    }
    target = value;
    return Status();
  };
  command.AddParsed(name, "NUMBER", parse, description);
}

}  // namespace ridgeway::bench
