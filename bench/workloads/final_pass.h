#pragma once

#include "bench/generator/generator.h"
#include "bench/workloads/write_ledger.h"

namespace ridgeway::bench {

// After the run: looks up every name in `ledger`. Counts "verified_names", and "unverified_names"
// for those that the cluster did not answer for.
void VerifyWrites(Generator& generator, const NamespaceModel& model, const WriteLedger& ledger);

// Removes the present entries of `ledger`, so that the next run sees the same namespace. Entries
// that remain after a failure are harmless.
void RemoveWrittenEntries(Generator& generator, const NamespaceModel& model,
                          const WriteLedger& ledger);

}  // namespace ridgeway::bench
