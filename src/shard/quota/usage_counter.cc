#include "shard/quota/usage_counter.h"

#include "namespace/quota.h"

namespace ridgeway {
namespace {

// A pause is three times as long as its count, but must not delay enforcement by more than this.
constexpr Duration kMaxPause = 500ms;

struct Count {
  EntryTree tree;
  std::vector<EntryRange> partitions;
  pb::ShardCommand command;  // Has a correction for each of `partitions`.
};

void AddPartition(const Partition& partition, Count& count) {
  count.partitions.push_back({partition.directory_key, partition.range});
  pb::UsageCorrection& correction = *count.command.mutable_quota()->add_corrections();
  correction.set_directory_id(partition.directory_id);
  correction.set_first_hash(partition.range.first);
  correction.set_version(partition.version);
  correction.set_uncounted_change_count(partition.quota->uncounted_change_count());
  (-Usage::FromProto(partition.quota->usage())).CopyTo(*correction.mutable_difference());
}

void CountPartitions(Count& count) {
  auto entries = count.partitions.begin();
  for (pb::UsageCorrection& correction : *count.command.mutable_quota()->mutable_corrections()) {
    (Usage::FromProto(correction.difference()) + CountUsage(count.tree, *entries++).value())
        .CopyTo(*correction.mutable_difference());
  }
  count.tree = EntryTree();  // Frees the old pages on this thread.
}

}  // namespace

void UsageCounter::StartCount() {
  const TimePoint start_time = context_.loop.Now();
  if (is_counting_ || start_time < next_start_time_) return;
  const Namespace& name_space = context_.state.name_space;
  std::shared_ptr<Count> count;
  name_space.partitions().VisitBelow("/", [&](const Partition& partition) {
    if (!partition.quota || partition.quota->is_exact()) return;
    if (!count) count = std::make_shared<Count>(Count{name_space.tree()});
    AddPartition(partition, *count);
  });
  if (!count) return;
  is_counting_ = true;
  ++context_.metrics.quota_recount_count;
  auto propose = [this, count, start_time] {
    const TimePoint now = context_.loop.Now();
    next_start_time_ = now + std::min(3 * (now - start_time), kMaxPause);
    commands_.Run(count->command, [this](const pb::ShardReply&) { is_counting_ = false; });
  };
  context_.loop.RunInBackground(
      BackgroundExecutor::kScan, [count] { CountPartitions(*count); }, guard_.Wrap(propose));
}

}  // namespace ridgeway
