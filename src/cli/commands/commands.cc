#include "cli/commands/commands.h"

namespace ridgeway {

Program DescribeRidgewayProgram() {
  return {"ridgeway",
          "Ridgeway: a replicated metadata service.",
          {AddEntryCommands, AddScanCommands, AddDiskUsageCommand, AddImportCommand,
           AddBackupCommands, AddTrashCommands, AddGarbageCommands, AddQuotaCommands,
           AddSealCommands, AddChangeCommands, AddMountCommand, AddStatusCommand, AddTopCommand,
           AddAdminCommands, AddCredentialCommands, AddDeploymentCommands}};
}

}  // namespace ridgeway
