#include <absl/strings/strip.h>
#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <filesystem>

#include "admin/errors.h"
#include "base/check.h"
#include "base/descriptor.h"
#include "base/path.h"
#include "cli/commands/commands.h"
#include "mount/fuse/session.h"
#include "runtime/linux/client/cluster_binding.h"

namespace ridgeway {
namespace {

constexpr double kMaxTtlS = 365 * 86'400;
constexpr int kReportDescriptor = STDERR_FILENO + 1;

struct MountArguments {
  std::string mount_point;
  std::optional<std::string> object_store;
  std::string root_path = "/";
  std::string layout;
  double directory_ttl_s = ToSeconds(mount::Options().directory_ttl);
  double file_ttl_s = ToSeconds(mount::Options().file_ttl);
  bool runs_in_foreground = false;
  mount::SessionOptions session = {.file_system = {.default_owner = {geteuid(), getegid()}}};
};

// The daemon would wait for itself.
Status CheckOutsideMount(std::string_view description, const std::string& path,
                         const std::string& mount_point) {
  if (!HasPathPrefix(std::filesystem::weakly_canonical(path).native(), mount_point)) return {};
  return MakeArgumentError("{} {} must not be below the mount point", description, QuoteText(path));
}

Result<std::optional<std::string>> ResolveObjectStore(std::optional<std::string> store) {
  const char* const variable = getenv("RIDGEWAY_OBJECT_STORE");
  if (!store && variable != nullptr && *variable != '\0') store = variable;
  if (!store) return store;
  store = std::string(absl::StripPrefix(*store, "file://"));
  if (store->empty() || store->find("://") != std::string::npos) {
    return MakeArgumentError("the object store {} is not a local directory or path template",
                             QuoteText(*store));
  }
  return std::optional(std::filesystem::absolute(*store).native());
}

Result<mount::SessionOptions> BuildOptions(Session& session, const MountArguments& arguments) {
  mount::SessionOptions options = arguments.session;
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  options.client = config;
  options.mount_point = std::filesystem::canonical(arguments.mount_point);
  if (!std::filesystem::is_directory(options.mount_point)) {
    return MakeFileError("mount at", arguments.mount_point, ENOTDIR);
  }
  RIDGEWAY_RETURN_IF_ERROR(
      CheckOutsideMount("the credentials file", config.credential_path, options.mount_point));
  RIDGEWAY_ASSIGN_OR_RETURN(store, ResolveObjectStore(arguments.object_store));
  if (store) {
    RIDGEWAY_RETURN_IF_ERROR(CheckOutsideMount("the object store", *store, options.mount_point));
  }
  options.store_template = store;
  RIDGEWAY_ASSIGN_OR_RETURN(root_path, NormalizePath(arguments.root_path));
  options.file_system.root_path = root_path;
  options.file_system.conflict_timeout = config.timeout;
  options.file_system.directory_ttl = FromSeconds(arguments.directory_ttl_s);
  options.file_system.file_ttl = FromSeconds(arguments.file_ttl_s);
  if (!arguments.layout.empty()) {
    options.file_system.default_layout = {
        arguments.layout == "copies" ? LayoutKind::kCopies : LayoutKind::kConcatenation};
  }
  return options;
}

// Leaves the caller's terminal, working directory and descriptors, and then reports success.
void DetachDaemon() {
  const Descriptor report_pipe(kReportDescriptor);
  spdlog::set_default_logger(spdlog::syslog_logger_mt("daemon", "ridgeway-mount", LOG_PID));
  const Descriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    RIDGEWAY_CHECK(dup2(null_device.get(), descriptor) == descriptor);
  }
  RIDGEWAY_CHECK(chdir("/") == 0);
  setsid();
  std::ignore = write(report_pipe.get(), "", 1);  // It fails only if the parent has ended.
}

// Until the mount exists, the child reports errors as any command does, and the parent repeats its
// exit status.
Status RunDaemon(Session& session, const mount::SessionOptions& options) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return MakeSystemError("create a pipe");
  const pid_t child = fork();
  if (child < 0) return MakeSystemError("start the mount's process");
  if (child == 0) {
    // The pipe stays open until the exit, so that the parent outlives the error message.
    RIDGEWAY_CHECK(dup3(ends[1], kReportDescriptor, O_CLOEXEC) == kReportDescriptor);
    closefrom(kReportDescriptor + 1);  // Such as a lock of the caller.
    return mount::RunSession(options, DetachDaemon);
  }
  const Descriptor reader(ends[0]);
  close(ends[1]);
  char report = 0;
  if (RetryOnInterrupt([&] { return read(reader.get(), &report, 1); }) != 1) {
    return Status(ErrorCode::kIoError, "nothing was mounted at " + QuoteText(options.mount_point));
  }
  return session.PrintResult(fmt::format(R"({{"pid": {}}})", child));
}

Status RunMount(Session& session, const MountArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(options, BuildOptions(session, arguments));
  UnbindProcessFromCluster();  // As other clients do, it follows a restore.
  signal(SIGPIPE, SIG_IGN);
  signal(SIGXFSZ, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("mount"));
  if (!arguments.runs_in_foreground) return RunDaemon(session, options);
  return mount::RunSession(options,
                           [&] { spdlog::info("mounted at {}", QuoteText(options.mount_point)); });
}

}  // namespace

void AddMountCommand(Command& root) {
  const auto arguments = std::make_shared<MountArguments>();
  mount::SessionOptions& options = arguments->session;
  root.AddCommand("mount", "Mount the namespace as a file system, until umount", arguments,
                  RunMount)
      .AddText("directory", arguments->mount_point, "The mount point", Presence::kRequired)
      .AddText("--object-store", arguments->object_store,
               "The directory or path template of the files' contents (default: "
               "RIDGEWAY_OBJECT_STORE). Without one, only names and attributes can be read")
      .AddText("--root", arguments->root_path, "The directory of the namespace to mount")
      .AddText("--name", options.source_name, "The source in the mount table (default: ridgeway)")
      .AddFlag("--read-only", options.is_read_only, "Refuse all changes")
      .AddFlag("--allow-other", options.allows_other_users, "Let other users access the mount")
      .AddFlag("--no-exec", options.forbids_execution, "Refuse to execute its files")
      .AddFlag("--foreground", arguments->runs_in_foreground,
               "Serve in this process, and log to standard error")
      .AddNumber("--directory-ttl", arguments->directory_ttl_s,
                 "Seconds to cache a directory's name and attributes (default: 5)", 0, kMaxTtlS)
      .AddNumber("--file-ttl", arguments->file_ttl_s,
                 "Seconds to cache a file's name and attributes (default: 0)", 0, kMaxTtlS)
      .AddInteger<size_t>("--max-cached-names", options.file_system.max_cached_names,
                          "The number of names that the kernel may cache (default: 500000)",
                          Presence::kOptional, {.minimum = 1})
      .AddChoice("--layout", arguments->layout, {"copies", "concatenation"},
                 "The layout of files that have several locations and no layout")
      .AddInteger<uint32_t>("--server", options.server, "The server of new locations (default: 0)")
      .AddInteger<uint32_t>("--uid", options.file_system.default_owner.uid,
                            "The user of entries that have none (default: yours)")
      .AddInteger<uint32_t>("--gid", options.file_system.default_owner.gid,
                            "The group of entries that have none (default: yours)");
}

}  // namespace ridgeway
