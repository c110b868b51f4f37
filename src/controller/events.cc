#include "controller/events.h"

#include <spdlog/spdlog.h>

#include <boost/locale/encoding_utf.hpp>

#include "base/path.h"
#include "protocol/frame.h"

namespace ridgeway {

void RemoveOldEvents(std::deque<pb::Event>& events, size_t max_count, size_t& tree_event_count) {
  while (events.size() > max_count) {
    const auto oldest = tree_event_count > max_count / 2 ? std::ranges::find_if(events, IsTreeEvent)
                                                         : events.begin();
    tree_event_count -= IsTreeEvent(*oldest) ? 1 : 0;
    events.erase(oldest);
  }
}

void EscapeInvalidText(pb::Event& event) {
  for (std::string* text : {event.mutable_description(), event.mutable_reason()}) {
    if (boost::locale::conv::utf_to_utf<char>(*text) != *text) *text = QuoteText(*text);
  }
}

void LogEvent(const pb::Event& event) {
  spdlog::info("event={} description=[{}] reason=[{}]{}", event.kind(), event.description(),
               event.reason(),
               event.credential().empty() ? "" : " credential=" + QuoteText(event.credential()));
}

pb::MergedDirectory MakeMergedDirectory(uint64_t hash_seed, std::string_view path,
                                        uint64_t directory_id, const pb::Route& parent) {
  pb::MergedDirectory merged;
  merged.set_directory_id(directory_id);
  merged.set_parent_directory_id(parent.directory_id());
  merged.set_hash(GetFragmentHash(hash_seed, GetEntryRouteKey(hash_seed, path), parent.prefix()));
  return merged;
}

}  // namespace ridgeway
