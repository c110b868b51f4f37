#include "controller/map_lineage.h"

#include <gtest/gtest.h>

#include "raft/incarnation.h"

namespace ridgeway {
namespace {

struct Term {
  uint64_t first_version = 0;
  uint64_t term = 0;
};

ClusterMap CreateMap(uint64_t version, const std::vector<Term>& terms) {
  pb::MapDelta delta;
  delta.set_version(version);
  pb::ClusterSettings& settings = *delta.add_changes()->mutable_settings();
  for (const Term& term : terms) {
    pb::MapTerm record;
    record.set_first_version(term.first_version);
    record.set_term(term.term);
    AppendToLineage(record, settings);
  }
  ClusterMap map;
  map.ApplyDelta(delta);
  return map;
}

void ExpectConflict(const ClusterMap& fork, const ClusterMap& intact) {
  EXPECT_TRUE(AreLineagesInConflict(GetLineage(fork), GetLineage(intact)));
  EXPECT_TRUE(AreLineagesInConflict(GetLineage(intact), GetLineage(fork)));
  EXPECT_FALSE(fork.version() > intact.version() ? MayDescendFrom(fork, intact)
                                                 : MayDescendFrom(intact, fork));
}

void ExpectDescendant(const ClusterMap& later, const ClusterMap& earlier) {
  EXPECT_FALSE(AreLineagesInConflict(GetLineage(later), GetLineage(earlier)));
  EXPECT_FALSE(AreLineagesInConflict(GetLineage(earlier), GetLineage(later)));
  EXPECT_TRUE(MayDescendFrom(later, earlier));
}

TEST(MapLineageTest, LaggingMapIsNoConflict) {
  const ClusterMap map = CreateMap(50, {{5, 2}, {20, 3}});
  ExpectDescendant(map, CreateMap(4, {}));
  ExpectDescendant(map, CreateMap(19, {{5, 2}}));
  ExpectDescendant(map, CreateMap(20, {{5, 2}, {20, 3}}));
}

TEST(MapLineageTest, BranchesAtDifferentVersionsConflict) {
  for (const uint64_t fork_version : {10, 40, 500}) {
    const ClusterMap fork = CreateMap(fork_version, {{1, 2}, {10, 900}});
    ExpectConflict(fork, CreateMap(50, {{1, 2}}));
    ExpectConflict(fork, CreateMap(50, {{1, 2}, {30, 3}}));
    ExpectConflict(fork, CreateMap(50, {{1, 2}, {30, 1000}}));
  }
}

TEST(MapLineageTest, BranchesAtTheSameVersionConflict) {
  const ClusterMap intact = CreateMap(50, {{1, 2}, {10, 500}});
  for (const uint64_t term : {400, 900})
    ExpectConflict(CreateMap(12, {{1, 2}, {10, term}}), intact);
}

TEST(MapLineageTest, ForkFromBeforeTheFirstLineageIsRefused) {
  const ClusterMap intact = CreateMap(50, {{30, 3}});
  ExpectConflict(CreateMap(12, {{10, 900}}), intact);
  EXPECT_FALSE(MayDescendFrom(CreateMap(60, {}), intact));
}

TEST(MapLineageTest, LineageThatStartsAfterTheOtherMapConflicts) {
  ExpectConflict(CreateMap(110, {{100, 900}}), CreateMap(50, {{30, 3}}));
}

TEST(MapLineageTest, MapFromBeforeTheTrimmedLineageIsNoConflict) {
  std::vector<Term> terms;
  for (uint64_t term = 1; term <= 1000; ++term) terms.push_back({10 * term, term});
  const ClusterMap map = CreateMap(10'000, terms);
  EXPECT_EQ(map.settings().lineage_size(), kMaxLineageTermCount);
  ExpectDescendant(map, CreateMap(25, {terms[0], terms[1]}));
}

TEST(MapLineageTest, MapFromBeforeARecoveryIsNoConflict) {
  ExpectDescendant(CreateMap(100, {{40, raft::GetFirstTerm(1) + 1}}), CreateMap(50, {{1, 2}}));
}

}  // namespace
}  // namespace ridgeway
