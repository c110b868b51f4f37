#pragma once

#include <string>

#include "bench/generator/generator.h"
#include "bench/model/namespace_model.h"

namespace ridgeway::bench {

// Sends reads of the loaded namespace for one traffic class, and checks their answers. `time` is
// the scheduled send time.
class ReadTraffic {
 public:
  ReadTraffic(Generator& generator, const NamespaceModel& model, TrafficClass traffic_class)
      : generator_(generator), model_(model), traffic_class_(traffic_class) {}

  // `file` may be a name that never exists.
  void LookUpFile(AsyncClient& client, FilePosition file, Duration time);
  void LookUpDirectory(AsyncClient& client, uint32_t directory, Duration time);

  // One LookupMany call, in which each path counts as a lookup.
  void LookUpFiles(AsyncClient& client, const std::vector<FilePosition>& files, Duration time);

  void ListDirectory(AsyncClient& client, uint32_t directory, uint64_t limit, Duration time);

 private:
  Request MakeLookup(Duration time) const { return {time, traffic_class_, RequestKind::kLookup}; }
  void EndFileLookup(const Result<Entry>& result, FilePosition file, uint64_t attribute_key,
                     Duration time);

  Generator& generator_;
  const NamespaceModel& model_;
  TrafficClass traffic_class_;
  std::string path_;
};

}  // namespace ridgeway::bench
