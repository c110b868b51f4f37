#pragma once

#include <array>

#include "bench/model/distributions.h"
#include "bench/model/namespace_model.h"

namespace ridgeway::bench {

// Draws files of a namespace, several at a time: the model is larger than the CPU's caches, and
// the cache misses of a group of draws overlap.
class FileSampler {
 public:
  explicit FileSampler(const NamespaceModel& model) : model_(model) {}
  virtual ~FileSampler() = default;

  FilePosition GenerateFile();

 protected:
  static constexpr size_t kGroupSize = 16;
  using Group = std::array<FilePosition, kGroupSize>;

 private:
  virtual Group GenerateGroup(const NamespaceModel& model) = 0;

  const NamespaceModel& model_;
  Group group_;
  size_t next_index_ = kGroupSize;
};

// The files whose indexes `epoch` returns.
class EpochFileSampler final : public FileSampler {
 public:
  EpochFileSampler(const NamespaceModel& model, const EpochSampler& epoch)
      : FileSampler(model), epoch_(epoch) {}

 private:
  Group GenerateGroup(const NamespaceModel& model) override;

  EpochSampler epoch_;
};

// A uniform file of each directory that `directories` returns.
class ZipfFileSampler final : public FileSampler {
 public:
  // All arguments must outlive the sampler.
  ZipfFileSampler(const NamespaceModel& model, const ZipfSampler& directories, Random& random)
      : FileSampler(model), directories_(directories), random_(random) {}

 private:
  Group GenerateGroup(const NamespaceModel& model) override;

  const ZipfSampler& directories_;
  Random& random_;
};

}  // namespace ridgeway::bench
