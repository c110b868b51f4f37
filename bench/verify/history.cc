#include "bench/verify/history.h"

#include <fmt/format.h>

#include "base/path.h"

namespace ridgeway::verify {
namespace {

constexpr uint64_t kLargeEntryPeriod = 61;
constexpr uint32_t kLargeEntryLocationCount = 400;
constexpr size_t kMaxPrintedNameCount = 6;

std::string FormatArguments(const OperationRecord& operation) {
  std::string text = QuoteText(operation.path);
  if (!operation.destination.empty()) {
    text += fmt::format(" to {}{}", QuoteText(operation.destination),
                        operation.replace ? " replace" : "");
  }
  if (operation.value != 0) text += fmt::format(" value={}", operation.value);
  if (operation.if_version) text += fmt::format(" if_version={}", *operation.if_version);
  return text;
}

std::string FormatResult(const OperationRecord& operation) {
  std::string text(GetErrorName(operation.error));
  if (operation.entry) text += " " + FormatEntry(*operation.entry);
  if (operation.listing.size() > kMaxPrintedNameCount) {
    return text + fmt::format(" ({} entries)", operation.listing.size());
  }
  for (const NamedEntry& child : operation.listing) text += " " + QuoteText(child.name);
  return text;
}

}  // namespace

std::vector<Location> MakeLocations(uint64_t value) {
  std::vector<Location> locations(value % kLargeEntryPeriod == 0 ? kLargeEntryLocationCount
                                                                 : value % 4);
  for (uint32_t index = 0; index < locations.size(); ++index) {
    locations[index] = {.server = index, .object = value << 16 | index};
  }
  return locations;
}

std::string FormatEntry(const Entry& entry) {
  if (entry.is_directory()) {
    return fmt::format("directory(created={} id={})", entry.mtime_ns, entry.id);
  }
  return fmt::format("file(created={} written={} version={} id={})", entry.size, entry.mtime_ns,
                     entry.version, entry.id);
}

std::string FormatOperation(const OperationRecord& operation) {
  return fmt::format("[{:.6f} s, {}] client {}: {} {} -> {}", ToSeconds(operation.invoked_at),
                     operation.has_returned()
                         ? fmt::format("{:.6f} s", ToSeconds(operation.returned_at))
                         : "in flight",
                     operation.client, kOperationNames[static_cast<size_t>(operation.kind)],
                     FormatArguments(operation), FormatResult(operation));
}

}  // namespace ridgeway::verify
