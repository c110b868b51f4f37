#include "admin/cut/audit_report.h"

#include <gmock/gmock.h>

#include <deque>

#include "shard/cut/audit.h"

namespace ridgeway {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t kHashSeed = 7;
constexpr EntryId kDirectoryId = 100;

// Three replicas of one shard, on nodes 1 to 3, that hold /directory/file. A test damages them.
class AuditReportTest : public testing::Test {
 protected:
  AuditReportTest() {
    while (replicas_.size() < 3) {
      ShardState& state = replicas_.emplace_back(kFirstShard, kHashSeed);
      PutDirectory(state, kRootId, "directory");
      PutFile(state, kDirectoryId, /*size=*/1);
    }
  }

  static EntryKey MakeKey(DirectoryKey parent, std::string_view name) {
    return {parent, HashName(kHashSeed, name), name};
  }

  static void PutDirectory(ShardState& state, DirectoryKey parent, std::string_view name) {
    state.name_space.store().Put(
        MakeKey(parent, name), {{.id = kDirectoryId, .type = EntryType::kDirectory}, kDirectoryId});
  }

  static void PutFile(ShardState& state, DirectoryKey parent, uint64_t size) {
    state.name_space.store().Put(MakeKey(parent, "file"), {{.id = 101, .size = size}});
  }

  AuditReport Evaluate() const {
    std::vector<ReplicaAudit> audits;
    audits.reserve(replicas_.size());
    for (const ShardState& state : replicas_) {
      audits.push_back({static_cast<NodeId>(audits.size() + 1), AuditShard(ShardImage(state))});
    }
    return EvaluateAudits({audits});
  }

  std::deque<ShardState> replicas_;
};

TEST_F(AuditReportTest, IntactReplicasHaveNoProblem) {
  const AuditReport report = Evaluate();
  EXPECT_THAT(report.problems, IsEmpty());
  EXPECT_EQ(report.entry_count, 2);
  EXPECT_EQ(report.replica_count, 3);
}

TEST_F(AuditReportTest, NamesTheReplicaWithADifferentAttribute) {
  PutFile(replicas_[1], kDirectoryId, /*size=*/2);
  EXPECT_THAT(Evaluate().problems,
              ElementsAre(AllOf(HasSubstr("the replicas differ"), HasSubstr("nodes [2]"),
                                HasSubstr("nodes [1, 3]"))));
  EXPECT_THAT(Evaluate().outvoted_replicas,
              ElementsAre(testing::Pair(2, ElementsAre(kFirstShard))));
}

TEST_F(AuditReportTest, OutvotesNoReplicaIfAllDiffer) {
  PutFile(replicas_[1], kDirectoryId, /*size=*/2);
  PutFile(replicas_[2], kDirectoryId, /*size=*/3);
  EXPECT_THAT(Evaluate().outvoted_replicas, IsEmpty());
}

TEST_F(AuditReportTest, FindsAnOrphanOnWhichAllReplicasAgree) {
  for (ShardState& state : replicas_) PutFile(state, kDirectoryId + 50, /*size=*/1);
  EXPECT_THAT(Evaluate().problems, ElementsAre(HasSubstr("stores 3 entries, but 2 are reachable")));
}

TEST_F(AuditReportTest, FindsACycle) {
  for (ShardState& state : replicas_) PutDirectory(state, kDirectoryId, "cycle");
  EXPECT_THAT(Evaluate().problems, Contains(HasSubstr("\"/directory/cycle\" is reachable twice")));
}

TEST_F(AuditReportTest, FindsAGapAndAnOverlapBetweenFragments) {
  for (const NameHash second_first_hash : {1000, 1002}) {
    pb::ShardAudit audit = AuditShard(ShardImage(replicas_[0]));
    auto& partitions = *audit.mutable_space()->mutable_partitions();
    const pb::Partition root = partitions[0];
    *partitions.Add() = root;
    partitions[0].mutable_route()->set_last_hash(1000);
    partitions[1].mutable_route()->set_first_hash(second_first_hash);
    EXPECT_THAT(EvaluateAudits({{{1, audit}}}).problems,
                ElementsAre(HasSubstr("a gap or an overlap")));
  }
}

TEST_F(AuditReportTest, AnIntentLeaksIfTwoCutsHaveNoRecordOfItsTransaction) {
  const AuditReport without_intent = Evaluate();
  for (ShardState& state : replicas_) {
    pb::Intent intent;
    *intent.mutable_transaction() = state.BeginTransaction(/*issued_at_us=*/0).id();
    intent.mutable_source()->set_path("/directory/file");
    state.AddIntent(intent);
  }
  EXPECT_THAT(Evaluate().orphaned_intents, IsEmpty());

  for (ShardState& state : replicas_) state.transactions.clear();
  AuditReport first = Evaluate();
  ReportLeakedIntents(without_intent, first);
  EXPECT_THAT(first.problems, IsEmpty());
  AuditReport second = Evaluate();
  ReportLeakedIntents(first, second);
  EXPECT_THAT(second.problems, ElementsAre(HasSubstr("leaked intent")));
}

}  // namespace
}  // namespace ridgeway
