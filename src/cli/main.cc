#include "cli/commands/commands.h"
#include "runtime/linux/client/cluster_binding.h"

int main(int argument_count, char** arguments) {
  using namespace ridgeway;
  BindProcessToOneCluster();
  return RunCommandLine(DescribeRidgewayProgram(), argument_count, arguments);
}
