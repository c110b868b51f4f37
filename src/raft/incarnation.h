#pragma once

#include <cstdint>
#include <string_view>

// An operator can re-form a group that has lost its majority from one survivor, whose log may lack
// committed entries. That starts a new incarnation of the group. The incarnation is the high bits
// of the term, so each message, log entry and report carries it, and each comparison of terms ranks
// it above all earlier ones.
namespace ridgeway::raft {

inline constexpr int kIncarnationShift = 40;
inline constexpr uint64_t kMaxIncarnation = 1 << 12;

constexpr uint64_t GetIncarnation(uint64_t term) { return term >> kIncarnationShift; }
constexpr uint64_t GetFirstTerm(uint64_t incarnation) { return incarnation << kIncarnationShift; }

// A new group starts in a later incarnation if a lost group may have had its id.
struct LogStart {
  uint64_t incarnation = 0;
  std::string_view command;  // If not empty, the first entry of the log.
};

}  // namespace ridgeway::raft
