#include <fmt/ranges.h>

#include "simulation/combinations/feature.h"

namespace ridgeway::simulation {
namespace {

// With --trace, prints each call and each change of the committed state.
class TracePrinter final : public Feature {
 public:
  using Feature::Feature;

  void ConfigureNode(size_t index, NodeOptions& options) override {
    world_.Trace("node index {} starts", index);
    options.on_fatal_error = [this, index,
                              exit_node = options.on_fatal_error](const Status& error) {
      world_.Trace("node index {} exits: {}", index, error.ToString());
      exit_node(error);
    };
  }

  void StartObserving() override {
    if (!world_.prints_trace()) return;
    world_.observer().shard_changed.Subscribe(this, &TracePrinter::PrintChange);
    world_.clients().call_ended.Subscribe([this](const CallRecord& call) {
      world_.Trace("call {} {} {} {} after {:.6f} s: {}", call.operation, call.path,
                   call.destination, call.new_objects, ToSeconds(Now() - call.start_time),
                   call.status.ToString());
    });
  }

 private:
  std::set<std::string> DescribeShard(const ShardView& shard) {
    pb::GarbageQueueHeader garbage = shard.garbage;
    garbage.clear_timestamps();
    std::set<std::string> lines = {fmt::format("term {:#x} voters {}", shard.term, shard.voters),
                                   "recovery " + shard.recovery.ShortDebugString(),
                                   "garbage " + garbage.ShortDebugString()};
    for (const auto& [id, entry] : shard.entries) {
      lines.insert(fmt::format("entry {} id {:x} size {} version {} objects {}", entry.path, id,
                               entry.size, entry.version_counter, entry.objects));
    }
    for (const pb::Partition& partition : shard.partitions)
      lines.insert("partition " + partition.ShortDebugString());
    for (const auto& [id, view] : shard.intents) {
      lines.insert(fmt::format("intent {} of {}/{} kind {} locks {} incoming {}", id,
                               view.intent.transaction().coordinator(),
                               view.intent.transaction().number(),
                               static_cast<int>(view.intent.kind_case()), view.lock_paths,
                               view.incoming_entries.size()));
    }
    for (const auto& [number, record] : shard.transactions)
      lines.insert("transaction " + record.ShortDebugString());
    return lines;
  }

  void PrintChange(const ShardView& before, const ShardView& after) {
    const auto print_difference = [&](char sign, const auto& lines, const auto& other_lines) {
      for (const std::string& line : lines) {
        if (!other_lines.contains(line))
          world_.Trace("shard {} @{} {} {}", after.id, after.index, sign, line);
      }
    };
    const std::set<std::string> old_lines = DescribeShard(before);
    const std::set<std::string> new_lines = DescribeShard(after);
    print_difference('-', old_lines, new_lines);
    print_difference('+', new_lines, old_lines);
  }
};

const FeatureRegistration<TracePrinter> kRegistration("call_trace", 1);

}  // namespace
}  // namespace ridgeway::simulation
