#include "shard/recovery/id_set.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <utility>

#include "base/coding.h"

namespace ridgeway {
namespace {

constexpr int kShardBitCount = std::bit_width(kMaxShard);

// Sort keys from `first` to `last`, both included.
struct Run {
  uint64_t first = 0;
  uint64_t last = 0;
};

class RunReader {
 public:
  explicit RunReader(std::string_view set) : reader_(set) { Advance(); }

  bool has_run() const { return reader_.ok(); }
  const Run& run() const { return run_; }

  void Advance() {
    run_.first = run_.last + reader_.ReadVarint();
    run_.last = run_.first + reader_.ReadVarint();
  }

 private:
  ByteReader reader_;
  Run run_;
};

class RunWriter {
 public:
  // Requires ascending values of `run.first`. Runs may overlap.
  void AddRun(const Run& run) {
    if (pending_ && (run.first <= pending_->last || run.first == pending_->last + 1)) {
      pending_->last = std::max(pending_->last, run.last);
      return;
    }
    FlushRun();
    pending_ = run;
  }

  std::string Finish() {
    FlushRun();
    return std::move(set_);
  }

 private:
  void FlushRun() {
    if (!pending_) return;
    AppendVarint(pending_->first - previous_last_, set_);
    AppendVarint(pending_->last - pending_->first, set_);
    previous_last_ = pending_->last;
  }

  std::string set_;
  std::optional<Run> pending_;
  uint64_t previous_last_ = 0;
};

}  // namespace

std::string EncodeIdSet(std::vector<EntryId> ids) {
  for (EntryId& id : ids) id = std::rotr(id, kShardBitCount);
  std::ranges::sort(ids);
  RunWriter writer;
  for (const uint64_t key : ids) writer.AddRun({key, key});
  return writer.Finish();
}

// A merge takes time in proportion to the set, so the pending ids may take half of its memory.
void IdSetBuilder::Add(EntryId id) {
  constexpr size_t kMinPendingCount = 1 << 15;
  if (pending_ids_.size() == pending_ids_.capacity()) {
    MergePendingIds();
    pending_ids_.reserve(std::max(kMinPendingCount, set_.size() / 2 / sizeof(EntryId)));
  }
  pending_ids_.push_back(id);
}

std::string IdSetBuilder::Finish() {
  MergePendingIds();
  return std::exchange(set_, {});
}

void IdSetBuilder::MergePendingIds() {
  const std::string pending_set = EncodeIdSet(std::exchange(pending_ids_, {}));
  set_ = UniteIdSets(set_, pending_set);
}

std::vector<EntryId> DecodeIdSet(std::string_view set, size_t max_count) {
  std::vector<EntryId> ids;
  for (RunReader reader(set); reader.has_run() && ids.size() < max_count; reader.Advance()) {
    const Run& run = reader.run();
    for (uint64_t offset = 0; offset <= run.last - run.first && ids.size() < max_count; ++offset) {
      ids.push_back(std::rotl(run.first + offset, kShardBitCount));
    }
  }
  return ids;
}

std::string UniteIdSets(std::string_view left_set, std::string_view right_set) {
  RunWriter writer;
  RunReader left(left_set);
  RunReader right(right_set);
  while (left.has_run() || right.has_run()) {
    const bool is_left_next =
        !right.has_run() || (left.has_run() && left.run().first < right.run().first);
    RunReader& next = is_left_next ? left : right;
    writer.AddRun(next.run());
    next.Advance();
  }
  return writer.Finish();
}

std::string IntersectIdSets(std::string_view left_set, std::string_view right_set) {
  RunWriter writer;
  RunReader left(left_set);
  RunReader right(right_set);
  while (left.has_run() && right.has_run()) {
    const Run overlap{std::max(left.run().first, right.run().first),
                      std::min(left.run().last, right.run().last)};
    if (overlap.first <= overlap.last) writer.AddRun(overlap);
    (left.run().last < right.run().last ? left : right).Advance();
  }
  return writer.Finish();
}

std::string SubtractIdSets(std::string_view set, std::string_view excluded_set) {
  RunWriter complement;
  uint64_t first = 0;
  for (RunReader excluded(excluded_set); excluded.has_run(); excluded.Advance()) {
    if (excluded.run().first > first) complement.AddRun({first, excluded.run().first - 1});
    if (excluded.run().last == UINT64_MAX) return IntersectIdSets(set, complement.Finish());
    first = excluded.run().last + 1;
  }
  complement.AddRun({first, UINT64_MAX});
  return IntersectIdSets(set, complement.Finish());
}

}  // namespace ridgeway
