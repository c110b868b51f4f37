# Read confirmation and the cost of messages

A message between nodes costs about 4 µs on each side, and a lookup's whole budget is about 10 µs. A textbook ReadIndex round
is four messages (32 µs), so the number of messages decides the cost. All figures are packet counts from the simulator
(three voters, 50-300 µs latency, 0.1-1 ms syncs). CPU on real sockets was not measured here.

## Decisions

- **One round in flight, to one follower.** Two messages for each round instead of four. The target is whoever completed
  the last quorum; an overdue round goes to everyone, and the first to reply becomes the target. A fixed 1 ms fallback would
  fire on every round across a 2-3 ms tunnel, so the delay is twice the smoothed round trip.
- **A follower's request is its own confirmation.** The follower was in term T after the read arrived, and the leader is in
  term T on receipt. With three voters that is a quorum, so a follower read is one round trip instead of two.
- **Identifiers.** Rounds are numbered within a term, and a term has one leader in one boot. Follower tickets restart at 1,
  so requests carry a random 64-bit nonce. A boot counter was rejected: an old disk repeats it.
- **Reads survive a change of leader.** Failing them would turn a 3 ms failover into a client retry.

## Leases

One group at 25,000 reads/s:

| | Packets for each read | Failover after a kill |
| --- | --- | --- |
| ReadIndex | 0.231 | 3 ms at the median |
| Leases | 0.006 | The election timeout, 240 ms |

At 8 µs a packet, leases would save about 1.8 µs for each read, and the round trip. They stay off: a clock that stops during
a pause gives a stale answer, and the broken connection can no longer trigger an election.

## Append window

One group at 10,000 proposals/s, by `max_small_inflight_appends`:

| Window | 1 | 2 | 4 | 1000 |
| --- | --- | --- | --- | --- |
| Packets for each entry | 0.45 | 0.69 | 1.00 | 2.38 |

Unlimited pipelining costs 19 µs of messages for each entry, which is the whole budget of a create. The follower's sync
batches entries anyway. A window of 1 is cheapest, but nearly every entry then waits for a whole round trip and sync before
it is sent; 2 was chosen on that argument, without a latency measurement. Batches of 32 KiB ignore the window.
