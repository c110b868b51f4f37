// Measures the work of a node's event loop on three replicas, without any I/O. Each replica holds
// the namespace of ridgeway-bench with RIDGEWAY_BENCHMARK_ENTRIES entries (default 12.5 million).
// The benchmarks share the replicas, and leave their sets of entries unchanged.

#include <benchmark/benchmark.h>

#include <chrono>
#include <cstdlib>
#include <deque>
#include <thread>

#include "base/check.h"
#include "base/path.h"
#include "bench/model/namespace_model.h"
#include "namespace/operations/lookup.h"
#include "namespace/operations/scan.h"
#include "namespace/subtree_reader.h"
#include "shard/load/partition_walk.h"
#include "shard/state/apply_write.h"
#include "shard/state/write_batch_reader.h"
#include "storage/tree/arena_pool.h"

namespace ridgeway {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kSeed = 1;
constexpr size_t kReplicaCount = 3;
constexpr size_t kPartitionCount = 50;
constexpr size_t kClientCount = 25'000;
constexpr size_t kPathCount = 1 << 20;
constexpr size_t kTypicalPathBytes = 192;
constexpr size_t kWriteCount = 1 << 16;
constexpr size_t kLoadBatchSize = 100;
constexpr size_t kChunkEntryCount = 256;

uint64_t GetEntryCount() {
  const char* text = std::getenv("RIDGEWAY_BENCHMARK_ENTRIES");
  return text != nullptr ? std::stoull(text) : 12'500'000;
}

// Returns the duration of `function` in nanoseconds.
template <typename Function>
double MeasureNs(Function function) {
  const Clock::time_point start_time = Clock::now();
  function();
  return std::chrono::duration<double, std::nano>(Clock::now() - start_time).count();
}

class Dataset {
 public:
  Dataset() {
    std::thread(tree::MaintainArenas, [] { return false; }).detach();
    ShardState& first = replicas.emplace_back(kFirstShard, kSeed);
    LoadNamespace(first);
    EntrySlot slot;
    for (size_t index = 0; index < kPartitionCount - 1; ++index) {
      const bench::Region region = model_.GetReleaseRegion(index);
      const uint64_t offset = index / bench::NamespaceModel::kReleaseCount;
      first.name_space.FindEntry(model_.GetDirectoryPath(region.directories.begin + offset), slot);
      DelegateDirectory(first.name_space, slot);
    }
    while (replicas.size() < kReplicaCount) CopyReplica(first.name_space);
  }

  std::string GenerateFilePath() {
    std::string path;
    model_.FormatFilePath(model_.LocateFile(random_.GenerateBelow(model_.file_count())), path);
    return path;
  }

  uint32_t GenerateDirectory() { return random_.GenerateBelow(model_.directories().size()); }

  std::string GeneratePathInSmallDirectory() {
    std::string path;
    model_.FormatFilePath({GenerateDirectory(), 0}, path);
    return path;
  }

  ClientId GenerateClient() { return {1, bench::MixBits(random_.GenerateBelow(kClientCount))}; }

  void AppendWrite(Operation operation, std::string_view path, ClientId client,
                   std::string& batch) {
    const CreateOptions options = bench::MakeCreateOptions(model_.GetAttributeKey(path));
    Request request{.operation = operation, .path = path};
    request.write_id.client = client;
    request.write_id.sequence = request.write_id.lowest_sequence = ++sequence_;
    request.size = options.size;
    request.mtime_ns = options.mtime_ns;
    request.has_locations = true;
    request.locations = options.locations;
    AppendRequest(request, batch);
  }

  void ApplyBatch(ShardState& state, std::string_view batch) {
    const WriteBatchHeader header;
    ByteReader reader(batch);
    RIDGEWAY_CHECK(batch_reader_.VisitWrites(reader, header, state, [&](const auto& write) {
      const AppliedWrite applied =
          ApplyWrite(state, write.request, header, &write.slot, {}, "training-job");
      RIDGEWAY_CHECK(applied.partition != nullptr && applied.result->error == ErrorCode::kOk);
    }));
  }

  std::deque<ShardState> replicas;
  double load_ns = 0;

 private:
  void LoadNamespace(ShardState& state) {
    std::string batch;
    const auto add_write = [&](Operation operation, std::string_view path) {
      AppendWrite(operation, path, {2, 2}, batch);
      if (sequence_ % kLoadBatchSize != 0) return;
      load_ns += MeasureNs([&] { ApplyBatch(state, batch); });
      batch.clear();
    };
    add_write(Operation::kMkdir, model_.root_path());
    for (size_t index = 0; index < model_.directories().size(); ++index) {
      add_write(Operation::kMkdir, model_.GetDirectoryPath(index));
    }
    std::string path;
    for (uint64_t file = 0; file < model_.file_count(); ++file) {
      model_.FormatFilePath(model_.LocateFile(file), path);
      add_write(Operation::kCreate, path);
    }
    ApplyBatch(state, batch);
  }

  void CopyReplica(const Namespace& source) {
    EntryTreeWriter writer(source.tree());
    EntryTreeLoader loader;
    for (std::string block; writer.AppendBlock(1 << 20, block); block.clear()) {
      RIDGEWAY_CHECK(loader.AddBlock(block).ok());
    }
    replicas.emplace_back(kFirstShard, kSeed).name_space =
        Namespace(kFirstShard, kSeed, source.SaveState(), loader.Finish());
  }

  const bench::NamespaceModel model_{kSeed, GetEntryCount()};
  bench::Random random_{kSeed};
  WriteBatchReader batch_reader_;
  uint64_t sequence_ = 0;
};

Dataset& GetDataset() {
  static Dataset dataset;
  return dataset;
}

void ReportLoad(benchmark::State& state) {
  const Dataset& dataset = GetDataset();
  const EntryTree& tree = dataset.replicas[0].name_space.tree();
  while (state.KeepRunning()) {
    state.counters["create_ns"] = dataset.load_ns / tree.entry_count();
    state.counters["page_bytes"] = 1.0 * tree.GetMemoryBytes() / tree.entry_count();
    state.counters["arena_bytes"] = 1.0 * tree.GetArenaBytes() / tree.entry_count();
  }
}
BENCHMARK(ReportLoad)->Iterations(1);

// The argument is the size of the batches.
template <std::string (Dataset::*kDrawPath)()>
void MeasureLookup(benchmark::State& state) {
  Dataset& dataset = GetDataset();
  static const std::string paths = [&] {
    std::string bytes;
    for (size_t index = 0; index < kPathCount; ++index) AppendBytes((dataset.*kDrawPath)(), bytes);
    return bytes;
  }();
  std::vector<EntrySlot> slots(state.range(0));
  std::vector<EntrySlot*> batch(slots.size());
  std::ranges::transform(slots, batch.begin(), [](EntrySlot& slot) { return &slot; });
  ByteReader reader(paths);
  std::string reply;
  for (size_t index = 0; state.KeepRunningBatch(batch.size()); ++index) {
    const Namespace& name_space = dataset.replicas[index % kReplicaCount].name_space;
    for (EntrySlot& slot : slots) slot.path = reader.ReadBytes();
    // In a node, the paths have just been decrypted, so they are in the cache.
    PrefetchBytes(reader.remaining().data(), slots.size() * kTypicalPathBytes);
    LookUpPaths(name_space, batch);
    reply.clear();
    for (const EntrySlot& slot : slots) {
      RIDGEWAY_CHECK(slot.exists);
      const Entry& entry = slot.entry.attributes;
      AppendEntry(entry, reply, name_space.GetVersionBase(entry.id));
    }
  }
}
void AddLookupArguments(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1)->Arg(4)->Arg(8)->Arg(16)->Arg(32)->Iterations(kPathCount);
}
BENCHMARK(MeasureLookup<&Dataset::GenerateFilePath>)
    ->Name("MeasureLookup/by_file")
    ->Apply(AddLookupArguments);
BENCHMARK(MeasureLookup<&Dataset::GeneratePathInSmallDirectory>)
    ->Name("MeasureLookup/by_directory")
    ->Apply(AddLookupArguments);

// Lists the first 100 entries of the directory of a random file.
void MeasureList(benchmark::State& state) {
  Dataset& dataset = GetDataset();
  std::string page;
  for (size_t index = 0; state.KeepRunning(); ++index) {
    const Namespace& name_space = dataset.replicas[index % kReplicaCount].name_space;
    const std::string path = dataset.GenerateFilePath();
    Request request{.operation = Operation::kList, .path = GetParentPath(path)};
    request.max_entry_count = 100;
    const Resolution directory = name_space.Resolve({request.path, 0});
    page.clear();
    ScanPage(name_space, GetOwnedRange(directory), directory.directory_id, request, page);
  }
}
BENCHMARK(MeasureList)->Iterations(kWriteCount);

// Random clients create files beside random files, and delete them. The argument is the number of
// writes in a log entry.
void MeasureWrite(benchmark::State& state) {
  Dataset& dataset = GetDataset();
  for (ShardState& replica : dataset.replicas) {
    if (replica.changes.is_enabled() != (state.range(1) != 0))
      replica.changes.RaiseEpoch(replica.changes.epoch() + 1);
  }
  std::vector<std::string> paths(kWriteCount);
  for (size_t index = 0; index < kWriteCount; ++index) {
    paths[index] = dataset.GenerateFilePath() + '-' + std::to_string(index);
  }
  const auto measure = [&](Operation operation) {
    std::vector<std::string> batches(kWriteCount / state.range(0));
    for (size_t index = 0; index < kWriteCount; ++index) {
      dataset.AppendWrite(operation, paths[index], dataset.GenerateClient(),
                          batches[index / state.range(0)]);
    }
    const double total_ns = MeasureNs([&] {
      for (const std::string& batch : batches) {
        for (ShardState& replica : dataset.replicas) dataset.ApplyBatch(replica, batch);
      }
    });
    return total_ns / (kWriteCount * kReplicaCount);
  };
  while (state.KeepRunning()) {
    state.counters["create_ns"] = measure(Operation::kCreate);
    state.counters["delete_ns"] = measure(Operation::kDelete);
  }
}
BENCHMARK(MeasureWrite)
    ->ArgNames({"batch", "feed"})
    ->ArgsProduct({{1, 4, 16, 64}, {0, 1}})
    ->Iterations(1);

// The steps of a migration of the root partition, for each entry.
void MeasureMigration(benchmark::State& state) {
  const EntryTree& tree = GetDataset().replicas[0].name_space.tree();
  while (state.KeepRunning()) {
    std::vector<std::string> chunks;
    EntryStore store;
    const double walk_ns = MeasureNs([&] { WalkPartition(tree, {kRootId}, "/"); });
    const double export_ns = MeasureNs([&] {
      for (SubtreeReader reader(tree, {kRootId}); !reader.done();) {
        EntryBatchBuilder batch;
        size_t entry_count = 0;
        reader.Read([&](const EntryKey& key, const StoredEntry& entry) {
          batch.Add(key, entry);
          return ++entry_count < kChunkEntryCount;
        });
        chunks.push_back(batch.Finish());
      }
    });
    const double import_ns = MeasureNs([&] {
      for (const std::string& chunk : chunks) store.PutBatch(chunk);
    });
    const double entry_count = store.tree().entry_count();
    state.counters["page_bytes"] = store.tree().GetMemoryBytes() / entry_count;
    store.AddGarbage(GarbageKind::kMigrated, {kRootId});
    const double reclaim_ns = MeasureNs([&] {
      while (store.HasGarbage()) store.Reclaim(2048);
    });
    state.counters["walk_ns"] = walk_ns / entry_count;
    state.counters["export_ns"] = export_ns / entry_count;
    state.counters["import_ns"] = import_ns / entry_count;
    state.counters["reclaim_ns"] = reclaim_ns / entry_count;
  }
}
BENCHMARK(MeasureMigration)->Iterations(1);

}  // namespace
}  // namespace ridgeway
