#include "shard/migration/fragment_handover.h"

#include <algorithm>

#include "base/coverage.h"
#include "shard/migration/inline_entries.h"

namespace ridgeway {
namespace {

// About as long as the handover takes, so that one reply is enough for a client to hold its writes.
Duration GetClientHoldTime(const ShardContext& context) {
  return std::clamp<Duration>(8 * context.node.caller.GetRoundTrip(), 10ms, 150ms);
}

}  // namespace

FragmentHandover::FragmentHandover(const Dependencies& dependencies, std::string path,
                                   FragmentPlan plan, bool may_move_inline,
                                   absl::AnyInvocable<void(const Outcome&)> done)
    : dependencies_(dependencies),
      loop_(dependencies.context.loop),
      path_(std::move(path)),
      start_(loop_.Now()),
      is_inline_(may_move_inline &&
                 CanMoveInline(dependencies.context.state.name_space, path_, plan.fragments)),
      fallback_destinations_(std::move(plan.fallback_destinations)),
      done_(std::move(done)),
      pending_count_(plan.fragments.size()),
      hold_timer_(loop_) {
  announcement_.set_path(path_);
  announcement_.set_source(dependencies.context.state.shard());
  if (is_inline_) {
    dependencies_.writes.FreezeDirectory(path_);
    dependencies_.writes.FlushBatch();
    hold_timer_.Start(Migration::kMaxHoldTime, [this] { EndHold(); });
    announcement_.set_client_hold_ms(GetClientHoldTime(dependencies.context) / 1ms);
    Announce();
  } else {
    RIDGEWAY_COVER("migration.large_directory_split");
  }
  Export(plan.fragments);
}

// A fragment may grow fourfold through the writes that are in the log already.
bool FragmentHandover::CanMoveInline(const Namespace& name_space, std::string_view path,
                                     const std::vector<Fragment>& fragments) {
  const size_t max_bytes = kMaxInlineBytes / std::max<size_t>(fragments.size(), 4);
  return std::ranges::all_of(fragments, [&](const Fragment& fragment) {
    const Resolution directory = name_space.Resolve({path, fragment.range.first});
    return directory.found() &&
           EncodeInlineEntries(name_space.tree(), {directory.directory_key, fragment.range},
                               max_bytes);
  });
}

void FragmentHandover::Export(const std::vector<Fragment>& fragments) {
  pb::ShardCommand command;
  pb::SplitAndExport& request = *command.mutable_split_and_export();
  request.set_path(path_);
  request.set_is_inline(is_inline_);
  request.set_is_version_5(true);
  for (const Fragment& fragment : fragments) SetFragment(fragment, *request.add_fragments());
  dependencies_.commands.Run(
      command, guard_.Wrap(std::bind_front(&FragmentHandover::OnExportsBegun, this, fragments)));
}

void FragmentHandover::OnExportsBegun(const std::vector<Fragment>& fragments,
                                      const pb::ShardReply& reply) {
  for (int index = 0; index < std::ssize(fragments); ++index) {
    if (index >= reply.transaction_numbers_size() || reply.transaction_numbers(index) == 0) {
      FinishFragment(reply.message());
      continue;
    }
    const uint64_t number = reply.transaction_numbers(index);
    if (outcome_.first_transaction_number == 0) outcome_.first_transaction_number = number;
    const pb::Route& route = dependencies_.context.state.transactions.at(number).migration();
    dependencies_.coordinator.StartMigration(
        number, guard_.Wrap(std::bind_front(&FragmentHandover::OnMigrationDecided, this, route)));
  }
}

void FragmentHandover::OnMigrationDecided(const pb::Route& route, const Status& status) {
  if (status.ok()) {
    pb::Route& moved = *announcement_.add_fragments() = route;
    moved.clear_prefix();
    moved.set_version(route.version() + 1);
    announce_task_.Schedule();
    outcome_.directory_id = route.directory_id();
    ++outcome_.moved_count;
    return FinishFragment({});
  }
  // A second hold after one that has timed out would keep the fragment's writes waiting too long.
  if (fallback_destinations_.empty() || loop_.Now() - start_ > Migration::kMaxHoldTime / 2) {
    return FinishFragment(status.message());
  }
  RIDGEWAY_COVER("shard.handover_uses_fallback");
  const ShardId destination = fallback_destinations_.back();
  fallback_destinations_.pop_back();
  Export({{GetRange(route), destination}});
}

void FragmentHandover::FinishFragment(std::string_view error) {
  if (!error.empty()) outcome_.error = error;
  if (--pending_count_ > 0) return;
  EndHold();
  outcome_.duration = loop_.Now() - start_;
  done_(outcome_);
}

void FragmentHandover::EndHold() {
  hold_timer_.Cancel();
  dependencies_.writes.ResumeDirectory(path_);
  if (announcement_.client_hold_ms() == 0) return;
  announcement_.clear_client_hold_ms();
  announce_task_.Schedule();
}

void FragmentHandover::Announce() {
  dependencies_.context.node.announce_routes(announcement_);
  announcement_.clear_fragments();
}

}  // namespace ridgeway
