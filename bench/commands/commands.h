#pragma once

#include "cli/command.h"

namespace ridgeway::bench {

void AddRunCommands(Command& root);        // run, load, replay, merge
void AddFloorCommand(Command& root);       // floor
void AddOperationsCommand(Command& root);  // operations
void AddVerifyCommand(Command& root);      // verify

// The longest --duration, and the longest replay.
inline constexpr double kMaxDurationS = 86'400;

}  // namespace ridgeway::bench
