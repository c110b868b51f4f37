#include "controller/events.h"

#include <spdlog/spdlog.h>

#include "base/path.h"

namespace ridgeway {

void LogEvent(const pb::Event& event) {
  spdlog::info("event={} description=[{}] reason=[{}]{}", event.kind(), event.description(),
               event.reason(),
               event.credential().empty() ? "" : " credential=" + QuoteText(event.credential()));
}

}  // namespace ridgeway
