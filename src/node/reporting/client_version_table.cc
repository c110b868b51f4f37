#include "node/reporting/client_version_table.h"

#include <algorithm>
#include <tuple>

namespace ridgeway {
namespace {

// Between two collections. Clients of the newest version may take only half, so that they cannot
// hide those that an operator looks for.
constexpr size_t kMaxRecordCount = 1024;

auto GetSortKey(const pb::ClientVersion* client) {
  return std::tuple(client->feature_version(), -client->last_seen_at_s(),
                    std::string_view(client->credential()));
}

}  // namespace

void ClientVersionTable::MarkSeen(const ClientOrigin& origin) {
  last_key_.first = origin.principal->name;
  last_key_.second = origin.feature_version;
  const size_t max_count = kMaxRecordCount / (origin.feature_version < kFeatureVersion ? 1 : 2);
  if (records_.size() < max_count || records_.contains(last_key_)) {
    records_[last_key_].has_new_frame = true;
  }
}

pb::RecentClients ClientVersionTable::CollectClients(TimePoint now, Duration wall_time) {
  last_key_ = {};
  pb::RecentClients list;
  for (auto& [key, record] : records_) {
    if (record.has_new_frame) record = {.last_seen = now, .last_seen_at_s = wall_time / 1min * 60};
    if (now - record.last_seen >= kRetention) continue;
    pb::ClientVersion& client = *list.add_clients();
    client.set_credential(key.first);
    client.set_feature_version(key.second);
    client.set_last_seen_at_s(record.last_seen_at_s);
  }
  list = MergeClientLists({&list}, kMaxReportedCount);
  if (list.is_truncated()) truncated_until_ = now + kRetention;
  list.set_is_truncated(now < truncated_until_);

  auto all_records = std::exchange(records_, {});
  for (const pb::ClientVersion& client : list.clients()) {
    records_.insert(all_records.extract(Key(client.credential(), client.feature_version())));
  }
  return list;
}

pb::RecentClients MergeClientLists(const std::vector<const pb::RecentClients*>& lists,
                                   int max_count) {
  absl::flat_hash_map<std::pair<std::string_view, uint32_t>, const pb::ClientVersion*> latest;
  for (const pb::RecentClients* list : lists) {
    for (const pb::ClientVersion& client : list->clients()) {
      const pb::ClientVersion*& known = latest[{client.credential(), client.feature_version()}];
      if (known == nullptr || known->last_seen_at_s() < client.last_seen_at_s()) known = &client;
    }
  }
  std::vector<const pb::ClientVersion*> clients;
  for (const auto& [key, client] : latest) clients.push_back(client);
  std::ranges::sort(clients, {}, GetSortKey);
  pb::RecentClients result;
  result.set_is_truncated(std::ranges::any_of(lists, &pb::RecentClients::is_truncated) ||
                          std::ssize(clients) > max_count);
  clients.resize(std::min<size_t>(clients.size(), max_count));
  for (const pb::ClientVersion* client : clients) *result.add_clients() = *client;
  return result;
}

}  // namespace ridgeway
