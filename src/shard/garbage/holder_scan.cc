#include "shard/garbage/holder_scan.h"

#include "base/injected_bug.h"
#include "protocol/garbage_messages.h"

namespace ridgeway {
namespace {

// In locations, each of which takes about kLocationTime. See journal/design/verified-delivery.md.
constexpr uint64_t kEntryCost = 2;
constexpr uint64_t kDirectoryCost = 40;
constexpr uint64_t kPageCost = 256 << 10;
constexpr Duration kLocationTime = 12ns;

// Bounds the reader's stack in a wide directory.
constexpr size_t kSliceDirectoryCount = 256;

}  // namespace

HolderScan::HolderScan(const Namespace& name_space)
    : tree_(name_space.tree()),
      roots_(name_space.store().released_garbage().begin(),
             name_space.store().released_garbage().end()),
      queue_(name_space.store().garbage_queue()),
      candidates_(name_space.store().candidate_queue()) {
  const auto add_root = [this](const Partition& partition) {
    roots_.push_back({partition.directory_key, partition.range});
  };
  name_space.partitions().VisitBelow("/", add_root);
  if (!IsBugInjected("verification_ignores_trash"))
    name_space.partitions().VisitBelow(kTrashPath, add_root);
}

bool HolderScan::ScanPage(HolderVisitor visit) {
  page_end_cost_ = cost_ + kPageCost;
  ScanFiles(visit);
  if (!IsPageFull()) ScanCandidates(visit);
  if (!IsPageFull() && !IsBugInjected("verification_ignores_later_entries")) ScanQueue(visit);
  return IsPageFull();
}

Duration HolderScan::GetCost() const { return cost_ * kLocationTime; }

void HolderScan::ScanFiles(HolderVisitor visit) {
  size_t directory_count = 0;
  // Sees each entry once, and before its name is decoded.
  const auto visit_entry = [&](const StoredEntry& entry) {
    visit(entry.attributes.locations);
    cost_ += kEntryCost + entry.attributes.locations.size();
    if (!entry.attributes.is_directory()) return IsPageFull();
    cost_ += kDirectoryCost;
    ++directory_count;
    return true;
  };
  const auto continues = [&](const EntryKey&, const StoredEntry&) {
    return !IsPageFull() && directory_count < kSliceDirectoryCount;
  };
  while (!IsPageFull()) {
    if (!reader_ || reader_->done()) {
      if (roots_.empty()) return;
      reader_.emplace(tree_, roots_.back());
      roots_.pop_back();
    }
    directory_count = 0;
    reader_->Read(continues, visit_entry);
  }
}

void HolderScan::ScanCandidates(HolderVisitor visit) {
  const auto visit_run = [&](uint64_t first, std::span<const Location> locations) {
    for (size_t index = 0; index < locations.size(); ++index) {
      if (visit(locations.subspan(index, 1))) AddHeldCandidate(first + index);
    }
    candidate_sequence_ = first + locations.size();
    cost_ += kEntryCost + locations.size();
    return !IsPageFull();
  };
  candidates_.Scan(candidate_sequence_, UINT64_MAX, tree_, visit_run);
}

void HolderScan::AddHeldCandidate(uint64_t sequence) {
  if (held_candidates_.empty() ||
      sequence >= held_candidates_.back().page().first() + kMaxGarbagePageSize) {
    held_candidates_.emplace_back().mutable_page()->set_first(sequence);
  }
  pb::QueueCandidates& candidates = held_candidates_.back();
  candidates.mutable_page()->set_end(sequence + 1);
  const uint64_t offset = sequence - candidates.page().first();
  std::string& bits = *candidates.mutable_queued_bits();
  bits.resize(offset / 8 + 1);
  bits.back() = static_cast<char>(bits.back() | 1 << offset % 8);
}

void HolderScan::ScanQueue(HolderVisitor visit) {
  const auto visit_run = [&](uint64_t first, std::span<const Location> locations) {
    visit(locations);
    queue_sequence_ = first + locations.size();
    cost_ += kEntryCost + locations.size();
    return !IsPageFull();
  };
  queue_.Scan(queue_sequence_, UINT64_MAX, tree_, visit_run);
}

}  // namespace ridgeway
