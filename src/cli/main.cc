#include "cli/commands/commands.h"
#include "runtime/linux/client/cluster_binding.h"

int main(int argument_count, char** arguments) {
  using namespace ridgeway;
  BindProcessToOneCluster();
  return RunCommandLine(
      {"ridgeway",
       "Ridgeway: a replicated metadata service.",
       {AddEntryCommands, AddScanCommands, AddImportCommand, AddBackupCommands, AddTrashCommands,
        AddGarbageCommands, AddQuotaCommands, AddStatusCommand, AddTopCommand, AddAdminCommands,
        AddCredentialCommands, AddDeploymentCommands}},
      argument_count, arguments);
}
