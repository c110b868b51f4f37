#include <list>

#include "admin/cut/cut_walker.h"
#include "base/check.h"
#include "base/errors.h"
#include "base/path.h"
#include "base/trash_path.h"
#include "protocol/change_cursor.h"
#include "protocol/change_record.h"
#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/memory_limit.h"
#include "simulation/faults/invariant_checker.h"

namespace ridgeway::simulation {
namespace {

using EntryMap = std::map<std::string, Entry>;

// The directories above a tree in the trash have no changes.
bool IsInFeed(std::string_view path) {
  if (!IsTrashPath(path)) return !IsRootPath(path);
  const std::optional<TrashPath> parsed = ParseTrashPath(path);
  return parsed && parsed->IsInTree();
}

std::string DescribeEntry(const Entry& entry) {
  return fmt::format("{{id {}, version {}, size {}, mtime {}, {} locations, {} attribute bytes}}",
                     entry.id, entry.version, entry.size, entry.mtime_ns, entry.locations.size(),
                     entry.attribute_block.size());
}

// Removes the entry `path` and all below it, and returns them by the rest of their paths.
EntryMap ExtractTree(EntryMap& entries, const std::string& path) {
  EntryMap tree;
  if (auto root = entries.extract(path)) tree[""] = std::move(root.mapped());
  for (auto item = entries.lower_bound(path + '/');
       item != entries.end() && HasPathPrefix(item->first, path); item = entries.erase(item)) {
    tree[item->first.substr(path.size())] = std::move(item->second);
  }
  return tree;
}

// Returns why `change` cannot follow the state `entries`, or an empty string.
std::string ApplyChange(const Change& change, EntryMap& entries) {
  using enum Change::Kind;
  const auto has_parent = [&](const std::string& path) {
    const std::string parent(GetParentPath(path));
    return !IsInFeed(parent) || (entries.contains(parent) && entries.at(parent).is_directory());
  };
  const auto found = entries.find(change.path);
  if (change.kind == kCreate || change.kind == kMkdir) {
    if (!has_parent(change.path)) return "its parent is missing";
    if (found != entries.end() && (change.kind == kMkdir || found->second.is_directory()))
      return "its path exists";
    entries[change.path] = change.entry;
    return {};
  }
  if (found == entries.end()) return "its path is missing";
  Entry& entry = found->second;
  const bool changes_entry =
      change.kind == kUpdate ||
      (change.kind == kRename && change.entry.is_shared() && !entry.is_shared());
  if (changes_entry ? entry.id != change.entry.id || entry.version >= change.entry.version
                    : entry != change.entry) {
    return "the entry was " + DescribeEntry(entry);
  }
  entry = change.entry;
  if (change.kind == kUpdate) return {};
  EntryMap tree = ExtractTree(entries, change.path);
  if (change.kind == kRmdir && tree.size() > 1) return "it has children";
  if (change.kind != kRename) return {};
  if (!has_parent(change.destination)) return "the parent of its destination is missing";
  if (ExtractTree(entries, change.destination).size() > 1) return "its destination has children";
  for (auto& [suffix, moved] : tree) entries[change.destination + suffix] = std::move(moved);
  return {};
}

// Replays the feed onto the entries of several cuts, which it takes as a backup does. Each change
// must fit the replayed state, and each replay must end in the final namespace.
class ChangeFeed final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    const auto record_command = [this](int increment, const CommandRecord& command) {
      if (!command.HasArgument("recover-shard") && !command.IsSubcommand("changes", "disable"))
        return;
      expiring_command_count_ += increment;
      // A request of a command that has failed may still be on its way.
      last_expiry_time_ = Now() + (command.has_succeeded() ? 0s : 10s);
    };
    world_.command_started.Subscribe(std::bind_front(record_command, 1));
    world_.command_ended.Subscribe(std::bind_front(record_command, -1));
  }

  void PrepareCluster(Actor& actor) override {
    if (random_.GenerateBool(0.7)) EnableFeed(actor);
  }

  void RunActivePhase(Actor& actor) override {
    const double disable_probability = Choose({0.0, 0.0, 0.02});
    const Duration mean_interval = Choose<Duration>({30ms, 500ms});
    auto session = CreateSession();
    while (WaitForNextAction(actor, mean_interval)) {
      if (replays_.empty()) EnableFeed(actor);
      if (random_.GenerateBool(disable_probability))
        world_.RunCommand(actor, "changes disable --timeout 2");
      // A new client has only the cursors.
      if (random_.GenerateBool(0.05)) session = CreateSession();
      if (replays_.empty() || (replays_.size() < 3 && random_.GenerateBool(0.1))) {
        if (Result<Replay> replay = ReadCut(*session); replay.ok())
          replays_.push_back(*std::move(replay));
      }
      for (Replay& replay : replays_) {
        (void)Advance(*session, replay, Choose<Duration>({0ms, 50ms}), Choose({3, 100, 10'000}));
      }
      std::erase_if(replays_, [](const Replay& replay) { return replay.has_expired; });
    }
  }

  // The trash may still be purged, so the comparison needs a cut after which nothing has changed.
  void CheckFinalState(Actor& actor) override {
    const auto session = CreateSession();
    for (Replay& replay : replays_) {
      Result<Replay> final_cut = Status(ErrorCode::kUnavailable);
      for (int attempt = 0; !replay.has_expired && !world_.has_failed(); ++attempt) {
        const Result<size_t> change_count = Advance(*session, replay, 0s, SIZE_MAX);
        if (final_cut.ok() && change_count.ok() && *change_count == 0) {
          CompareEntries(replay.entries, final_cut->entries);
          break;
        }
        if (attempt == 30)
          world_.Fail("a replay does not end: read_changes: {}; final cut: {}",
                      change_count.status().ToString(), final_cut.status().ToString());
        actor.Sleep(100ms);
        final_cut = change_count.ok() ? ReadCut(*session) : change_count.status();
      }
    }
  }

 private:
  struct Replay {
    EntryMap entries;
    std::string cursor;
    TimePoint start_time;
    TimePoint complete_time;  // It has all earlier changes.
    bool has_expired = false;
  };

  static std::unique_ptr<Session> CreateSession() {
    return std::make_unique<Session>(GlobalOptions{.config_path = "client.toml", .timeout = 2s});
  }

  void EnableFeed(Actor& actor) { world_.RunCommand(actor, "changes enable --timeout 2"); }

  Result<Replay> ReadCut(Session& session) {
    Replay replay{.start_time = Now(), .complete_time = Now()};
    RIDGEWAY_ASSIGN_OR_RETURN(cut, ClusterCut::Begin(session));
    replay.cursor = cut->pinned().change_cursor;
    if (replay.cursor.empty()) return Status(ErrorCode::kUnavailable, "the cut has no cursor");
    RIDGEWAY_RETURN_IF_ERROR(
        WalkCut(*cut, [&](std::string_view directory, std::string_view name, const Entry& entry) {
          if (std::string path = JoinPath(directory, name); IsInFeed(path))
            replay.entries[std::move(path)] = entry;
          return Status();
        }));
    return replay;
  }

  // True if a replica's buffer is full of records that follow a position of `cursor_text`.
  bool IsOverwritten(const std::string& cursor_text) {
    const pb::ChangeCursor cursor = *ParseChangeCursor(cursor_text);
    const uint64_t capacity_bytes =
        GetChangeBufferBytes(world_.GetModel<MemoryLimitModel>().limit_bytes);
    bool is_overwritten = false;
    VisitReplicas(world_.cluster(), [&](size_t, raft::Group&, const Replica& replica) {
      const ChangeBuffer& buffer = replica.state().changes;
      uint64_t first_sequence = buffer.next_sequence();
      while (first_sequence > 0 && buffer.HasRecordsFrom(first_sequence - 1)) --first_sequence;
      const size_t record_bytes = buffer.ReadRecords(first_sequence, SIZE_MAX).records().size();
      // The buffer drops whole chunks, and each chunk has unused space.
      if (record_bytes < capacity_bytes / 8 * 7) return;
      for (const pb::ChangePosition& position : cursor.positions()) {
        is_overwritten |=
            position.shard() == replica.state().shard() && position.sequence() < first_sequence;
      }
    });
    return is_overwritten;
  }

  // Returns the number of changes.
  Result<size_t> Advance(Session& session, Replay& replay, Duration timeout, size_t limit) {
    RIDGEWAY_ASSIGN_OR_RETURN(client, session.GetClient());
    const TimePoint call_time = Now();
    Result<ChangeBatch> batch =
        client->ReadChanges(replay.cursor, {.timeout = timeout, .limit = limit});
    if (batch.code() == ErrorCode::kCursorExpired) {
      replay.has_expired = true;
      // Only a replica's start or a full buffer loses records.
      if (expiring_command_count_ == 0 && last_expiry_time_ < replay.start_time &&
          world_.observer().last_transition_time() < replay.complete_time &&
          !IsOverwritten(replay.cursor)) {
        world_.Fail("a cursor has expired without a cause: {}", batch.status().ToString());
      }
    } else if (!batch.ok() && batch.code() != ErrorCode::kUnavailable) {
      world_.Fail("read_changes has failed: {}", batch.status().ToString());
    }
    RIDGEWAY_RETURN_IF_ERROR(batch.status());
    for (const Change& change : batch->changes) {
      const std::string description =
          fmt::format("{} {} {} {}", GetChangeName(change.kind), change.path, change.destination,
                      DescribeEntry(change.entry));
      world_.Trace("the feed has {}", description);
      if (const std::string problem = ApplyChange(change, replay.entries); !problem.empty())
        world_.Fail("the feed has {}, but {}", description, problem);
      const bool may_be_implicit =
          IsTrashPath(change.path) ||
          (change.kind == Change::Kind::kUpdate && change.entry.is_shared());
      if (change.credential.empty() && !may_be_implicit)
        world_.Fail("the feed has {} without a credential", description);
    }
    replay.cursor = std::move(batch->cursor);
    if (batch->changes.size() < (timeout == 0s ? limit : 1)) replay.complete_time = call_time;
    return batch->changes.size();
  }

  void CompareEntries(const EntryMap& replayed, const EntryMap& expected) {
    RIDGEWAY_COVER("combination.feed_replayed");
    const auto [left, right] = std::ranges::mismatch(replayed, expected);
    const auto describe = [](const auto& item, const EntryMap& entries) {
      return item == entries.end() ? "nothing" : item->first + ' ' + DescribeEntry(item->second);
    };
    if (left == replayed.end() && right == expected.end()) return;
    world_.Fail("a replay of the feed has {} where the namespace has {}", describe(left, replayed),
                describe(right, expected));
  }

  std::list<Replay> replays_;
  int expiring_command_count_ = 0;  // Of those that run.
  TimePoint last_expiry_time_ = TimePoint::min();
};

const FeatureRegistration<ChangeFeed> kRegistration("change_feed", 0.5);

}  // namespace
}  // namespace ridgeway::simulation
