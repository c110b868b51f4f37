#include "node/reporting/controller_contact.h"

#include <algorithm>

namespace ridgeway {
namespace {

constexpr Duration kMaxReplyGap = 2s;  // Twice the longest report interval.

// A leader that was paused answers reports until it steps down, which takes up to 2 s. So the
// replies after a gap count only once they have lasted this long.
constexpr Duration kMinContactDuration = 4s;

Duration GetInterval(const ControllerContact::Timestamp& start,
                     const ControllerContact::Timestamp& end) {
  return std::max<Duration>(end.monotonic_time - start.monotonic_time,
                            end.wall_time - start.wall_time);
}

}  // namespace

void ControllerContact::RecordReply(const Timestamp& now) {
  if (last_counted_reply_ && GetInterval(last_reply_, now) > kMaxReplyGap) {
    counts_from_ = now.monotonic_time + kMinContactDuration;
  }
  last_reply_ = now;
  if (now.monotonic_time >= counts_from_) last_counted_reply_ = now;
}

std::optional<Duration> ControllerContact::GetSilence(const Timestamp& now) const {
  if (!last_counted_reply_) return std::nullopt;
  return GetInterval(*last_counted_reply_, now);
}

}  // namespace ridgeway
