#include "namespace/nesting.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/check.h"
#include "base/path.h"

namespace ridgeway {
namespace {

static_assert(kMaxRenamedPathBytes <= UINT16_MAX);

// In entries. Limits a measurement to about 200 us.
constexpr size_t kMaxMeasurementCost = 16384;
constexpr size_t kDirectoryCost = 8;
// A rename measures a larger value, so that repeated renames do not inflate those of its ancestors.
constexpr size_t kMaxUnmeasuredBytes = 1024;

// Returns the nesting_bytes that the present entries of `root` require. Enters only subdirectories
// whose value is not 0, and keeps the stored value of each directory that it cannot finish.
size_t MeasureNesting(const EntryTree& tree, const EntryRange& root, size_t stored_bytes,
                      NestingRules rules) {
  struct Directory {
    EntryRange children;
    size_t path_bytes = 0;  // Relative to `root`.
    size_t stored_bytes = 0;
  };
  size_t nesting_bytes = 0;
  size_t cost = 0;
  for (std::vector<Directory> stack = {{root, 0, stored_bytes}}; !stack.empty();) {
    const Directory directory = stack.back();
    stack.pop_back();
    if (rules == NestingRules::kCurrent && directory.path_bytes > 0) {
      cost += kDirectoryCost;
      if (cost > kMaxMeasurementCost) {
        nesting_bytes = std::max(nesting_bytes, directory.path_bytes + directory.stored_bytes);
        continue;
      }
    }
    const auto visit = [&](const EntryKey& key, const StoredEntry& entry) {
      if (cost > kMaxMeasurementCost) {
        nesting_bytes = std::max(nesting_bytes, directory.path_bytes + directory.stored_bytes);
        return false;
      }
      const size_t path_bytes = directory.path_bytes + 1 + key.name.size();
      nesting_bytes = std::max(nesting_bytes, path_bytes);
      if (entry.nesting_bytes > 0) {
        if (rules == NestingRules::kBeforeVersion5) cost += kDirectoryCost;
        stack.push_back({{entry.children_key}, path_bytes, entry.nesting_bytes});
      }
      return true;
    };
    const auto& [children_key, range] = directory.children;
    tree.Scan({children_key, range.first}, range.last, visit, [&](const StoredEntry& entry) {
      return ++cost > kMaxMeasurementCost || entry.attributes.is_directory();
    });
  }
  return std::min(nesting_bytes, stored_bytes);
}

// Returns nesting_bytes for `root` with which it may have a path of `path_bytes`, if there are any.
std::optional<size_t> FitNesting(const EntryTree& tree, const EntryRange& root, size_t stored_bytes,
                                 size_t path_bytes, NestingRules rules) {
  const auto is_within_limit = [&](size_t nesting_bytes) {
    return path_bytes + kMaxPathBytes + nesting_bytes <= kMaxRenamedPathBytes;
  };
  if (is_within_limit(stored_bytes)) return stored_bytes;
  const size_t measured_bytes = MeasureNesting(tree, root, stored_bytes, rules);
  return is_within_limit(measured_bytes) ? std::optional(measured_bytes) : std::nullopt;
}

// Returns true if `stored_bytes` changed. At its maximum, it bars every rename to a longer path.
bool RaiseNesting(uint16_t& stored_bytes, size_t required_bytes) {
  required_bytes = std::min(required_bytes, kMaxRenamedPathBytes);
  if (required_bytes <= stored_bytes) return false;
  stored_bytes = required_bytes;
  return true;
}

}  // namespace

void RecordNesting(Namespace& name_space, Partition& partition, std::string_view path,
                   size_t nesting_bytes) {
  std::string_view remainder = GetRelativePath(path, partition.prefix);
  RaiseNesting(partition.nesting_bytes, 1 + remainder.size() + nesting_bytes);
  StoredEntry ancestor{.children_key = partition.directory_key};
  for (std::string_view name = GetFirstComponent(remainder); name.size() < remainder.size();
       name = GetFirstComponent(remainder)) {
    remainder.remove_prefix(name.size() + 1);
    const EntryKey key{ancestor.children_key, HashName(name_space.hash_seed(), name), name};
    RIDGEWAY_CHECK(name_space.tree().Find(key, ancestor));
    if (RaiseNesting(ancestor.nesting_bytes, 1 + remainder.size() + nesting_bytes)) {
      name_space.PutEntry(partition, key, ancestor);
    }
  }
}

bool AdmitDirectoryRename(Namespace& name_space, EntrySlot& slot, std::string_view destination,
                          NestingRules rules) {
  StoredEntry& entry = slot.entry;
  const EntryRange children{entry.children_key};
  std::optional<size_t> nesting_bytes = entry.nesting_bytes;
  if (rules == NestingRules::kCurrent && entry.nesting_bytes > kMaxUnmeasuredBytes) {
    nesting_bytes = MeasureNesting(name_space.tree(), children, entry.nesting_bytes, rules);
  }
  if (destination.size() > GetOriginalPath(slot.path).size()) {
    nesting_bytes =
        FitNesting(name_space.tree(), children, *nesting_bytes, destination.size(), rules);
  }
  if (nesting_bytes && *nesting_bytes != entry.nesting_bytes) {
    entry.nesting_bytes = *nesting_bytes;
    name_space.PutEntry(*slot.parent.partition, slot.key, entry);
  }
  return nesting_bytes.has_value();
}

bool CanRenamePartitions(const Namespace& name_space, std::string_view source,
                         std::string_view destination, NestingRules rules) {
  if (GetOriginalPath(destination).size() <= GetOriginalPath(source).size()) return true;
  return std::ranges::all_of(
      name_space.partitions().FindBelow(source), [&](const Partition* partition) {
        const size_t prefix_bytes = partition->prefix.size() - source.size() + destination.size();
        const EntryRange children{partition->directory_key, partition->range};
        return FitNesting(name_space.tree(), children, partition->nesting_bytes, prefix_bytes,
                          rules)
            .has_value();
      });
}

}  // namespace ridgeway
