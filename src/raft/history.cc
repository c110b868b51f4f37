#include "raft/history.h"

#include <algorithm>

#include "raft/incarnation.h"

namespace ridgeway::raft {

std::string EncodeHistory(std::span<const LogPosition> history) {
  std::string encoded;
  LogPosition previous;
  for (const LogPosition position : history) {
    AppendPosition({position.term - previous.term, position.index - previous.index}, encoded);
    previous = position;
  }
  return encoded;
}

std::vector<LogPosition> DecodeHistory(std::string_view encoded) {
  std::vector<LogPosition> history;
  ByteReader reader(encoded);
  for (LogPosition position; !reader.empty() && reader.ok();) {
    const LogPosition difference = ReadPosition(reader);
    position = {position.term + difference.term, position.index + difference.index};
    history.push_back(position);
  }
  if (!reader.ok()) history.clear();
  return history;
}

bool LacksEntry(std::span<const LogPosition> history, LogPosition position) {
  if (history.empty()) return false;
  const uint64_t leader_term = history.back().term;
  // The leader of that term may have committed the entry after it sent its history.
  if (leader_term <= position.term) return leader_term < position.term;
  if (GetIncarnation(leader_term) > GetIncarnation(position.term)) return false;
  const auto next = std::ranges::find_if(
      history, [&](LogPosition known) { return known.index >= position.index; });
  if (next == history.end() || next->term < position.term) return true;
  if (next->index == position.index) return next->term != position.term;
  return next != history.begin() && std::prev(next)->term > position.term;
}

}  // namespace ridgeway::raft
