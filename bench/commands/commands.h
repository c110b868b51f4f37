#pragma once

#include "base/address.h"
#include "bench/run/placement.h"
#include "cli/command.h"

namespace ridgeway::bench {

void AddRunCommands(Command& root);        // run, load, replay, merge
void AddEchoCommands(Command& root);       // echo, echo-server
void AddFloorCommand(Command& root);       // floor
void AddOperationsCommand(Command& root);  // operations
void AddVerifyCommand(Command& root);      // verify

// Shared by the commands that run on several machines.
void AddGeneratorOptions(Command& command, Placement& placement, uint64_t& generator_count);
void AddStartTimeOption(Command& command, Placement& placement);
Status CheckPlacement(Session& session, const Placement& placement, uint64_t generator_count);
uint64_t GenerateRunKey(const Placement& placement);

// Appends the addresses of `text`, a list of HOST:PORT that is separated by commas.
Status ParseEchoServers(const std::string& text, std::vector<Address>& servers);

// The longest --duration, and the longest replay.
inline constexpr double kMaxDurationS = 86'400;

}  // namespace ridgeway::bench
