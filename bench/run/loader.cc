#include "bench/run/loader.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "base/check.h"
#include "base/errors.h"
#include "base/host_resources.h"
#include "base/path.h"
#include "bench/generator/generator.h"
#include "bench/run/progress.h"
#include "ridgeway/client.h"

namespace ridgeway::bench {
namespace {

constexpr uint64_t kChunkFileCount = 16'384;
constexpr uint64_t kDirectoryPartCount = 64;
constexpr uint64_t kMkdirConcurrency = 2048;
constexpr uint64_t kMaxThreadCount = 32;
constexpr int kMaxAttemptCount = 6;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kProgressCheckInterval = 5min;
constexpr const char* kCompleteMarker = "complete";

using Markers = absl::flat_hash_set<std::string>;

// An existing name was created by an earlier attempt or an earlier load.
bool IsCreated(ErrorCode code) { return code == ErrorCode::kOk || code == ErrorCode::kExists; }

bool ShouldRetry(ErrorCode code, int attempt) {
  return attempt < kMaxAttemptCount && (code == ErrorCode::kUnavailable || IsInDoubt(code));
}

std::string GetChunkMarker(uint64_t chunk) { return fmt::format("files-{}", chunk); }

std::string GetDirectoryMarker(uint64_t part) { return fmt::format("directories-{}", part); }

// Each subtree of a dataset is in one part, so that no machine waits for another's directories.
uint64_t GetDirectoryPart(std::string_view path) {
  size_t end = 0;
  for (int depth = 0; depth <= NamespaceModel::kDatasetDepth; ++depth)
    end = path.find('/', end + 1);
  return HashPath(0, path.substr(0, end)) % kDirectoryPartCount;
}

// Creates the files whose paths `make_file` returns for `indexes`.
template <typename MakeFile>
Status CreateFiles(Client& client, IndexRange indexes, const MakeFile& make_file) {
  std::vector<uint64_t> remaining(indexes.size());
  for (uint64_t& index : remaining) index = indexes.begin++;
  for (int attempt = 1; !remaining.empty(); ++attempt) {
    std::vector<NewFile> files(remaining.size());
    std::ranges::transform(remaining, files.begin(), make_file);
    const std::vector<Result<Entry>> results = client.CreateMany(std::move(files));
    std::vector<uint64_t> failed;
    for (size_t offset = 0; offset < remaining.size(); ++offset) {
      if (IsCreated(results[offset].code())) continue;
      if (!ShouldRetry(results[offset].code(), attempt)) return results[offset].status();
      failed.push_back(remaining[offset]);
    }
    remaining = std::move(failed);
  }
  return Status();
}

class Loader {
 public:
  Loader(const ClientConfig& config, const NamespaceModel& model, Client& client)
      : config_(config),
        model_(model),
        client_(client),
        marker_directory_(model.root_path() + "/.load"),
        chunk_count_((model.file_count() + kChunkFileCount - 1) / kChunkFileCount) {}

  Status Load(uint64_t generator_index, uint64_t generator_count) {
    RIDGEWAY_ASSIGN_OR_RETURN(is_complete, HasMarker(kCompleteMarker));
    if (is_complete) return Status();
    PrintMessage(fmt::format("Loading {} files in {} directories below {}", model_.file_count(),
                             model_.directories().size(), model_.root_path()));
    const TimePoint start_time = std::chrono::steady_clock::now();
    RIDGEWAY_RETURN_IF_ERROR(
        client_.Mkdir(marker_directory_, {.parents = true, .exist_ok = true}).status());
    RIDGEWAY_ASSIGN_OR_RETURN(markers, ListMarkers());
    absl::flat_hash_set<uint64_t> parts;
    for (uint64_t part = generator_index; part < kDirectoryPartCount; part += generator_count) {
      if (!markers.contains(GetDirectoryMarker(part))) parts.insert(part);
    }
    if (!parts.empty()) RIDGEWAY_RETURN_IF_ERROR(CreateDirectories(parts));
    for (const uint64_t part : parts) {
      RIDGEWAY_RETURN_IF_ERROR(CreateMarker(client_, GetDirectoryMarker(part)));
    }
    RIDGEWAY_RETURN_IF_ERROR(WaitForMarkers(kDirectoryPartCount, GetDirectoryMarker));
    // In random order, so that concurrent chunks are in different directories.
    const Permutation order(chunk_count_, model_.seed());
    for (uint64_t index = generator_index; index < chunk_count_; index += generator_count) {
      if (!markers.contains(GetChunkMarker(order.Map(index)))) chunks_.push_back(order.Map(index));
    }
    RIDGEWAY_RETURN_IF_ERROR(CreateChunksInParallel());
    const auto get_loader_marker = [&](uint64_t index) {
      return fmt::format("loader-{}-of-{}", index, generator_count);
    };
    RIDGEWAY_RETURN_IF_ERROR(CreateMarker(client_, get_loader_marker(generator_index)));
    RIDGEWAY_RETURN_IF_ERROR(WaitForMarkers(generator_count, get_loader_marker));
    const double elapsed_s = ToSeconds(std::chrono::steady_clock::now() - start_time);
    PrintMessage(fmt::format("Loaded {} entries in {:.1f} s, {:.0f} entries/s",
                             created_count_.load(), elapsed_s, created_count_ / elapsed_s));
    return CreateMarker(client_, kCompleteMarker);
  }

 private:
  Result<Markers> ListMarkers() {
    Markers markers;
    const std::unique_ptr<Scan> scan = client_.List(marker_directory_);
    while (true) {
      RIDGEWAY_ASSIGN_OR_RETURN(page, scan->ReadPage());
      if (page.empty()) return markers;
      for (const NamedEntry& marker : page) markers.insert(marker.name);
    }
  }

  Status CreateMarker(Client& client, std::string_view name) const {
    return CreateFiles(client, {0, 1}, [&](uint64_t) {
      return NewFile{JoinPath(marker_directory_, name), {}};
    });
  }

  Result<bool> HasMarker(std::string_view name) {
    const Result<Entry> marker = client_.Lookup(JoinPath(marker_directory_, name));
    if (marker.ok() || marker.code() == ErrorCode::kNotFound) return marker.ok();
    return marker.status();
  }

  // Polls single names, because a listing grows with the namespace and every machine would repeat
  // it. Only a timeout lists the markers, to tell slow loaders from dead ones.
  template <typename GetName>
  Status WaitForMarkers(uint64_t count, const GetName& get_name) {
    size_t listed_count = 0;
    TimePoint deadline = std::chrono::steady_clock::now() + kProgressCheckInterval;
    for (uint64_t index = 0; index < count;) {
      RIDGEWAY_ASSIGN_OR_RETURN(exists, HasMarker(get_name(index)));
      if (exists) {
        ++index;
        continue;
      }
      RIDGEWAY_ASSIGN_OR_RETURN(is_complete, HasMarker(kCompleteMarker));
      if (is_complete) break;
      if (std::chrono::steady_clock::now() >= deadline) {
        RIDGEWAY_ASSIGN_OR_RETURN(markers, ListMarkers());
        if (std::exchange(listed_count, markers.size()) == markers.size()) {
          return Status(ErrorCode::kUnavailable, "the other machines' loaders make no progress");
        }
        deadline = std::chrono::steady_clock::now() + kProgressCheckInterval;
      }
      progress_.Update(
          [&] { return fmt::format("Waiting for the other machines: {}", get_name(index)); });
      std::this_thread::sleep_for(kPollInterval);
    }
    return Status();
  }

  // One depth at a time, so that every parent exists. Each machine creates the datasets' roots.
  Status CreateDirectories(const absl::flat_hash_set<uint64_t>& parts) {
    Plan plan;
    plan.AddPhase("load", 1s);
    RIDGEWAY_ASSIGN_OR_RETURN(generator, Generator::Create(config_, {}, plan, {0, 1}));
    const auto& directories = model_.directories();
    Status first_error;
    for (uint32_t depth = 0; depth <= NamespaceModel::kMaxDirectoryDepth; ++depth) {
      generator->RunTasks(directories.size(), kMkdirConcurrency, [&](uint64_t index) {
        if (directories[index].depth != depth || !first_error.ok()) return generator->EndTask();
        const std::string_view path = model_.GetDirectoryPath(index);
        if (depth > NamespaceModel::kDatasetDepth && !parts.contains(GetDirectoryPart(path))) {
          return generator->EndTask();
        }
        CreateDirectory(*generator, path, 1, first_error);
        progress_.Update([&] {
          return fmt::format("Loading: {} of {} directories", created_count_.load(),
                             directories.size());
        });
      });
    }
    return first_error;
  }

  void CreateDirectory(Generator& generator, std::string_view path, int attempt, Status& error) {
    generator.GenerateClient().Mkdir(
        path, MakeMkdirOptions(model_.GetAttributeKey(path)),
        [this, &generator, path, attempt, &error](const Result<Entry>& result) {
          if (ShouldRetry(result.code(), attempt)) {
            return CreateDirectory(generator, path, attempt + 1, error);
          }
          if (!IsCreated(result.code()) && error.ok()) error = result.status();
          ++created_count_;
          generator.EndTask();
        });
  }

  Status CreateChunksInParallel() {
    // A chunk keeps about one shard busy, and its thread waits most of the time.
    const uint64_t thread_count = std::min<uint64_t>(2 * CountCores(), kMaxThreadCount);
    std::vector<std::future<Status>> threads;
    threads.reserve(thread_count);
    for (uint64_t index = 0; index < thread_count; ++index) {
      threads.push_back(std::async(std::launch::async, [this] {
        Status status = CreateChunks();
        if (!status.ok()) next_chunk_index_ = chunks_.size();
        return status;
      }));
    }
    const TimePoint start_time = std::chrono::steady_clock::now();
    for (std::future<Status>& thread : threads) {
      while (thread.wait_for(kPollInterval) != std::future_status::ready) {
        progress_.Update([&] {
          const uint64_t count = created_count_;
          return fmt::format("Loading: {} entries, {}%, {:.0f} entries/s", count,
                             100 * finished_chunk_count_ / std::max<size_t>(chunks_.size(), 1),
                             count / ToSeconds(std::chrono::steady_clock::now() - start_time));
        });
      }
      RIDGEWAY_RETURN_IF_ERROR(thread.get());
    }
    return Status();
  }

  Status CreateChunks() {
    RIDGEWAY_ASSIGN_OR_RETURN(client, Client::Open(config_));
    std::string path;
    const auto make_file = [&](uint64_t file) {
      model_.FormatFilePath(model_.LocateFile(file), path);
      return NewFile{path, MakeCreateOptions(model_.GetAttributeKey(path))};
    };
    for (size_t index = next_chunk_index_++; index < chunks_.size(); index = next_chunk_index_++) {
      const uint64_t first_file = chunks_[index] * kChunkFileCount;
      const IndexRange files{first_file,
                             std::min(first_file + kChunkFileCount, model_.file_count())};
      RIDGEWAY_RETURN_IF_ERROR(CreateFiles(*client, files, make_file));
      RIDGEWAY_RETURN_IF_ERROR(CreateMarker(*client, GetChunkMarker(chunks_[index])));
      created_count_ += files.size();
      ++finished_chunk_count_;
    }
    return Status();
  }

  const ClientConfig& config_;
  const NamespaceModel& model_;
  Client& client_;
  const std::string marker_directory_;
  const uint64_t chunk_count_;
  ProgressPrinter progress_;
  std::vector<uint64_t> chunks_;  // Those that this machine has yet to create.
  std::atomic<size_t> next_chunk_index_ = 0;
  std::atomic<size_t> finished_chunk_count_ = 0;
  std::atomic<uint64_t> created_count_ = 0;
};

}  // namespace

Status LoadNamespace(const ClientConfig& config, const NamespaceModel& model,
                     uint64_t generator_index, uint64_t generator_count) {
  RIDGEWAY_ASSIGN_OR_RETURN(client, Client::Open(config));
  return AddContext("cannot load the namespace",
                    Loader(config, model, *client).Load(generator_index, generator_count));
}

}  // namespace ridgeway::bench
