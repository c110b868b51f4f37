#pragma once

#include <deque>

#include "protocol/control.pb.h"

namespace ridgeway {

// Returns true for the removal, restore or purge of a tree. Any client can cause many of these.
inline bool IsTreeEvent(const pb::Event& event) { return event.kind().starts_with("tree_"); }

// Removes the oldest events beyond `max_count`. Clients cause the events of trees, and must not be
// able to displace all others, so those go first while they are more than half.
void RemoveOldEvents(std::deque<pb::Event>& events, size_t max_count, size_t& tree_event_count);

// Quotes a description or a reason that is not UTF-8. A replica of release 0.2.0 declares them as
// `string`, and would abort on the command.
void EscapeInvalidText(pb::Event& event);

// Writes `event` to the process's log.
void LogEvent(const pb::Event& event);

// For the event of a merge of the directory `path` into the partition `parent`.
pb::MergedDirectory MakeMergedDirectory(uint64_t hash_seed, std::string_view path,
                                        uint64_t directory_id, const pb::Route& parent);

}  // namespace ridgeway
