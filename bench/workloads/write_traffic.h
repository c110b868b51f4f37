#pragma once

#include "bench/generator/generator.h"
#include "bench/workloads/write_ledger.h"

namespace ridgeway::bench {

// Returns a source of tokens that no other process, traffic class or run produces.
Random MakeTokenSource(const Generator& generator, TrafficClass traffic_class, uint64_t stream);

// Sends the writes of one traffic class into the directories of the namespace, and checks their
// answers. `time` is the scheduled send time. A removal or rename picks a random entry that this
// object created, and its creator sends it; if there is none, a creation replaces it.
class WriteTraffic {
 public:
  // Objects of one class and process need different values of `stream`.
  WriteTraffic(Generator& generator, const NamespaceModel& model, TrafficClass traffic_class,
               uint64_t stream = 0);

  // Before the run: creates entries in `directories`, so that the first removals and renames at
  // `write_rate` have something to work on.
  void CreateInitialEntries(IndexRange directories, double write_rate);

  void CreateEntry(EntryType type, uint32_t directory, Duration time);
  void RemoveEntry(EntryType type, uint32_t fallback_directory, Duration time);

  // One rename in five moves the entry to `other_directory`.
  void RenameEntry(EntryType type, uint32_t other_directory, Duration time);

  const WriteLedger& ledger() const { return ledger_; }

 private:
  Request MakeWrite(Duration time) const { return {time, traffic_class_, RequestKind::kWrite}; }

  // Returns the entry for a removal or rename whose request has begun, or nothing.
  std::optional<WriterEntry> BeginChange(EntryType type, uint32_t fallback_directory,
                                         Duration time);

  template <typename Callback>
  void SendCreation(EntryType type, uint32_t directory, Callback done);

  void ReportViolation(std::string_view operation, const WriterEntry& entry,
                       const Violation& violation);

  Generator& generator_;
  const NamespaceModel& model_;
  TrafficClass traffic_class_;
  Random tokens_;
  uint32_t revision_ = 0;
  WriteLedger ledger_;
};

}  // namespace ridgeway::bench
