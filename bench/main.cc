#include "bench/commands/commands.h"

int main(int argument_count, char** arguments) {
  using namespace ridgeway::bench;
  return ridgeway::RunCommandLine(
      {"ridgeway-bench",
       "Measures a Ridgeway cluster, and checks every answer.",
       {AddRunCommands, AddEchoCommands, AddFloorCommand, AddOperationsCommand, AddVerifyCommand}},
      argument_count, arguments);
}
