#include "unit/balancer/traces.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <random>

namespace ridgeway::balancer_test {

std::vector<Cell> GenerateCells(size_t cell_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<Cell> cells;
  for (size_t dataset = 0; dataset < kDatasetCount; ++dataset) {
    std::vector<std::string> directories = {fmt::format("/data/{}", dataset)};
    const size_t first_index = cells.size();
    const size_t end_index = cell_count * (dataset + 1) / kDatasetCount;
    while (cells.size() < end_index) {
      const uint64_t choice = random();  // Apart, since operands have no order of evaluation.
      const size_t parent = choice % (1 + random() % directories.size());
      directories.push_back(fmt::format("{}/{}", directories[parent], directories.size()));
      const size_t size = 1000 / (1 + random() % 1000);
      for (size_t index = 0; index < size && cells.size() < end_index; ++index) {
        cells.push_back({directories.back(), static_cast<NameHash>(random()), dataset});
      }
    }
    // A cell's position in its dataset is its popularity rank.
    for (size_t index = first_index; index < end_index; ++index) {
      std::swap(cells[index], cells[index + random() % (end_index - index)]);
    }
  }
  return cells;
}

Trace MakeImportTrace(double entry_count, Duration duration) {
  return [=](Duration time, std::vector<Cell>& cells) {
    const double progress = std::min(ToSeconds(time) / ToSeconds(duration), 1.0);
    for (Cell& cell : cells) cell.entry_count = progress * entry_count / cells.size();
  };
}

Trace MakeExponentialImportTrace(double entry_count) {
  return [=](Duration time, std::vector<Cell>& cells) {
    const double imported_count = std::min(100e3 * std::exp2(ToSeconds(time) / 4), entry_count);
    for (Cell& cell : cells) cell.entry_count = imported_count / cells.size();
  };
}

Trace MakeUniformTrace(double cpu) {
  return [=](Duration, std::vector<Cell>& cells) {
    for (Cell& cell : cells) cell.cpu = cpu / cells.size();
  };
}

Trace MakeOscillationTrace(double cpu, Duration swap_interval) {
  return [=](Duration time, std::vector<Cell>& cells) {
    constexpr double kHotShare = 0.7;
    constexpr double kRankOffset = 5;  // Keeps the hottest cell below one node's share.
    const size_t hot_dataset = time / swap_interval % 2;
    const double normalizer = std::log1p(1.0 * cells.size() / kDatasetCount / kRankOffset);
    double rank = kRankOffset + 0.5;
    for (Cell& cell : cells) {
      cell.cpu = (1 - kHotShare) * cpu / cells.size();
      if (cell.dataset == hot_dataset) cell.cpu += kHotShare * cpu / normalizer / rank++;
    }
  };
}

Trace MakePeakTrace(double cpu) {
  return [=](Duration time, std::vector<Cell>& cells) {
    constexpr double kDirectoryCount = 600'000;
    constexpr double kWritesPerCpuSecond = 6500;
    const double top_cpu = 0.35 * cpu / (std::log(kDirectoryCount) + std::numbers::egamma);
    const double uniform_cpu = 0.35 * cpu + top_cpu * std::log(kDirectoryCount / cells.size());
    std::vector<size_t> ranks(cells.size());
    std::iota(ranks.begin(), ranks.end(), 1);
    std::ranges::shuffle(ranks, std::mt19937_64(time / 30s));
    const size_t released_dataset = time / 60s % kDatasetCount;
    for (size_t index = 0; index < cells.size(); ++index) {
      Cell& cell = cells[index];
      cell.cpu = uniform_cpu / cells.size() + top_cpu / ranks[index];
      cell.write_frames_per_second = cell.cpu * kWritesPerCpuSecond;
      if (cell.dataset == released_dataset) cell.cpu += 0.3 * cpu * kDatasetCount / cells.size();
    }
  };
}

}  // namespace ridgeway::balancer_test
