#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>

#include "admin/json_string.h"
#include "admin/output.h"
#include "admin/revocation_check.h"
#include "backup/file_kind.h"
#include "base/check.h"
#include "cli/commands/commands.h"
#include "deployment/config_files.h"
#include "deployment/host_addresses.h"
#include "deployment/text_file.h"
#include "runtime/security/certificate_authority.h"
#include "runtime/security/openssl.h"
#include "runtime/security/serial_number.h"

namespace ridgeway {
namespace {

namespace fs = std::filesystem;

struct CredentialArguments {
  std::string authority_path;
  std::string credentials_path;
  std::string name;
  std::string role = "client";
  std::vector<std::string> read_prefixes;
  std::vector<std::string> write_prefixes;
  std::optional<uint32_t> lifetime_days;
  std::string client_config_path;
  std::vector<std::string> seeds;
  std::optional<uint64_t> serial;
  bool accepts_unchecked_serial = false;
  bool retire_previous = false;
  bool overwrite = false;
};

Status CheckFileIsAbsent(const std::string& path) {
  if (!fs::exists(path)) return Status();
  return Status(ErrorCode::kExists, QuoteText(path) + " already exists");
}

Status PrintIdentity(const Session& session, const Identity& identity) {
  const Principal& principal = identity.principal;
  std::vector<std::string> grant_objects;
  std::string grant_lines;
  for (const Grant& grant : principal.grants) {
    const std::string_view access = grant.access == Access::kWrite ? "write" : "read";
    grant_objects.push_back(
        fmt::format(R"({{"prefix": {}, "access": "{}"}})", FormatJsonString(grant.prefix), access));
    grant_lines += fmt::format("grant:   {} {}\n", access, FormatName(grant.prefix));
  }
  // The serial is a JSON string, because many readers round integers above 2^53.
  return session.PrintResult(
      fmt::format(
          R"({{"name": {}, "role": "{}", "serial": "{}", "expires_at_s": {}, "grants": [{}]}})",
          FormatJsonString(principal.name), GetRoleName(principal.role), identity.serial,
          identity.expires_at_s, fmt::join(grant_objects, ", ")),
      fmt::format("name:    {}\nrole:    {}\nserial:  {}\nexpires: {}\n{}",
                  FormatName(principal.name), GetRoleName(principal.role), identity.serial,
                  FormatUtcTime(identity.expires_at_s), grant_lines));
}

Status RunCreateAuthority(Session& session, const CredentialArguments& arguments) {
  RIDGEWAY_RETURN_IF_ERROR(CheckFileIsAbsent(arguments.authority_path));
  RIDGEWAY_ASSIGN_OR_RETURN(authority, CertificateAuthority::Create());
  RIDGEWAY_RETURN_IF_ERROR(authority.Save(arguments.authority_path));
  return session.PrintResult();
}

Result<Principal> GetPrincipal(Session& session, const CredentialArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(role, ParseRole(arguments.role));
  Principal principal{.name = arguments.name, .role = role};
  for (const std::string& prefix : arguments.read_prefixes) {
    principal.grants.push_back({prefix, Access::kRead});
  }
  for (const std::string& prefix : arguments.write_prefixes) {
    principal.grants.push_back({prefix, Access::kWrite});
  }
  if ((role == Role::kClient) == principal.grants.empty()) {
    return session.ReportUsageError("the client role, and no other, needs --read or --write");
  }
  return principal;
}

Status CheckOutputPaths(const CredentialArguments& arguments) {
  if (!arguments.overwrite) {
    RIDGEWAY_RETURN_IF_ERROR(CheckFileIsAbsent(arguments.credentials_path));
    RIDGEWAY_RETURN_IF_ERROR(CheckFileIsAbsent(arguments.client_config_path));
  }
  RIDGEWAY_RETURN_IF_ERROR(
      CheckFileIsReplaceable(arguments.credentials_path, FileKind::kCredentials));
  if (arguments.client_config_path.empty()) return Status();
  if (fs::weakly_canonical(fs::absolute(arguments.client_config_path)) ==
      fs::weakly_canonical(fs::absolute(arguments.credentials_path))) {
    return MakeArgumentError("--client-config and --output both name {}",
                             QuoteText(arguments.credentials_path));
  }
  return CheckFileIsReplaceable(arguments.client_config_path, FileKind::kOther);
}

Status RunIssue(Session& session, const CredentialArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(principal, GetPrincipal(session, arguments));
  if (arguments.client_config_path.empty() != arguments.seeds.empty()) {
    return session.ReportUsageError("--client-config and --seed need each other");
  }
  RIDGEWAY_RETURN_IF_ERROR(CheckSeedSyntax(arguments.seeds));
  RIDGEWAY_RETURN_IF_ERROR(CheckOutputPaths(arguments));
  RIDGEWAY_ASSIGN_OR_RETURN(authority, CertificateAuthority::Load(arguments.authority_path));
  const std::chrono::seconds lifetime = arguments.lifetime_days
                                            ? std::chrono::days(*arguments.lifetime_days)
                                            : kDefaultCredentialLifetime;
  RIDGEWAY_ASSIGN_OR_RETURN(credentials, authority.Issue(principal, lifetime));
  RIDGEWAY_RETURN_IF_ERROR(
      SaveCredentials(credentials, fs::weakly_canonical(arguments.credentials_path)));
  if (!arguments.client_config_path.empty()) {
    // Relative, so that the two files can be copied to another host together.
    const fs::path credential_path = fs::relative(
        arguments.credentials_path, fs::absolute(arguments.client_config_path).parent_path());
    RIDGEWAY_RETURN_IF_ERROR(WriteTextFile(arguments.client_config_path,
                                           FormatClientConfig(arguments.seeds, credential_path)));
  }
  return PrintIdentity(session, credentials.identity);
}

Status RunShow(Session& session, const CredentialArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(credentials, LoadCredentials(arguments.credentials_path));
  return PrintIdentity(session, credentials.identity);
}

// A serial number of another cluster would be accepted, and revoke nothing.
Status CheckSameAuthority(Session& session, const Credentials& credentials) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  RIDGEWAY_ASSIGN_OR_RETURN(own_credentials, LoadCredentials(config.credential_path));
  const auto authorities = FindPemBlocks(credentials.authorities_pem, "CERTIFICATE");
  const auto own_authorities = FindPemBlocks(own_credentials.authorities_pem, "CERTIFICATE");
  if (std::ranges::find_first_of(authorities, own_authorities) != authorities.end())
    return Status();
  return MakeArgumentError(
      "the file is from another cluster or a retired authority key; to revoke it regardless, pass "
      "--serial {}",
      credentials.identity.serial);
}

Status SendRevocation(Session& session, uint64_t serial, bool has_node_role) {
  pb::ControlRequest request;
  request.mutable_revoke_credential()->set_serial(serial);
  request.mutable_revoke_credential()->set_has_node_role(has_node_role);
  return SendAndConfirmRevocation(session, request);
}

pb::ControlRequest MakeTicketKeyRotation(bool retire_previous) {
  pb::ControlRequest request;
  request.mutable_rotate_ticket_keys()->set_retire_previous(retire_previous);
  return request;
}

// Only a node that uses `serial`, which has no checksum, shows that it is not mistyped.
Status CheckSerialIsInUse(Session& session, SerialNumber serial) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.process().certificate_serial() == serial) return Status();
  }
  return Status(ErrorCode::kNotFound,
                fmt::format("--serial {} has no checksum and no node uses it, so it may be "
                            "mistyped; run 'credentials revoke FILE', or verify the number and "
                            "pass --unchecked",
                            serial));
}

Status RevokeSerial(Session& session, SerialNumber serial, bool accepts_unchecked_serial) {
  const SerialKind kind = ClassifySerial(serial);
  if (kind == SerialKind::kInvalid) {
    return Status(ErrorCode::kNotFound,
                  fmt::format("no credentials have --serial {}; pass the exact decimal number that "
                              "'credentials issue' or 'credentials show' printed",
                              serial));
  }
  if (kind == SerialKind::kUnchecked && !accepts_unchecked_serial) {
    RIDGEWAY_RETURN_IF_ERROR(CheckSerialIsInUse(session, serial));
  }
  // An unchecked serial may be that of a former node, which has the ticket keys.
  RIDGEWAY_RETURN_IF_ERROR(SendRevocation(session, serial, kind != SerialKind::kOtherRole));
  if (kind != SerialKind::kUnchecked || !accepts_unchecked_serial) return Status();
  PrintMessage(
      fmt::format("warning: serial {} is now refused, but the cluster has no list of issued "
                  "credentials and cannot confirm that any has this serial",
                  serial));
  return Status();
}

Status RunRevoke(Session& session, const CredentialArguments& arguments) {
  if (arguments.credentials_path.empty() != arguments.serial.has_value()) {
    return session.ReportUsageError("pass either a credentials file or --serial");
  }
  if (arguments.serial) {
    return RevokeSerial(session, *arguments.serial, arguments.accepts_unchecked_serial);
  }
  RIDGEWAY_ASSIGN_OR_RETURN(credentials, LoadCredentials(arguments.credentials_path));
  RIDGEWAY_RETURN_IF_ERROR(CheckSameAuthority(session, credentials));
  const Identity& identity = credentials.identity;
  return SendRevocation(session, identity.serial, identity.principal.role == Role::kNode);
}

Status RunRotateTicketKeys(Session& session, const CredentialArguments& arguments) {
  const pb::ControlRequest request = MakeTicketKeyRotation(arguments.retire_previous);
  return arguments.retire_previous ? SendAndConfirmRevocation(session, request)
                                   : session.RunRequest(request);
}

Status RunRotateAuthority(Session& session, const CredentialArguments& arguments) {
  RIDGEWAY_ASSIGN_OR_RETURN(authority, CertificateAuthority::Load(arguments.authority_path));
  if (arguments.retire_previous) {
    if (!authority.HasPreviousKeys()) {
      return Status(
          ErrorCode::kNotFound,
          fmt::format(
              "{} has no previous key to retire; first run rotate-ca without --retire-previous",
              QuoteText(arguments.authority_path)));
    }
    authority.RetirePreviousKeys();
  } else {
    RIDGEWAY_RETURN_IF_ERROR(authority.Rotate());
  }
  // Saving would otherwise replace a symbolic link, and leave the old key in the linked file.
  RIDGEWAY_RETURN_IF_ERROR(authority.Save(fs::canonical(arguments.authority_path)));
  return session.PrintResult();
}

}  // namespace

void AddCredentialCommands(Command& root) {
  const auto arguments = std::make_shared<CredentialArguments>();
  Command group = root.AddGroup("credentials", "Issue, revoke and rotate credentials");
  const auto add_authority_command = [&](const std::string& name, const std::string& text,
                                         auto run) {
    return group.AddCommand(name, text, arguments, run)
        .AddText("--ca", arguments->authority_path, "The certificate authority's file",
                 Presence::kRequired);
  };
  add_authority_command("create-ca", "Create a certificate authority", RunCreateAuthority);
  add_authority_command("issue", "Issue credentials", RunIssue)
      .AddText("--name", arguments->name, "The holder's name", Presence::kRequired)
      .AddText("--output", arguments->credentials_path, "The new file", Presence::kRequired)
      .AddChoice("--role", arguments->role, {"client", "admin", "node"}, "Default: client")
      .AddTextList("--read", arguments->read_prefixes, "A path prefix that the client may read")
      .AddTextList("--write", arguments->write_prefixes, "A prefix that it may read and write")
      .AddInteger<uint32_t>("--days", arguments->lifetime_days, "The lifetime; default: 3650",
                            Presence::kOptional, {1, 36500})
      .AddText("--client-config", arguments->client_config_path, "Write this client.toml too")
      .AddTextList("--seed", arguments->seeds, "A node's HOST:PORT, for --client-config")
      .AddFlag("--overwrite", arguments->overwrite, "Replace existing files");
  group.AddCommand("show", "Print what a credentials file states", arguments, RunShow)
      .AddText("file", arguments->credentials_path, "A credentials file", Presence::kRequired);
  group.AddCommand("revoke", "Make the cluster refuse credentials", arguments, RunRevoke)
      .AddText("file", arguments->credentials_path, "The credentials file")
      .AddInteger<uint64_t>("--serial", arguments->serial, "Or its serial number")
      .AddFlag("--unchecked", arguments->accepts_unchecked_serial,
               "Accept a --serial of fewer than 20 digits, which has no checksum");
  group
      .AddCommand("rotate-ticket-keys", "Replace the key that seals the clients' tickets",
                  arguments, RunRotateTicketKeys)
      .AddFlag("--retire-previous", arguments->retire_previous,
               "Also refuse all earlier tickets; clients stall until they have new ones");
  add_authority_command("rotate-ca", "Replace the authority's signing key", RunRotateAuthority)
      .AddFlag("--retire-previous", arguments->retire_previous,
               "Instead, make new credentials refuse those from before the last rotation");
}

}  // namespace ridgeway
