#include "cli/commands/lost_seals.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "runtime/cluster_time.h"

namespace ridgeway {
namespace {

// Inverts QuoteText.
std::optional<std::string> UnquoteText(std::string_view quoted_text) {
  if (quoted_text.size() < 2) return std::nullopt;
  std::string text;
  for (std::string_view rest = quoted_text.substr(1, quoted_text.size() - 2); !rest.empty();) {
    // In C, a hexadecimal escape would include the digits that follow it.
    const size_t size = rest.starts_with("\\x")   ? 4
                        : rest.starts_with("\\u") ? 6
                        : rest.starts_with('\\')  ? 2
                                                  : 1;
    std::string bytes;
    if (!absl::CUnescape(std::string(rest.substr(0, size)), &bytes)) return std::nullopt;
    text += bytes;
    rest.remove_prefix(std::min(size, rest.size()));
  }
  return text;
}

// Returns the newest event that has sealed or unsealed each path, by the quoted path.
Result<std::map<std::string, pb::Event>> ReadSealEvents(Session& session) {
  std::map<std::string, pb::Event> events;
  pb::ControlRequest request;
  request.mutable_events();
  while (true) {
    RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
    const auto& page = reply.events().events();
    for (auto event = page.rbegin(); event != page.rend(); ++event) {
      if (event->kind() == "tree_sealed" || event->kind() == "tree_unsealed")
        events.try_emplace(event->description(), *event);
    }
    if (!reply.events().has_older_events() || page.empty()) return events;
    request.mutable_events()->set_before_sequence(page[0].sequence());
  }
}

bool IsInLostTime(const recovery::ReconciliationReport& report, std::string_view path,
                  int64_t wall_time_us) {
  return std::ranges::any_of(report.shards, [&](const auto& item) {
    const auto has_path = [&](const std::string& prefix) { return HasPathPrefix(path, prefix); };
    return wall_time_us >= item.second.last_write_time_us - kMaxClockSkew / 1us &&
           std::ranges::any_of(item.second.prefixes, has_path);
  });
}

}  // namespace

Status AddLostSeals(Session& session, recovery::ReconciliationReport& report) {
  RIDGEWAY_ASSIGN_OR_RETURN(events, ReadSealEvents(session));
  std::vector<std::string> paths;
  for (const auto& [quoted_path, event] : events) {
    std::optional<std::string> path = UnquoteText(quoted_path);
    if (path && event.kind() == "tree_sealed" && IsInLostTime(report, *path, event.wall_time_us()))
      paths.push_back(*std::move(path));
  }
  RIDGEWAY_ASSIGN_OR_RETURN(client, session.OpenLongPathClient());
  const std::vector<Result<Entry>> entries = client->LookupMany(paths);
  for (size_t index = 0; index < paths.size(); ++index) {
    const Result<Entry>& entry = entries[index];
    if (entry.code() == ErrorCode::kNotFound || entry.code() == ErrorCode::kNotDirectory) continue;
    RIDGEWAY_RETURN_IF_ERROR(entry.status());
    if (entry->is_directory() && !entry->GetSealId())
      report.findings.emplace(recovery::Finding::kUnsealed, paths[index]);
  }
  return {};
}

}  // namespace ridgeway
