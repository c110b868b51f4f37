#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace ridgeway::raft {

// Tunes every group of a host. No option but `cluster_id` affects safety.
struct Options {
  // Unless it is 0, a replica loads no snapshot that names another cluster.
  uint64_t cluster_id = 0;

  // The period of heartbeats and of all timeout checks.
  Duration tick_interval = 40ms;

  // A follower campaigns after this much silence from its leader, and a leader steps down after
  // this much silence from a majority. On a fast and steady network, a follower waits 5/8 of it.
  // A leader whose majority had no spare voter waits eight times as long.
  Duration election_timeout = 240ms;

  // The delay between the campaigns of consecutive voters, which avoids split votes.
  Duration campaign_stagger = 20ms;

  // A leader hands over when a write to its log has been unsynced for this long.
  Duration disk_stall_timeout = 240ms;

  // An unconfirmed read fails after between one and two times this long.
  Duration read_timeout = 300ms;

  // The least delay after which a read round is repeated to every voter.
  Duration min_read_retry_delay = 1ms;

  size_t max_append_bytes = 256 << 10;  // For each message; one larger entry goes alone.
  size_t max_inflight_bytes = 4 << 20;  // For each follower.

  // The applied entries that a group keeps in memory. Older ones are read from the shared log.
  // A group whose log has not grown for 25 ticks keeps none.
  size_t max_cached_bytes = 2 << 20;

  // A follower stops acknowledging while more committed entries than this are unapplied.
  size_t max_apply_backlog_bytes = 64 << 20;

  // A new leader serves nothing until it has applied its log. With more committed bytes than this
  // unapplied (about 10 ms of work), a follower declines transfers and campaigns after the others.
  size_t max_candidate_backlog_bytes = 1 << 20;

  // A snapshot is due once a group's log exceeds both min_snapshot_log_bytes and the size of its
  // state times snapshot_log_ratio, times a random factor from 1 to 1.25. A larger ratio saves disk
  // writes, and costs disk space and replay time at a restart.
  uint64_t min_snapshot_log_bytes = 16 << 20;
  double snapshot_log_ratio = 0.5;

  // A node refuses a snapshot with which the states of its replicas would exceed this size.
  uint64_t max_state_bytes = UINT64_MAX;

  // Paces each snapshot that is sent to a follower.
  uint64_t snapshot_bytes_per_second = 200 << 20;
};

}  // namespace ridgeway::raft
