#include "client/scans/sorted_scan.h"

#include <algorithm>
#include <deque>

#include "base/name_sort.h"
#include "client/client_core.h"

namespace ridgeway {
namespace {

constexpr size_t kPageEntryCount = 1024;

class SortedScan final : public AsyncScan {
 public:
  SortedScan(ClientCore& core, std::unique_ptr<AsyncScan> source, uint64_t limit)
      : core_(core), source_(std::move(source)), limit_(limit == 0 ? UINT64_MAX : limit) {}

  void ReadPage(ResultCallback<EntryPage> done) override {
    if (!is_sorted_) return ReadSource(std::move(done));
    core_.RunLater(guard_.Wrap([this, done = std::move(done)] { done(TakePage()); }));
  }

 private:
  void ReadSource(ResultCallback<EntryPage> done) {
    source_->ReadPage([this, done = std::move(done)](Result<EntryPage> page) mutable {
      if (!page.ok()) return done(std::move(page));
      is_sorted_ = page->empty();
      std::ranges::move(*page, std::back_inserter(entries_));
      if (is_sorted_) {
        SortEntries();
        return done(TakePage());
      }
      if (entries_.size() / 2 > limit_) DropHighestEntries();
      ReadSource(std::move(done));
    });
  }

  void DropHighestEntries() {
    const auto end = entries_.begin() + static_cast<ptrdiff_t>(limit_);
    std::ranges::nth_element(entries_, end, {}, &NamedEntry::name);
    entries_.erase(end, entries_.end());
  }

  void SortEntries() {
    if (entries_.size() > limit_) DropHighestEntries();
    std::vector<std::string_view> names(entries_.size());
    std::ranges::transform(entries_, names.begin(), &NamedEntry::name);
    order_ = SortNameIndexes(names);
  }

  EntryPage TakePage() {
    EntryPage page(std::min(kPageEntryCount, order_.size() - next_index_));
    for (NamedEntry& entry : page) entry = std::move(entries_[order_[next_index_++]]);
    return page;
  }

  ClientCore& core_;
  const std::unique_ptr<AsyncScan> source_;
  const uint64_t limit_;
  std::deque<NamedEntry> entries_;
  std::vector<size_t> order_;
  bool is_sorted_ = false;
  size_t next_index_ = 0;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<AsyncScan> CreateSortedScan(ClientCore& core, std::unique_ptr<AsyncScan> source,
                                            uint64_t limit) {
  return std::make_unique<SortedScan>(core, std::move(source), limit);
}

}  // namespace ridgeway
