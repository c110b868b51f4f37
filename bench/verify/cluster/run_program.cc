#include "bench/verify/cluster/run_program.h"

#include "base/errors.h"
#include "deployment/process.h"
#include "deployment/text_file.h"

namespace ridgeway::verify {

Status RunProgram(std::string_view package, const std::vector<std::string>& arguments,
                  const std::filesystem::path& log_path) {
  const Result<pid_t> pid = SpawnDetachedProcess(arguments, log_path);
  if (!pid.ok()) return AddContext(fmt::format("this needs the package {}", package), pid.status());
  Status status = WaitForChild(*pid);
  if (status.ok()) return status;
  return Status(status.code(), fmt::format("{} {}: {}", arguments.front(), status.message(),
                                           ReadFileTail(log_path, 400)));
}

}  // namespace ridgeway::verify
