#pragma once

#include "cli/command.h"

namespace ridgeway {

// The program `ridgeway`, with all commands below.
Program DescribeRidgewayProgram();

void AddEntryCommands(Command& root);  // lookup, resolve, create, ln, update, mv, rm, mkdir, rmdir
void AddScanCommands(Command& root);   // ls, find, export
void AddDiskUsageCommand(Command& root);    // du
void AddImportCommand(Command& root);       // import
void AddBackupCommands(Command& root);      // backup, restore
void AddGarbageCommands(Command& root);     // garbage
void AddTrashCommands(Command& root);       // trash
void AddQuotaCommands(Command& root);       // quota
void AddSealCommands(Command& root);        // seal
void AddChangeCommands(Command& root);      // changes
void AddMountCommand(Command& root);        // mount
void AddStatusCommand(Command& root);       // status
void AddTopCommand(Command& root);          // top
void AddAdminCommands(Command& root);       // route, admin
void AddCheckCommand(Command& admin);       // admin check
void AddRecoverCommand(Command& admin);     // admin recover-shard
void AddUpgradeCommands(Command& admin);    // admin upgrade
void AddCredentialCommands(Command& root);  // credentials
void AddDeploymentCommands(Command& root);  // cluster, host

}  // namespace ridgeway
