#include "simulation/combinations/state_observer.h"

#include "base/path.h"
#include "namespace/relative_paths.h"
#include "raft/incarnation.h"
#include "shard/state/shard_state.h"

namespace ridgeway::simulation {
namespace {

EntryView MakeEntryView(std::string_view path, const Entry& entry) {
  EntryView view{std::string(path), entry.is_directory(), entry.size, entry.version,
                 entry.is_shared()};
  for (const Location& location : entry.locations) {
    if (location.server == kTrackedServer) view.objects.push_back(location.object);
  }
  return view;
}

bool IsViewOf(const EntryView& view, std::string_view path, const Entry& entry) {
  auto object = view.objects.begin();
  for (const Location& location : entry.locations) {
    if (location.server != kTrackedServer) continue;
    if (object == view.objects.end() || *object++ != location.object) return false;
  }
  return object == view.objects.end() && view.path == path && view.size == entry.size &&
         view.version_counter == entry.version && view.is_shared == entry.is_shared() &&
         view.is_directory == entry.is_directory();
}

void MarkAllEntriesChanged(const ShardView& before, ShardView& after) {
  std::set<EntryId> ids;
  for (const auto& [id, entry] : before.entries) ids.insert(id);
  for (const auto& [id, entry] : after.entries) ids.insert(id);
  after.changed_ids.assign(ids.begin(), ids.end());
}

void ReadQueuedObjects(const ShardState& state, uint64_t first_sequence, ShardView& view) {
  const auto add_objects = [&](uint64_t sequence, std::span<const Location> locations) {
    for (const Location& location : locations) {
      if (location.server == kTrackedServer) view.queued_objects[sequence] = location.object;
      ++sequence;
    }
    return true;
  };
  state.name_space.store().garbage_queue().Scan(first_sequence, UINT64_MAX, state.name_space.tree(),
                                                add_objects);
}

IntentView ReadIntent(const pb::Intent& intent, const EntryTree& tree) {
  IntentView view{intent};
  const bool is_cut = intent.has_subtree() && intent.subtree().action() == pb::SubtreeIntent::PIN;
  if (!is_cut && !intent.has_staged()) {
    for (const std::string_view path : GetLockPaths(intent)) view.lock_paths.emplace_back(path);
  }
  const pb::ImportIntent& staged =
      intent.has_staged() ? intent.staged() : intent.destination().staged();
  const std::string& path =
      intent.has_staged() ? staged.prepared().route().prefix() : intent.destination().path();
  if (path.empty()) return view;
  const auto add_entry = [&](const auto&, const StoredEntry& entry) {
    view.incoming_entries.emplace(entry.attributes.id, MakeEntryView(path, entry.attributes));
    return true;
  };
  RIDGEWAY_CHECK(VisitEntryBatch(intent.destination().entries(), add_entry).ok());
  RIDGEWAY_CHECK(VisitEntryBatch(staged.inline_entries(), add_entry).ok());
  if (staged.has_root() && !staged.has_inline_entries()) {
    VisitRelativePaths(
        tree,
        {staged.root().directory_key(), {staged.root().first_hash(), staged.root().last_hash()}},
        add_entry);
  }
  return view;
}

}  // namespace

bool IntentView::LocksPath(std::string_view path) const {
  return std::ranges::any_of(
      lock_paths, [&](const std::string& lock_path) { return HasPathPrefix(path, lock_path); });
}

TimePoint ShardView::GetEarliestDecisionTime(TimePoint now) const {
  for (const auto& [intent_id, intent] : intents) {
    if (!intent.lock_paths.empty()) return intent.prepare_time;
  }
  return now;
}

bool ShardView::HasLockOn(std::string_view path) const {
  return std::ranges::any_of(intents,
                             [&](const auto& item) { return item.second.LocksPath(path); });
}

std::vector<std::pair<EntryId, const EntryView&>> ShardView::SelectEntries(
    const std::vector<EntryId>& ids) const {
  std::vector<std::pair<EntryId, const EntryView&>> selected;
  for (const EntryId entry_id : ids) {
    if (const auto entry = entries.find(entry_id); entry != entries.end())
      selected.emplace_back(entry_id, entry->second);
  }
  return selected;
}

void StateObserver::PollReplicas() {
  uint64_t checksum = 0;
  uint64_t led_shard_mask = 0;
  for (size_t index = 0; index < cluster_.GetNodeCount(); ++index) {
    ClusterMember* node = cluster_.FindMember(index);
    if (node == nullptr) continue;
    checksum = checksum * 31 + node->id();
    for (const auto& [id, member] : node->replicas().members()) {
      if (member->replica == nullptr) continue;
      const raft::Group& group = *member->group;
      const ShardState& state = member->replica->state();
      if (group.IsLeader()) {
        checksum = (checksum * 31 + id) * 31 + 2 * group.GetTerm() + state.recovery.is_offline();
        led_shard_mask |= uint64_t{1} << id;
      }
      const ShardView& view = shards_[id];
      const uint64_t incarnation = state.recovery.incarnation();
      // A survivor applies the end of its old log before the first entry of its incarnation.
      if (std::pair(incarnation, group.GetAppliedIndex()) >
              std::pair(view.incarnation(), view.index) &&
          incarnation == raft::GetIncarnation(group.GetTerm())) {
        UpdateShard(node->id(), group, state);
      }
    }
  }
  led_shard_mask_ = led_shard_mask;
  if (std::exchange(topology_checksum_, checksum) != checksum) {
    last_transition_time_ = simulator_.Now();
  }
}

void StateObserver::UpdateShard(NodeId node, const raft::Group& group, const ShardState& state) {
  ShardView& view = shards_[state.shard()];
  ShardView previous = std::exchange(
      view, {.id = state.shard(),
             .index = group.GetAppliedIndex(),
             .term = group.GetTerm(),
             .node = node,
             .voters = group.GetMembership().voters,
             .recovery = state.recovery,
             .garbage = state.name_space.store().garbage_queue().header(),
             .candidate_count = state.name_space.store().candidate_queue().location_count(),
             .transactions = state.transactions});
  EntryCache& cache = entry_caches_[view.id];
  view.entries.swap(previous.entries);
  previous.entries.swap(cache.previous_entries);
  UpdateEntries(state, cache, view);
  if (previous.is_offline() || view.is_offline() || previous.incarnation() != view.incarnation())
    MarkAllEntriesChanged(previous, view);
  ReadQueuedObjects(state, previous.garbage.next_sequence(), view);
  for (const auto& [id, intent] : state.intents.intents()) {
    IntentView& intent_view = view.intents[id] = ReadIntent(intent, state.name_space.tree());
    intent_view.prepare_time =
        previous.intents.contains(id) ? previous.intents.at(id).prepare_time : simulator_.Now();
  }
  shard_changed.Emit(previous, view);
  cache.previous_entries.swap(previous.entries);
  for (const EntryId id : view.changed_ids) cache.previous_entries.erase(id);
  for (const auto& [id, entry] : view.SelectEntries(view.changed_ids))
    cache.previous_entries.emplace(id, entry);
}

void StateObserver::UpdateEntries(const ShardState& state, EntryCache& cache, ShardView& view) {
  const uint64_t step = ++step_count_;
  size_t visited_count = 0;
  const auto visit_entry = [&](std::string_view path, const Entry& entry) {
    EntryCache::Slot& slot = cache.slots[entry.id];
    if (std::exchange(slot.step, step) == step) return;
    ++visited_count;
    if (slot.entry != nullptr && IsViewOf(*slot.entry, path, entry)) return;
    slot.entry = &(view.entries[entry.id] = MakeEntryView(path, entry));
    view.changed_ids.push_back(entry.id);
  };
  std::vector<Partition*> partitions = state.name_space.partitions().FindBelow("/");
  std::ranges::copy(state.name_space.partitions().FindBelow(kTrashPath),
                    std::back_inserter(partitions));
  for (const Partition* partition : partitions) {
    view.partitions.push_back(partition->ToProto(view.id));
    std::string path = IsRootPath(partition->prefix) ? "/" : partition->prefix + "/";
    VisitRelativePaths(
        state.name_space.tree(), {partition->directory_key, partition->range},
        [&, prefix_bytes = path.size()](std::string_view relative_path, const StoredEntry& entry) {
          visit_entry(path.erase(prefix_bytes).append(relative_path), entry.attributes);
        });
  }
  if (visited_count < cache.slots.size()) {
    absl::erase_if(cache.slots, [&](const auto& item) {
      if (item.second.step == step) return false;
      view.entries.erase(item.first);
      view.changed_ids.push_back(item.first);
      return true;
    });
  }
  std::ranges::sort(view.changed_ids);
}

void StateObserver::DropShardsAbove(ShardId last_shard) {
  while (shards_.rbegin()->first > last_shard) {
    ShardView& view = shards_.rbegin()->second;
    const ShardView previous = std::exchange(view, {.id = shards_.rbegin()->first});
    view.recovery.set_incarnation(previous.incarnation() + 1);
    MarkAllEntriesChanged(previous, view);
    shard_changed.Emit(previous, view);
    entry_caches_.erase(view.id);
    shards_.erase(std::prev(shards_.end()));
  }
}

void StateObserver::VisitEntries(
    absl::FunctionRef<void(const ShardView&, EntryId, const EntryView&)> visit) const {
  for (const auto& [shard_id, shard] : shards_) {
    for (const auto& [id, entry] : shard.entries) visit(shard, id, entry);
  }
}

std::map<ObjectId, std::vector<std::string>> StateObserver::FindSharedObjects() const {
  std::map<ObjectId, std::vector<std::string>> owner_paths;
  std::set<ObjectId> unmarked_objects;
  std::set<EntryId> ids;  // During a rename, two shards can have one entry.
  VisitEntries([&](const ShardView&, EntryId id, const EntryView& entry) {
    if (!ids.insert(id).second) return;
    for (const ObjectId object : entry.objects) owner_paths[object].push_back(entry.path);
    if (!entry.is_shared) unmarked_objects.insert(entry.objects.begin(), entry.objects.end());
  });
  std::erase_if(owner_paths, [&](const auto& item) {
    return item.second.size() == 1 || !unmarked_objects.contains(item.first);
  });
  return owner_paths;
}

bool StateObserver::HasCopyOf(EntryId id) const {
  for (const auto& [shard_id, shard] : shards_) {
    if (shard.entries.contains(id)) return true;
    for (const auto& [intent_id, intent] : shard.intents) {
      if (intent.incoming_entries.contains(id)) return true;
    }
  }
  return false;
}

bool StateObserver::IsCommitted(ShardId participant, const IntentView& intent) const {
  const pb::TransactionId& id = intent.intent.transaction();
  const auto coordinator = shards_.find(id.coordinator());
  if (coordinator == shards_.end()) return false;
  const auto record = coordinator->second.transactions.find(id.number());
  if (record == coordinator->second.transactions.end() || !record->second.committed()) return false;
  return std::ranges::any_of(record->second.participants(), [&](const pb::Participant& named) {
    return named.shard() == participant &&
           std::ranges::count(named.intent_ids(), intent.intent.id()) > 0;
  });
}

bool StateObserver::IsServing(ShardId shard) const {
  return (led_shard_mask_ >> shard & 1) != 0 && shards_.contains(shard) &&
         !shards_.at(shard).is_offline();
}

bool StateObserver::AreAllShardsServing() const {
  return std::ranges::all_of(shards_, [&](const auto& item) { return IsServing(item.first); });
}

}  // namespace ridgeway::simulation
