# One-host measurements of the new request path

Hedged reads, send intervals, write admission, read relays and the one-step split were compared with 0d4e733 on an otherwise idle
host. CPU for each operation rose by 1 to 5%. **The lookup tail near capacity regressed**, and the start of a burst misses its targets.
No run had a wrong answer. Requests failed only where stated.

## Method

A virtual machine with 32 AMD EPYC cores; `scripts/build --quick`; 16 real-time nodes on cores 0-15, and 15 generators on 16-30.

```sh
chrt -f 1 taskset -c 0-15 ridgeway cluster start --directory cluster --nodes 16 --pin
export RIDGEWAY_CONFIG=cluster/client.toml
chrt -f 1 taskset -c 16-30 ridgeway-bench load --entries 10000000
sleep 10
chrt -f 1 taskset -c 16-30 ridgeway-bench run ARGUMENTS --entries 10000000 --clients 25000 --processes 15 --pin
```

Each row is one run. Latencies are p50 / p99 / p99.9 / maximum in ms. Steal is the highest steal time of a 10 s window; over 1 s
makes the window void.

## `peak --rate 600000`

| Commit | `--duration` | Lookups | Write p99 | Attempts | Node, generator µs | Generator lateness p99 | Steal, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0d4e733 | 20 | 0.93 / 12 / 58 / 245 | 9.6 | 1.006 | 22.5, 19.7 | 0.36 | 3.5 |
| f4cb190 | 30 | 2.0 / 198 / 430 / 1,455 | 71 | 1.030 | 22.8, 20.8 | 54 | 29 |
| f4cb190 | 30 | 0.95 / 245 / 608 / 1,795 | 47 | 1.028 | 22.9, 20.4 | 23 | 0.8 |
| 49d1ef1 | 20 | 0.96 / 579 / 1,007 / 2,878 | 109 | 1.051 | 22.7, 20.3 | 100 | 0.2 |
| 87a6a44 | 20 | 197 / 1,653 / 2,886 / 9,055 | 856 | 1.177 | 24.8, 22.8 | 860 | 1.2 |
| a3abc67 | 20 | 1.1 / 262 / 688 / 2,010 | 56 | 1.029 | 23.5, 21.1 | 40 | 4.3 |
| d058e35 | 20 | 0.99 / 357 / 893 / 2,917 | 56 | 1.031 | 23.0, 20.8 | 37 | 1.2 |
| f4cb190, `--rate 450000` | 20 | 1.3 / 13 / 67 / 307 | 15 | 1.011 | 26.8, 22.8 | 2.7 | 48 |

The step from no load builds a queue on 8 to 15 nodes. 0d4e733 drains it in 1.2 s, and 49d1ef1 had queues for 7 s. The collapse at
87a6a44 came from retries of lookups that only waited in a queue, which 09bb953 fixed. A wrong guess was that background work
starved the lookups: a saturated node spends 20% on events, 18% on receiving, 43% on lookups and 13% on writes.

These experiments were not merged. They ran for 20 s. In the second window, the background p99 of 0d4e733 was 2.1 ms, and that of
a3abc67 209 ms.

| Change | Lookups | Second window p99 | Attempts | Lateness p99 | Steal, s |
| --- | --- | --- | --- | --- | --- |
| a3abc67, first lookup timeout 30 ms later | 0.97 / 220 / 684 / 1,991 | 39 | 1.018 | 0.35 | 0.6 |
| a3abc67, no hot shard detection | 0.95 / 367 / 705 / 1,929 | 392 | 1.033 | 1.8 | 0.3 |
| A: 2a40669, a send interval spreads a client's lookups over the replicas for 5 s | 1.4 / 430 / 910 / 2,251 | 91 | 1.033 | 49 | 25 |
| B: A, and the first lookup timeout 12 ms later | 1.0 / 60 / 336 / 1,300 | 6.4 | 1.013 | 0.73 | 5.6 |
| C: B, and send intervals of lookups at most 20 ms | 0.96 / 141 / 283 / 1,369 | 2.8 | 1.012 | 3.9 | 1.9 |

They suggest three causes, but single runs do not prove them: early hedges add load, reads reach the followers late, and send intervals
hold lookups in the clients.

## `hot-read --rate 600000`

| Commit | `--duration` | `file_start` p99, maximum | `file` | `subtree` | Steal, s |
| --- | --- | --- | --- | --- | --- |
| f4cb190 | 18 | 350, 1,024 | 1.0 / 6.4 / 62 / 82 | 1.5 / 583 / 944 / 1,914 | 2.4 |
| f4cb190 | 18 | 268, 750 | 1.0 / 1.5 / 4.3 / 25 | 1.3 / 359 / 747 / 2,110 | 0.3 |
| 49d1ef1 | 12 | 319, 863 | 1.0 / 1.5 / 1.9 / 2.8 | 1.3 / 591 / 952 / 2,312 | 0.2 |
| a3abc67 | 12 | 394, 838 | 1.0 / 1.7 / 3.3 / 5.2 | 1.6 / 1,053 / 1,711 / 4,040 | 0.9 |
| d058e35 | 12 | 373, 826 | 1.0 / 1.6 / 3.1 / 5.0 | 1.3 / 726 / 1,124 / 2,904 | 0.2 |
| Experiment A | 12 | 380, 780 | 1.1 / 3.6 / 5.7 / 13 | 1.7 / 621 / 990 / 2,366 | 15 |
| Experiment C | 12 | 357, 650 | 0.92 / 1.8 / 2.8 / 4.5 | 1.2 / 155 / 321 / 1,208 | 1.8 |

At 49d1ef1, a second or third hot shard was detected 0.8 to 1.6 s after its node's queue had formed.

## Bursts and isolation

| Commit | Arguments | Result |
| --- | --- | --- |
| f4cb190 | `checkpoint --rate 200000 --background-rate 200000 --duration 10` | First 2 s: 3.7 / 419 / 692 / 1,220; then p99 6.4. Background lookup p99 3.6 times; slowest background write 1,195. Steal 1.7 s |
| 49d1ef1 | `blip --rate 420000 --duration 24 --variant cut` | The rate is back in 0.1 s, but the phase `after` has a lookup p99 of 591. 28,660 lookups and writes of the cut failed |
| 49d1ef1 | The same with `restart` | The rate is back in 4.1 s, and all clients are served in 10 s. 356 failed, nearly all pending when the cut began |
| 49d1ef1 | The same with `overload` | Goodput 1,098,000/s. 13,525 failed, and the generators could not send 34.9 million |
| 49d1ef1 | `isolation --rate 200000 --duration 15 --target shard --fault overload --overload-rate 412500` | Other shards' lookup p99 rises 8.5 times, to 9.8; their writes' up to 1.3 times. Target p99 187. Generator lateness p99 3.5 |
| 49d1ef1 | The same with `--fault pause-leader` | The target's slowest lookup 7.2, and slowest write 359. Other shards' lookup p99 1.1 times |

## `job-start --duration 18 --clients 1000 --processes 14`

These have 32,000 workers, and the local cluster's default seeds.

| Commit | `--rate` | Result |
| --- | --- | --- |
| 87a6a44 | 200,000 | A set-up error: 4,730 workers failed, with 28,232 ephemeral ports, and the generators ran up to 20 s late |
| 3d0ed17 | 100,000 | With 45,000 ports. Slowest first answer 0.85 s; background p99 1.8 times; 0.13 route queries for each worker |

## `node-fault --rate 420000`

3d0ed17, which lacks the fix 09bb953, with 20 million entries and the command of `docs/benchmark.md`. Steal was at most 0.6 s.

| Phase | Background lookups | Lookup p99.9 of the shards that the node led | Slowest background write |
| --- | --- | --- | --- |
| `warm_up` | 0.91 / 182 / 654 / 1,520 | | 593 |
| `quiet` | 0.81 / 1.7 / 4.4 / 16 | | 44 |
| `pause` | 0.88 / 182 / 612 / 1,356 | 84 | 639 |
| `cut_all` | 0.86 / 7.8 / 72 / 1,231 | 75 | 455 |
| `cut_peers` | 0.85 / 5.2 / 6.9 / 69 | 15 | 315 |
| `cut_inbound` | 0.83 / 5.6 / 26 / 113 | 55 | 431 |
| `cut_outbound` | 0.86 / 6.0 / 12 / 115 | 67 | 374 |
| `cut_udp` | 0.88 / 6.3 / 11 / 76 | 13 | 167 |
| `disk_stall` | 0.85 / 1.7 / 2.7 / 7.1 | 2.4 | 51 |
| `kill` | 0.83 / 2.1 / 6.2 / 16 | 5.8 | 60 |
| `rebuild` | 0.81 / 2.2 / 7.4 / 27 | 13 | 110 |

In `pause`, the shards without a replica on the node had a p99 of 252 ms. The cause was not traced.

## Experiment B in the simulator

None of these variants was merged or benchmarked.

| Variant | p99 in `ClusterAt90PercentRecoversFromASurge`, limit 20 ms | Other tests |
| --- | --- | --- |
| Spread each shard with a send interval for 5 s; lookup timeout slack 15 ms | 238 | Three `ClientRetryTest` cases take 16 ms, with limits of 6 and 7 |
| The same spread alone | 270 | |
| Spread for 5, 1 or 0.3 s; hedges 12 ms later for 5 s after a send interval | 453, 489, 45 | |
| Those later hedges alone | Passes | |
| Those later hedges; spread only the last shard with a send interval, for 5 s | Passes | The existing client, flow control and hot shard tests pass |

All ran on top of the growth of read plans on saturation (f701677), which 5fbb251 reverted. That change also raised the p99 of
`LookupsRecoverFromAnOverload` to 706 ms, with a limit of 3.6. The test passed without its rule that a queue makes a shard hot.

The last variant is this patch:

```diff
--- a/src/client/flow/retry_policy.cc
+++ b/src/client/flow/retry_policy.cc
@@ -28,4 +28,10 @@ constexpr Duration kInitialBackoffTimeout = 20ms;
 constexpr Duration kMinUnresponsiveDuration = 500ms;

+// How long a send interval for lookups affects the client's reads. A client of a large cluster
+// sends a shard its next lookup only seconds later.
+constexpr Duration kCongestionLifetime = 5s;
+// Exceeds the short queues of a cluster near its capacity, which hedges would lengthen.
+constexpr Duration kCongestedHedgeDelay = 12ms;
+
 void RecordFailure(Call& call, bool needs_token) {
   Call::Binding& binding = call.binding;
@@ -59,10 +65,12 @@ Address RetryPolicy::ChoosePreferredNode(const Call& call, bool is_bulk_work, Ti
   const Address& leader = channel.replicas.GetLeader();
   if (call.GetRequestClass() == RequestClass::kWrite) return leader;
-  if (!is_bulk_work && CanUseRelay(call)) {
-    return hot_shards_.ChooseReadTarget(channel.shard, loop_).value_or(leader);
+  bool uses_followers = channel.shard == congested_shard_ && now < congestion_expiry_;
+  if (is_bulk_work || !CanUseRelay(call)) {
+    uses_followers |= hot_shards_.IsHot(channel.shard, now);
+  } else if (const auto hot_target = hot_shards_.ChooseReadTarget(channel.shard, loop_)) {
+    return *hot_target;
   }
   const ReplicaSet::Addresses& replicas = channel.replicas.addresses();
-  return hot_shards_.IsHot(channel.shard, now) ? replicas[loop_.GenerateRandom() % replicas.size()]
-                                               : leader;
+  return uses_followers ? replicas[loop_.GenerateRandom() % replicas.size()] : leader;
 }

@@ -155,4 +163,5 @@ Duration RetryPolicy::GenerateAttemptTimeout(const Call& call, ClientTransport::
     const Duration p99 = round_trips_[static_cast<size_t>(RequestClass::kLookup)].GetP99();
     timeout = std::max(timeout, std::min(p99, kMaxQueueTimeout));
+    if (now < congestion_expiry_) timeout += kCongestedHedgeDelay;
   }
   if (delivery == ClientTransport::Delivery::kStream) timeout += kStreamTimeoutSlack;
@@ -182,4 +191,8 @@ void RetryPolicy::OnFinalReply(const Call& call, const Reply& reply, TimePoint n
   const RequestClass request_class = call.GetRequestClass();
   binding.channel->GetQueue(request_class).window.OnAnswer();
+  if (request_class == RequestClass::kLookup && reply.send_interval_us != 0) {
+    congested_shard_ = binding.channel->shard;
+    congestion_expiry_ = now + kCongestionLifetime;
+  }
   const bool is_last_attempt = reply.request_id == CallPool::GetRequestId(call);
   if (is_last_attempt) {
--- a/src/client/flow/retry_policy.h
+++ b/src/client/flow/retry_policy.h
@@ -80,5 +80,5 @@ class RetryPolicy {

  private:
-  // Returns the leader, or for a read of a hot shard possibly a follower or a relay.
+  // Returns the leader, or for a read of a hot or congested shard possibly another node.
   Address ChoosePreferredNode(const Call& call, bool is_bulk_work, TimePoint now);

@@ -103,4 +103,8 @@ class RetryPolicy {
   // they get no refund, and none of the tokens that a lost request needs.
   RetryBudget hedge_budget_{/*capacity=*/4, /*ratio=*/0.02F};
+  // The last shard that stated a send interval for lookups. Only its reads are spread: a follower
+  // read costs more, so spreading all shards would keep a busy cluster above its capacity.
+  ShardId congested_shard_ = 0;
+  TimePoint congestion_expiry_;
   CircuitBreakers breakers_;
   HotShards hot_shards_;
```

## 4677b40 against 0d4e733

Three alternating runs each, with the method above, 8 s after the load, and `--duration 20`. The run at 600,000/s followed the one at
450,000/s on the same cluster. The first run of each commit had over 1 s of steal time in every window. No request failed.

| Commit | Rate | Lookup p99 | Slowest lookup | Write p99 | Node µs | Windows in the SLO, of 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 0d4e733 | 450,000 | 2.9, 1.4, 1.5 | 36, 12, 34 | 11, 7.5, 9.6 | 27.5, 25.5, 25.6 | 3 |
| 4677b40 | 450,000 | 81, 2.9, 41 | 909, 816, 974 | 18, 10, 7.4 | 28.7, 26.4, 26.5 | 3 |
| 0d4e733 | 600,000 | 403, 2.2, 2.1 | 4,721, 113, 40 | 193, 7.4, 7.3 | 23.9, 20.7, 21.0 | 2 |
| 4677b40 | 600,000 | 868, 169, 74 | 4,061, 2,088, 1,363 | 137, 10, 7.6 | 23.8, 21.6, 21.7 | 0 |

The load took 14.1, 13.9 and 10.6 s before, and 15.5, 11.0 and 12.4 s now, so reading connections from a job shows no cost here.

On 4677b40 alone, `isolation` with 33 times a shard's load raised the lookup p99 of shards on the same nodes 4.2, 1.5 and 1.7 times,
and that of new clients 3.6, 2.1 and 1.9 times. `blip --rate 420000 --duration 18` had 4,252, 1,041 and 2,928 failed requests, although
its cut of 6 s is shorter than the timeout. The cause was not traced.

## 65503f6 against 0d4e733

The same method, after [reads began to avoid slow nodes](slow-nodes.md). A star marks a run with over 1 s of steal time in a window.

| Commit | Rate | Lookup p99 | Slowest lookup | Write p99 | Node µs |
| --- | --- | --- | --- | --- | --- |
| 0d4e733 | 450,000 | 1.6, 1.7*, 1.9* | 18, 36, 31 | 9.6, 12, 16 | 26.2, 26.4, 26.6 |
| 65503f6 | 450,000 | 1.7, 3.8*, 1.8* | 21, 135, 14 | 8.8, 10, 12 | 26.7, 27.8, 27.0 |
| 0d4e733 | 600,000 | 3.2, 28*, 3.2 | 179, 1,158, 51 | 9.0, 15, 6.1 | 22.0, 22.6, 22.1 |
| 65503f6 | 600,000 | 8.1, 120*, 30* | 544, 1,301, 389 | 6.9, 21, 11 | 22.5, 23.3, 23.0 |

`node-fault --rate 420000` at ff170d0, with 10 million entries, a hedge slack of 3 ms and no failure. Background lookups are p99 / p99.9:

| Phase | Lookups | p99.9 of the shards that the node led | Slowest write |
| --- | --- | --- | --- |
| `pause` | 1.8 / 8.1 | 19 | 379 |
| `cut_all` | 1.8 / 6.0 | 7.3 | 316 |
| `cut_peers` | 1.6 / 5.2 | 9.4 | 305 |
| `cut_inbound` | 2.4 / 53 | 151 | 419 |
| `cut_outbound` | 3.1 / 7.0 | 17 | 336 |
| `cut_udp` | 6.0 / 32 | 235 | 211 |
| `disk_stall` | 2.0 / 5.3 | 6.3 | 56 |
| `kill` | 1.7 / 9.0 | 50 | 51 |
| `rebuild` | 1.4 / 3.9 | 5.2 | 113 |

A last attempt, at 65c5083, got a host with heavy steal time, on which `node-fault` did not finish. `blip` failed 1,482 requests there, with 24 s of steal in each
window. `isolation` with 33 times a shard's load left other shards' lookup p99 unchanged, and raised that of new clients 2.3 times.
