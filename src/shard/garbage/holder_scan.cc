#include "shard/garbage/holder_scan.h"

#include "base/injected_bug.h"

namespace ridgeway {
namespace {

// In locations, each of which takes about kLocationTime. See journal/design/verified-delivery.md.
constexpr uint64_t kEntryCost = 2;
constexpr uint64_t kDirectoryCost = 40;
constexpr uint64_t kPageCost = 50 << 10;
constexpr Duration kLocationTime = 20ns;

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

void HolderScan::AddCost(size_t location_count, bool continues) {
  cost_ += kEntryCost + location_count;
  if (!continues) page_end_cost_ = 0;
}

void HolderScan::ScanFiles(HolderVisitor visit) {
  size_t directory_count = 0;
  // Sees each entry once, and before its name is decoded.
  const auto visit_entry = [&](const StoredEntry& entry) {
    AddCost(entry.attributes.locations.size(), visit(entry.attributes.locations, std::nullopt));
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
    candidate_sequence_ = first + locations.size();
    AddCost(locations.size(), visit(locations, first));
    return !IsPageFull();
  };
  candidates_.Scan(candidate_sequence_, UINT64_MAX, tree_, visit_run);
}

void HolderScan::ScanQueue(HolderVisitor visit) {
  const auto visit_run = [&](uint64_t first, std::span<const Location> locations) {
    queue_sequence_ = first + locations.size();
    AddCost(locations.size(), visit(locations, std::nullopt));
    return !IsPageFull();
  };
  queue_.Scan(queue_sequence_, UINT64_MAX, tree_, visit_run);
}

}  // namespace ridgeway
