#include "unit/balancer/recording.h"

#include <fstream>
#include <iomanip>
#include <numeric>

#include "base/check.h"

namespace ridgeway::balancer_test {
namespace {

constexpr size_t kCellsPerPartition = 8;

}  // namespace

Recording ReadRecording(const std::string& name) {
  std::ifstream file(RIDGEWAY_RECORDING_DIRECTORY "/" + name + ".txt");
  Recording recording;
  std::string version;
  size_t partition_count = 0;
  size_t sample_count = 0;
  file >> version >> recording.shard_count >> partition_count >> sample_count;
  RIDGEWAY_CHECK(version == "ridgeway-load-trace-1");
  recording.partitions.resize(partition_count);
  for (RecordedPartition& partition : recording.partitions) {
    file >> partition.shard >> partition.range.first >> partition.range.last >>
        partition.entry_count >> std::quoted(partition.path);
  }
  recording.samples.assign(sample_count, std::vector<double>(partition_count));
  for (std::vector<double>& sample : recording.samples) {
    for (double& load : sample) file >> load;
  }
  RIDGEWAY_CHECK(!file.fail());
  return recording;
}

std::vector<Cell> MakeRecordedCells(const Recording& recording) {
  std::vector<Cell> cells;
  for (const RecordedPartition& partition : recording.partitions) {
    const NameHash step = (partition.range.last - partition.range.first) / kCellsPerPartition;
    for (NameHash index = 0; index < kCellsPerPartition; ++index) {
      cells.push_back({.directory = partition.path,
                       .hash = partition.range.first + index * step,
                       .entry_count = partition.entry_count / kCellsPerPartition});
    }
  }
  return cells;
}

Trace MakeRecordedTrace(const Recording& recording, double node_cpu) {
  double total_load = 0;
  for (const std::vector<double>& sample : recording.samples) {
    total_load += std::reduce(sample.begin(), sample.end());
  }
  const double scale = node_cpu * recording.shard_count * recording.samples.size() / total_load;
  return [&recording, scale](Duration time, std::vector<Cell>& cells) {
    const std::vector<double>& sample = recording.samples.at(time / 1s);
    for (size_t index = 0; index < cells.size(); ++index) {
      cells[index].cpu = scale * sample[index / kCellsPerPartition] / kCellsPerPartition;
    }
  };
}

}  // namespace ridgeway::balancer_test
