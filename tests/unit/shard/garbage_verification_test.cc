#include <fmt/format.h>
#include <gmock/gmock.h>

#include "namespace/shared_files.h"
#include "protocol/garbage_messages.h"
#include "shard/garbage/holder_scan.h"
#include "shard/garbage/verification_job.h"
#include "shard/state/apply_command.h"

namespace ridgeway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Objects = std::vector<uint64_t>;

class VerificationStateTest : public testing::Test {
 protected:
  VerificationStateTest() {
    state_.feature_version = kVerifiedGarbageFeatureVersion;
    Configure(/*is_enabled=*/true);
  }

  EntryStore& store() { return state_.name_space.store(); }
  const pb::GarbageQueueHeader& header() { return store().garbage_queue().header(); }

  ErrorCode Apply(const pb::GarbageCommand& command) {
    return static_cast<ErrorCode>(ApplyGarbageCommand(state_, command).reply.error());
  }

  void Configure(bool is_enabled) {
    pb::GarbageCommand command;
    command.mutable_configure()->set_version(header().settings().version() + 1);
    command.mutable_configure()->set_enabled(is_enabled);
    Apply(command);
  }

  void Execute(Operation operation, const std::string& path, const Objects& objects = {}) {
    Request request{.operation = operation, .has_locations = !objects.empty()};
    request.path = path;
    for (const uint64_t object : objects) request.locations.push_back({7, object});
    ASSERT_EQ(state_.executor.Execute(request, {}).result.error, ErrorCode::kOk);
  }

  void ReleaseObjects(const Objects& objects) {
    Execute(Operation::kCreate, "/released", objects);
    Execute(Operation::kDelete, "/released");
  }

  // Makes a tree with one nested file unreachable.
  void DiscardTree(GarbageKind kind, uint64_t object) {
    Execute(Operation::kMkdir, "/tree");
    Execute(Operation::kMkdir, "/tree/nested");
    Execute(Operation::kCreate, "/tree/nested/file", {object});
    EntrySlot slot;
    state_.name_space.FindEntry("/tree", slot);
    state_.name_space.EraseEntry(slot);
    store().AddGarbage(kind, {slot.entry.children_key});
  }

  // Sorted.
  Objects ListHolders(uint64_t first_sequence, int* page_count = nullptr) {
    HolderScan scan(state_.name_space);
    scan.SkipQueueEntries(first_sequence);
    Objects objects;
    const auto add_objects = [&](std::span<const Location> locations, std::optional<uint64_t>) {
      for (const Location& location : locations) objects.push_back(location.object);
      return true;
    };
    while (scan.ScanPage(add_objects)) {
      if (page_count != nullptr) ++*page_count;
    }
    std::ranges::sort(objects);
    return objects;
  }

  pb::GarbageCommand MakeBegin(uint64_t id) {
    pb::GarbageCommand command;
    pb::BeginVerification& begin = *command.mutable_begin_verification();
    begin.set_id(id);
    begin.set_due_end(header().next_sequence());
    begin.set_settings_version(header().settings().version());
    begin.set_suspension_count(header().suspension_count());
    return command;
  }

  ErrorCode Finish(uint64_t id, uint64_t first, uint64_t end, const std::string& held_bits = "") {
    pb::GarbageCommand command;
    pb::FinishVerification& finish = *command.mutable_finish_verification();
    finish.set_id(id);
    finish.mutable_page()->set_first(first);
    finish.mutable_page()->set_end(end);
    finish.set_held_bits(held_bits);
    return Apply(command);
  }

  void RaiseDeliverableEnd(uint64_t end) {
    pb::GarbageCommand command;
    command.set_raise_deliverable_end(end);
    Apply(command);
  }

  ShardState state_{kFirstShard, 7};
};

TEST_F(VerificationStateTest, HoldersAreWhatWillQueueItsLocations) {
  Execute(Operation::kCreate, "/live", {1});
  DiscardTree(GarbageKind::kReleased, 2);
  DiscardTree(GarbageKind::kRemoved, 100);
  DiscardTree(GarbageKind::kMigrated, 101);
  Entry shared{.locations = {{7, 3}}};
  MarkShared(shared);
  store().QueueLocations(shared, {});
  ReleaseObjects({102, 103, 4});
  EXPECT_THAT(ListHolders(/*first_sequence=*/2), ElementsAre(1, 2, 3, 4));
}

TEST_F(VerificationStateTest, PagesVisitEachHolderOnce) {
  Objects expected;
  const auto generate_objects = [&](size_t count) {
    Objects objects(count);
    for (uint64_t& object : objects) object = expected.emplace_back(expected.size());
    return objects;
  };
  for (int index = 0; index < 20'000; ++index) {
    const std::string directory = fmt::format("/{}", index);
    Execute(Operation::kMkdir, directory);
    Execute(Operation::kCreate, directory + "/file", generate_objects(1 + index % 30));
    Execute(Operation::kCreate, directory + ".file", generate_objects(1));
  }
  for (int index = 0; index < 600; ++index) ReleaseObjects(generate_objects(1000));
  int page_count = 0;
  EXPECT_TRUE(ListHolders(0, &page_count) == expected);
  EXPECT_GE(page_count, 5);
}

TEST_F(VerificationStateTest, HeldCandidatesMoveToTheQueueUnlessOneIsGone) {
  Entry shared;
  MarkShared(shared);
  for (uint64_t object = 0; object < 40'000; ++object) shared.locations.push_back({7, object});
  store().QueueLocations(shared, {});
  VerificationJob job(state_.name_space);
  job.Configure(/*first_holder_sequence=*/0, /*page_count=*/1, /*location_count=*/4, 1 << 20);
  VerificationJob::Chunk chunk;
  AppendLocations({{{7, 9}, {7, 10'009}, {7, 20'009}, {7, 30'009}}}, chunk.locations);
  chunk.ranges.emplace_back().set_end(4);
  while (!job.is_finished()) {
    if (job.needs_entries()) job.AddChunk(chunk);
    job.RunStep(/*ends_pass=*/true);
  }
  EXPECT_THAT(job.held_bits(), ElementsAre("\x0f"));
  ASSERT_EQ(job.held_candidates().size(), 2);
  store().RemoveCandidatesFrom(30'000);
  pb::GarbageCommand command;
  *command.mutable_queue_candidates() = job.held_candidates()[0];
  EXPECT_EQ(Apply(command), ErrorCode::kOk);
  *command.mutable_queue_candidates() = job.held_candidates()[1];
  EXPECT_EQ(Apply(command), ErrorCode::kVersionMismatch);
  EXPECT_EQ(store().candidate_queue().location_count(), 30'000 - 3);
  store().RemoveCandidatesFrom(0);
  EXPECT_THAT(ListHolders(0), ElementsAre(9, 10'009, 20'009));
}

TEST_F(VerificationStateTest, OnlyVerifiedEntriesBecomeDeliverable) {
  ReleaseObjects({1, 2, 3, 4});
  RaiseDeliverableEnd(4);
  EXPECT_EQ(header().deliverable_end(), 0);
  ASSERT_EQ(Apply(MakeBegin(5)), ErrorCode::kOk);
  EXPECT_EQ(Finish(5, 2, 4), ErrorCode::kInvalidArgument);
  EXPECT_EQ(Finish(5, 0, 5), ErrorCode::kInvalidArgument);
  for (int copy = 0; copy < 2; ++copy) EXPECT_EQ(Finish(5, 0, 2, "\x02"), ErrorCode::kOk);
  RaiseDeliverableEnd(4);
  EXPECT_EQ(header().deliverable_end(), 2);
  EXPECT_THAT(ListHolders(0), ElementsAre(1, 3, 4));
  EXPECT_THAT(store().garbage_queue().SaveState().freed_locations().objects(), IsEmpty());
}

// The log of an earlier version replays with its old result.
TEST_F(VerificationStateTest, Version6NeedsNoVerification) {
  state_.feature_version = 6;
  ReleaseObjects({1});
  RaiseDeliverableEnd(1);
  EXPECT_EQ(header().deliverable_end(), 1);
}

TEST_F(VerificationStateTest, LaterVerificationOrNewSettingsEndAVerification) {
  ReleaseObjects({1});
  ASSERT_EQ(Apply(MakeBegin(5)), ErrorCode::kOk);
  ASSERT_EQ(Apply(MakeBegin(7)), ErrorCode::kOk);
  EXPECT_EQ(Finish(5, 0, 1), ErrorCode::kVersionMismatch);
  Configure(/*is_enabled=*/false);
  EXPECT_EQ(Finish(7, 0, 1), ErrorCode::kVersionMismatch);
  EXPECT_EQ(Finish(0, 0, 1), ErrorCode::kVersionMismatch);
  EXPECT_EQ(header().verified_end(), 0);
  EXPECT_EQ(header().max_due_end(), 1);
}

// The leader computes the due end before it has applied the entries ahead of the begin.
TEST_F(VerificationStateTest, BeginFailsIfItsDueEndMayBeOutOfDate) {
  ReleaseObjects({1});
  pb::GarbageCommand begin = MakeBegin(5);
  Configure(/*is_enabled=*/true);
  EXPECT_EQ(Apply(begin), ErrorCode::kVersionMismatch);
  begin = MakeBegin(5);
  pb::GarbageCommand command;
  command.set_suspend("test");
  Apply(command);
  EXPECT_EQ(Apply(begin), ErrorCode::kVersionMismatch);
  command.set_resume("test");
  Apply(command);
  EXPECT_EQ(Apply(begin), ErrorCode::kVersionMismatch);
  EXPECT_EQ(header().max_due_end(), 0);
}

}  // namespace
}  // namespace ridgeway
