#include "cli/commands/command.h"

int main(int argc, char** argv) { return ridgeway::RunCommandLine(argc, argv, RIDGEWAY_VERSION); }
