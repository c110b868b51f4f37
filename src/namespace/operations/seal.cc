#include "base/attribute_block.h"
#include "namespace/operations/write_executor.h"
#include "namespace/repartition.h"

namespace ridgeway {
namespace {

// A seal's boundary never merges. The rest is for quotas and the splits of hot directories.
constexpr size_t kSealBoundaryLimit = kMaxPartitionsPerShard * 3 / 4;

}  // namespace

// The transaction makes the directory a boundary, if it is none.
WriteOutcome WriteExecutor::ChangeSeal(const Request& request,
                                       const WriteEnvironment& environment) {
  if (!source_.exists) return Finish(ErrorCode::kNotFound);
  if (!source_.is_directory()) return Finish(ErrorCode::kNotDirectory);
  Entry& directory = source_.entry.attributes;
  const bool seals = request.operation == Operation::kSeal;
  if (directory.GetSealId().has_value() == seals) return Finish(ErrorCode::kOk, &directory);
  if (!source_.is_delegated() &&
      (environment.space_exhausted || name_space_.partitions().size() >= kSealBoundaryLimit)) {
    return Finish(ErrorCode::kNoSpace);
  }
  directory.attribute_block =
      ReplaceSealId(directory.attribute_block, seals ? name_space_.AllocateId() : 0);
  ++directory.version;
  return StartTransaction(/*delegate_source=*/false);
}

}  // namespace ridgeway
