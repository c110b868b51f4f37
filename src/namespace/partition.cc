#include "namespace/partition.h"

#include <algorithm>

#include "base/check.h"
#include "base/path.h"

namespace ridgeway {

BoundaryList DiffBoundaries(const BoundaryMap& known, const BoundaryMap& current) {
  BoundaryList changes;
  for (const auto& [relative_path, boundary] : known) {
    if (!current.contains(relative_path)) changes.Add()->set_relative_path(relative_path);
  }
  for (const auto& [relative_path, boundary] : current) {
    const auto previous = known.find(relative_path);
    if (previous != known.end() && previous->second.directory_id == boundary.directory_id &&
        std::ranges::equal(previous->second.hints.fragments(), boundary.hints.fragments())) {
      continue;
    }
    pb::Boundary& change = *changes.Add();
    change.set_relative_path(relative_path);
    change.set_directory_id(boundary.directory_id);
    boundary.hints.AppendTo(*change.mutable_hints());
  }
  return changes;
}

void ApplyBoundaryChanges(const BoundaryList& changes, BoundaryMap& boundaries) {
  for (const pb::Boundary& change : changes) {
    if (change.directory_id() == 0) {
      boundaries.erase(change.relative_path());
    } else {
      boundaries[change.relative_path()] = {change.directory_id(), FragmentMap(change.hints())};
    }
  }
}

Partition Partition::FromProto(const pb::Partition& message) {
  Partition partition{.prefix = message.route().prefix(),
                      .directory_id = message.route().directory_id(),
                      .directory_key = message.directory_key(),
                      .mtime_ns = message.mtime_ns(),
                      .range = GetRange(message.route()),
                      .version = message.route().version(),
                      .created_by_rename = message.created_by_rename(),
                      .outgoing = {message.export_transaction(), message.export_effect_count(),
                                   message.export_held()},
                      .nesting_bytes = static_cast<uint16_t>(message.nesting_bytes()),
                      .directory_update_count = message.directory_update_count(),
                      .directory_attribute_block = message.directory_attribute_block(),
                      .seal_id = message.seal_id()};
  ApplyBoundaryChanges(message.boundaries(), partition.boundaries);
  if (message.has_quota()) partition.quota = message.quota();
  return partition;
}

pb::Partition Partition::ToProto(ShardId shard) const {
  pb::Partition message = ToProtoWithoutBoundaries(shard);
  *message.mutable_boundaries() = DiffBoundaries({}, boundaries);
  return message;
}

pb::Partition Partition::ToProtoWithoutBoundaries(ShardId shard) const {
  pb::Partition message;
  *message.mutable_route() = GetRoute(shard);
  message.set_directory_key(directory_key);
  message.set_mtime_ns(mtime_ns);
  message.set_created_by_rename(created_by_rename);
  message.set_export_transaction(outgoing.transaction);
  message.set_export_effect_count(outgoing.effect_count);
  message.set_export_held(outgoing.held);
  message.set_nesting_bytes(nesting_bytes);
  message.set_directory_update_count(directory_update_count);
  message.set_directory_attribute_block(directory_attribute_block);
  message.set_seal_id(seal_id);
  if (quota) *message.mutable_quota() = *quota;
  return message;
}

pb::Quota Partition::DescribeQuota() const {
  pb::Quota message;
  message.set_path(prefix);
  *message.mutable_limits() = quota->limits();
  return message;
}

pb::Route Partition::GetRoute(ShardId shard) const {
  pb::Route route;
  route.set_prefix(prefix);
  route.set_directory_id(directory_id);
  SetFragment({range, shard, version}, route);
  return route;
}

Boundary& Partition::GetBoundary(std::string_view path) {
  const auto found = boundaries.find(GetRelativePath(path, prefix));
  RIDGEWAY_CHECK(found != boundaries.end());
  return found->second;
}

void Partition::AddBoundary(std::string_view path, Boundary boundary) {
  RIDGEWAY_CHECK(boundaries.emplace(GetRelativePath(path, prefix), std::move(boundary)).second);
}

void Partition::RemoveBoundary(std::string_view path) {
  RIDGEWAY_CHECK(boundaries.erase(std::string(GetRelativePath(path, prefix))) == 1);
}

bool Partition::HasBoundaryBelow(std::string_view path) const {
  const std::string start = std::string(GetRelativePath(path, prefix)) + '/';
  const auto first = boundaries.lower_bound(start);
  return first != boundaries.end() && first->first.starts_with(start);
}

}  // namespace ridgeway
