// Measures one tree of RIDGEWAY_BENCHMARK_ENTRIES entries (default 10 million). The benchmarks
// share that tree, and leave its set of entries unchanged.

#include <benchmark/benchmark.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <fstream>
#include <random>

#include "base/check.h"
#include "unit/entry_tree/sample_namespace.h"

namespace ridgeway {
namespace {

constexpr size_t kKeyCount = 1 << 19;
constexpr size_t kBlockBytes = 1 << 20;

double GetResidentBytes() {
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return static_cast<double>(resident_page_count * sysconf(_SC_PAGESIZE));
}

uint64_t GetEntryCount() {
  const char* text = std::getenv("RIDGEWAY_BENCHMARK_ENTRIES");
  return std::max<uint64_t>(kKeyCount, text != nullptr ? std::stoull(text) : 10'000'000);
}

// The tree, and distinct keys of it that are spread uniformly, in random order.
struct Dataset {
  Dataset() {
    std::vector<uint64_t> indexes(kKeyCount);
    for (size_t index = 0; index < kKeyCount; ++index) {
      indexes[index] = index * entry_count / kKeyCount;
    }
    std::ranges::shuffle(indexes, std::mt19937_64(1));
    for (size_t index = 0; index < kKeyCount; ++index) {
      keys[index] = sample.MakeKey(indexes[index], names[index]);
      SampleNamespace::MakeEntry(indexes[index], entries[index]);
    }
    initial_resident_bytes = GetResidentBytes();
    for (uint64_t index = 0; index < entry_count; ++index) sample.PutEntry(index, tree);
  }

  void ReportMemory(benchmark::State& state) const {
    state.counters["page_bytes"] = static_cast<double>(tree.GetMemoryBytes()) / entry_count;
    state.counters["resident_bytes"] = (GetResidentBytes() - initial_resident_bytes) / entry_count;
  }

  const uint64_t entry_count = GetEntryCount();
  SampleNamespace sample{entry_count};
  std::vector<std::string> names{kKeyCount};
  std::vector<EntryKey> keys{kKeyCount};
  std::vector<StoredEntry> entries{kKeyCount};
  double initial_resident_bytes = 0;
  EntryTree tree;
};

Dataset& GetDataset() {
  static Dataset dataset;
  return dataset;
}

// The argument is the size of the batches.
void MeasureFind(benchmark::State& state) {
  const Dataset& dataset = GetDataset();
  std::vector<EntryLookup> lookups(state.range(0));
  std::vector<EntryLookup*> batch;
  batch.reserve(lookups.size());
  for (EntryLookup& lookup : lookups) batch.push_back(&lookup);
  for (size_t begin = 0; state.KeepRunningBatch(batch.size());
       begin = (begin + batch.size()) % kKeyCount) {
    for (size_t index = 0; index < batch.size(); ++index) {
      lookups[index].key = dataset.keys[begin + index];
    }
    dataset.tree.FindMany(batch);
    for (size_t index = 0; index < batch.size(); ++index) {
      RIDGEWAY_CHECK(lookups[index].entry.attributes.id ==
                     dataset.entries[begin + index].attributes.id);
    }
  }
  dataset.ReportMemory(state);
}
BENCHMARK(MeasureFind)->Arg(1)->Arg(8)->Arg(16)->Arg(32)->Iterations(4 * kKeyCount);

void MeasureEraseAndPut(benchmark::State& state) {
  Dataset& dataset = GetDataset();
  const auto get_time_ns = [] {
    return std::chrono::steady_clock::now().time_since_epoch() /
           std::chrono::duration<double, std::nano>(1);
  };
  while (state.KeepRunning()) {
    const double start_ns = get_time_ns();
    for (const EntryKey& key : dataset.keys) RIDGEWAY_CHECK(dataset.tree.Erase(key));
    const double erased_ns = get_time_ns();
    for (size_t index = 0; index < kKeyCount; ++index) {
      dataset.tree.Put(dataset.keys[index], dataset.entries[index]);
    }
    state.counters["erase_ns"] = (erased_ns - start_ns) / kKeyCount;
    state.counters["put_ns"] = (get_time_ns() - erased_ns) / kKeyCount;
  }
}
BENCHMARK(MeasureEraseAndPut)->Iterations(2);

void MeasureScan(benchmark::State& state) {
  const Dataset& dataset = GetDataset();
  while (state.KeepRunningBatch(dataset.entry_count)) {
    dataset.tree.ScanAll([](const EntryKey&, const StoredEntry&) { return true; });
  }
}
BENCHMARK(MeasureScan)->Iterations(1);

// Each iteration erases and reinserts a random half of the entries.
void MeasureChurn(benchmark::State& state) {
  Dataset& dataset = GetDataset();
  for (uint64_t seed = 0; state.KeepRunning(); ++seed) {
    for (const bool erases : {true, false}) {
      std::mt19937_64 random(seed);
      for (uint64_t index = 0; index < dataset.entry_count; ++index) {
        if (random() % 2 == 0) continue;
        if (erases) {
          RIDGEWAY_CHECK(dataset.sample.EraseEntry(index, dataset.tree));
        } else {
          dataset.sample.PutEntry(index, dataset.tree);
        }
      }
    }
  }
  dataset.ReportMemory(state);
}
BENCHMARK(MeasureChurn)->Iterations(2)->Unit(benchmark::kSecond);

// Replaces entries while a copy pins the pages, and reports memory after the copy is destroyed.
void MeasurePutWithSnapshot(benchmark::State& state) {
  Dataset& dataset = GetDataset();
  {
    const EntryTree snapshot = dataset.tree;
    for (size_t index = 0; state.KeepRunning(); ++index) {
      dataset.tree.Put(dataset.keys[index], dataset.entries[index]);
    }
  }
  dataset.ReportMemory(state);
}
BENCHMARK(MeasurePutWithSnapshot)->Iterations(10'000);
BENCHMARK(MeasurePutWithSnapshot)->Iterations(100'000);

// The argument is 1 to load each block after writing it.
void MeasureSerialize(benchmark::State& state) {
  const Dataset& dataset = GetDataset();
  EntryTreeLoader loader;
  while (state.KeepRunningBatch(dataset.entry_count)) {
    EntryTreeWriter writer(dataset.tree);
    for (std::string block; writer.AppendBlock(kBlockBytes, block); block.clear()) {
      if (state.range(0) == 1) RIDGEWAY_CHECK(loader.AddBlock(block).ok());
    }
  }
}
BENCHMARK(MeasureSerialize)->Arg(0)->Arg(1)->Iterations(1);

// The number of iterations is the size of one directory.
void MeasureEraseRange(benchmark::State& state) {
  EntryTree tree;
  StoredEntry entry;
  for (int64_t index = 0; index < state.max_iterations; ++index) {
    const std::string name = fmt::format("rank-{:07}.pt", index);
    SampleNamespace::MakeEntry(index, entry);
    tree.Put({kRootId, HashName(0, name), name}, entry);
  }
  state.counters["page_bytes"] = static_cast<double>(tree.GetMemoryBytes()) / tree.entry_count();
  while (state.KeepRunningBatch(state.max_iterations)) {
    tree.EraseRange(kRootId, {}, SIZE_MAX, [](const EntryKey&, const StoredEntry&) {});
  }
  RIDGEWAY_CHECK(tree.entry_count() == 0);
}
BENCHMARK(MeasureEraseRange)->Iterations(6'000'000);

}  // namespace
}  // namespace ridgeway
