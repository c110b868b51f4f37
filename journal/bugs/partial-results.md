# Results that looked complete and were not

Checks of 0.1.0 from outside found four kinds of wrong answer that carried no sign of being wrong.

## Totals without some shards

Only a leader reports a shard's figures. Without one, `status` showed 0 entries and summed the other shards' counters.

| Option | Result |
| --- | --- |
| Take the figures from a follower | It may lag, and may be down too, so a marker is still needed. Not built |
| Make the counters `null` | Breaks scripts that poll them during a failover, and a lower bound is still useful. Rejected |
| `null` for one shard's or node's figure; a number and a `partial` flag for a total | Chosen |

The metrics had the same gap: a shard with no running replica has no series, so the alert for a missing leader could not
fire. `ridgeway_shards` gives the expected count.

## Sums of sizes

A size is any 64-bit number, so two files made `du` wrap. A limit on sizes would not cover stored data, and an error on
overflow would let one client break `du /` for all. The shards now sum in 128 bits, which costs one more byte in a page of
a walk. Widening `DiskUsage::size_bytes` would break C++ programs that print it, so it saturates, beside an exact field.
Import, backup and `status` sum no file sizes.

## fsspec

| Option | Result |
| --- | --- |
| Use the base class for everything | It treats an unavailable shard as a missing path, and `du` sends a lookup for each file. Rejected |
| Normalize every path on entry | `glob` would match, but the results would not start with the caller's root, as the local ones do. Rejected |
| Keep the caller's spelling, and put the parallel walk's results below it | Chosen |

The local results themselves depend on the version: `find` includes the root in 2023.9.2 and not in 2023.6.0. The
differential test therefore compares with whichever version is installed. It passes with 2022.11.0, 2023.9.2 and 2026.9.0;
before the change, all 28 cases failed with 2026.9.0. With 2023.6.0, a `maxdepth` of 0 is accepted where the local file
system refuses it. One wrong guess was that `glob` needs no override: the base class of 2022.11 reads `a/` as `a/*`, and
its local file system does not.

## Commands with nothing to act on

Failing whenever nothing changes would break retries and clean-up scripts. The rule is that a command succeeds only if
the requested state holds. These did not follow it:

| Command | Fault |
| --- | --- |
| `cluster stop`, `host stop` | Printed "Stopped 0 nodes" for nodes that run without a valid pid file, as under systemd. They now test the data directory's lock |
| `admin drain` | Counted neither learners nor the controller's replica, and marked the nodes before a wrong id |
| `credentials rotate-ca --retire-previous` | Succeeded without a previous key, which left the current one trusted |
| `credentials revoke --serial` | Accepted any number |

Credentials are issued offline, so the cluster cannot know every serial, and a checksum would not cover those of 0.1.0.
But a serial is odd and has at most 63 bits, so one that a JSON reader rounded to a double is nearly always detectable.
Such numbers are refused, as are those below 2^32, which 0.1.0 issued with a probability of 2^-31; the file still revokes
those. A mistyped serial that stays plausible is accepted, with a warning.
