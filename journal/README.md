# Journal

Each entry records a problem, how it was found, every option that was tried with its numbers, and the wrong guesses. An entry describes
the code of its time; [the manual](../README.md#documentation) describes today's. Reviews and labels are a model's.

## Design decisions and measurements

- [When a node adopts the map of another history](design/adoption-of-another-map.md)
- [AES-GCM from Intel's IPsec-MB](design/aead-library.md)
- [Optional attributes as one block](design/attribute-block.md)
- [The priority of background work](design/background-priority.md)
- [A backup in parts](design/backup-in-parts.md)
- [Backup, restore and check](design/backup.md)
- [Balancer](design/balancer.md)
- [The baseline](design/baseline.md)
- [Batching follows the number of senders, not the rate](design/batching-by-senders.md)
- [Batching and pinning](design/batching.md)
- [The cost of the load generator](design/benchmark-generator.md)
- [The benchmark's namespace and its checks](design/benchmark-namespace.md)
- [Bulk loading, and the costs of the other features](design/bulk-load.md)
- [The bytes that a load and a write send to the disks](design/bytes-written.md)
- [The C interface](design/c-interface.md)
- [Flow control for calls between nodes](design/calls-between-nodes.md)
- [The change feed](design/change-feed.md)
- [The start of a checkpoint](design/checkpoint-start.md)
- [The time of CI](design/ci-time.md)
- [The cost of a cold client](design/client-cache-misses.md)
- [The client's CPU: 0.2 µs less, and what did not help](design/client-cpu.md)
- [The client's defences stay, and its CPU is mostly the kernel's](design/client-defences.md)
- [Flow control stated by the server](design/client-flow-control.md)
- [Retries, backoff and outages in the client](design/client-retries.md)
- [How a client learns routes](design/client-routing.md)
- [The client's CPU cost and latency](design/client-speed.md)
- [Slow clients must not move leaders](design/clients-move-no-leader.md)
- [Clones, and the sweep of shared locations](design/clones.md)
- [The stored cluster map costs its changes](design/cluster-map-log.md)
- [The cluster map and its distribution](design/cluster-map.md)
- [The cluster's time](design/cluster-time.md)
- [A cold client of a large cluster loads few bytes](design/cold-clients.md)
- [One generator for all features and operator commands](design/combination-generator.md)
- [Link-time and profile-guided optimization](design/compiler-optimization.md)
- [A node measures the queue of its link](design/congested-links.md)
- [Nodes that share a core](design/core-sharing.md)
- [The cost of the bug fixes since 95d95ac](design/cost-of-bug-fixes.md)
- [The cost of the safety fixes after 0.2.0](design/cost-of-safety-fixes.md)
- [CPU for each operation of `peak`](design/cpu-per-operation.md)
- [`create` beyond the capacity: the falling rate, and the balancer's delay](design/create-overload.md)
- [Other credentials bypass a flood in the kernel](design/credential-fairness.md)
- [A running client takes renewed credentials](design/credential-renewal.md)
- [The memory of cuts, and scans during restarts](design/cut-memory.md)
- [Dashboard and latency metrics](design/dashboard.md)
- [Authenticating datagrams](design/datagram-security.md)
- [Datagram size and reply amplification](design/datagram-size-and-amplification.md)
- [Design review](design/design-review.md)
- [A process with thousands of clients polls the sockets that await a reply](design/direct-polling.md)
- [The latency of a transaction on a fragmented directory](design/directory-transaction-latency.md)
- [The bound on disk use](design/disk-use-bound.md)
- [How a cluster finds the directories that a rollback has left inconsistent](design/disputed-directories.md)
- [Divided, resumable and sorted listings](design/divided-listings.md)
- [Judging a window against a bare echo](design/echo-round-trip.md)
- [When a conflict between histories ends](design/end-of-a-conflict.md)
- [Entry tree: page format, allocator and lookup cost](design/entry-tree.md)
- [The event loop and peer connections](design/event-loop.md)
- [When a recovery of the controller refuses a survivor](design/evidence-of-an-early-replacement.md)
- [When the controller accepts another history of a group](design/evidence-that-a-history-has-ended.md)
- [Black-box fault test](design/fault-tests.md)
- [The cluster feature version](design/feature-version.md)
- [File contents in the fsspec file system](design/file-contents.md)
- [Direct I/O and the page cache](design/file-io.md)
- [`find --server` and `du`](design/filtered-scans.md)
- [An upgrade keeps the former client library](design/former-client-library.md)
- [Four billion entries at 3.2 million operations a second](design/four-billion-entries.md)
- [The round trips of fsspec's `rm` and `mv`](design/fsspec-removal-round-trips.md)
- [The garbage queue](design/garbage-queue.md)
- [The generator's margin at 750,000/s](design/generator-margin.md)
- [Hosts within a failure domain](design/hosts-in-failure-domains.md)
- [The split of a hot directory](design/hot-directory-split.md)
- [The start of a hot read, and one node's queue in a nearly full cluster](design/hot-read-start.md)
- [Hot reads](design/hot-reads.md)
- [A loaded, pinned core does not halt](design/idle-spinning.md)
- [`import --mirror`, and updates that free no location of their input](design/import-mirror.md)
- [Import](design/import.md)
- [Incremental checkers in the combination simulator](design/incremental-checkers.md)
- [The I/O thread works only under load, and takes no decision](design/io-thread.md)
- [epoll against io_uring](design/io-uring.md)
- [Isolation between shards](design/isolation.md)
- [The request path on separate machines](design/layout-on-separate-machines.md)
- [One probe for a shard without a leader](design/leader-search.md)
- [One resolver of links for fsspec](design/link-resolution.md)
- [A bulk load on nodes of two threads](design/load-on-two-threads.md)
- [Starting and stopping nodes from the command line](design/local-cluster.md)
- [Packing the log, pacing snapshots, and the cost of a commit](design/log-packing.md)
- [Where a lookup waits under load](design/lookup-latency.md)
- [The loss of a failure domain under load](design/loss-of-a-domain-under-load.md)
- [Recovery from a lost majority](design/lost-majority.md)
- [`peak` with two threads a node: the rate at 200M entries](design/main-job.md)
- [One memory account](design/memory-account.md)
- [What bounds each use of a node's memory](design/memory-bounds.md)
- [Checking a node's memory in the combinations](design/memory-checker.md)
- [Whom the trash and the queued locations count for](design/memory-shares-of-teams.md)
- [Staging, garbage and forwarding in a migration](design/migration.md)
- [The speed targets that 0.3.1 leaves missed or unmeasured](design/missed-speed-targets.md)
- [Where an append ends](design/mount-append-end.md)
- [The mount's five rules](design/mount-rules.md)
- [The mount's speed](design/mount-speed.md)
- [The mount](design/mount.md)
- [What separates a node from the bare echo](design/node-cpu.md)
- [Faults of one node: the workload, and what it found](design/node-faults.md)
- [Old disks](design/old-disks.md)
- [One-host measurements of the new request path](design/one-host-measurements.md)
- [The order of an import's updates](design/order-of-updates.md)
- [Retry storms](design/overload.md)
- [How an overwrite keeps a file's attributes](design/overwrite-attributes.md)
- [A pause of directory updates for quota changes and handovers](design/pause-of-directory-updates.md)
- [`peak` at 200M entries after the bug fixes: c0e66d99](design/peak-after-the-bug-fixes.md)
- [What made `peak` miss its windows at 200M entries](design/peak-stalls.md)
- [The tail of `peak`](design/peak-tail.md)
- [A peer's messages leave as one bundle of datagrams](design/peer-bundles.md)
- [Placement](design/placement.md)
- [One planner](design/planner.md)
- [Power losses, imports and fsspec writers in the independent check](design/power-loss-on-real-nodes.md)
- [Directories that are renamed to another shard](design/published-directories.md)
- [Quotas](design/quotas.md)
- [Raft failover](design/raft-failover.md)
- [Read confirmation](design/read-confirmation.md)
- [Reads without the leader](design/reads-without-leader.md)
- [The share of receiving, and overloads of half as much again](design/receive-share.md)
- [The first whole run of the release check](design/release-check.md)
- [Leaks and suspensions that stay](design/remaining-garbage-leaks.md)
- [The known losses that remain, and why](design/remaining-losses.md)
- [A rule in the servers for removals with the queue off](design/removals-with-the-queue-off.md)
- [The next request path: two threads a node, without forwarding](design/request-path-choice.md)
- [Memory and disk limits](design/resource-limits.md)
- [The retry table and its watermark](design/retry-table.md)
- [The roofline of `peak`, and the distance to it](design/roofline.md)
- [Runs of 0.1.0 on many hosts](design/runs-on-many-hosts.md)
- [Runs on one host, up to 0d4e733](design/runs-on-one-host.md)
- [What a bulk load and 100,000 routes cost the control plane](design/scale-of-the-control-plane.md)
- [Scaling on real machines](design/scaling.md)
- [Scans on the shards](design/scans-on-the-shards.md)
- [One scheduler](design/scheduler.md)
- [What stays in the fault model](design/scope-of-the-fault-model.md)
- [Sealed trees](design/seals.md)
- [The second run with four billion entries](design/second-run-with-four-billion-entries.md)
- [The security limits that stay](design/security-limits.md)
- [When the controller adds shards](design/shard-growth.md)
- [The cost of lookups, writes and a bulk load in a shard's state](design/shard-state-speed.md)
- [The shared log](design/shared-log.md)
- [Whole-cluster simulation](design/simulation.md)
- [How many undone fixes the random simulation finds](design/simulator-acceptance.md)
- [The simulator's environment](design/simulator-environment.md)
- [The event loop's time for a single write](design/single-writes.md)
- [A bound for every message and log entry](design/size-bounds.md)
- [Reads avoid slow nodes](design/slow-nodes.md)
- [Two copies of each small file](design/small-files.md)
- [Snapshot transfers, the device lock, and other limits of a shared disk](design/snapshot-transfer.md)
- [Staging entries](design/staging-entries.md)
- [The garbage queue starts only when that is safe](design/start-of-the-garbage-queue.md)
- [Quotas, the trash, garbage and recovery at 88M entries](design/storage-operations-at-scale.md)
- [Reading client connections from a job](design/stream-reads.md)
- [The threaded code under ThreadSanitizer](design/thread-sanitizer.md)
- [One two-phase commit for renames, removals, migrations and cuts](design/transactions.md)
- [A snapshot transfer outlives its term](design/transfer-outlives-term.md)
- [A transfer's window shrinks only for its own queue](design/transfer-window.md)
- [The trash](design/trash.md)
- [What cannot be fixed for writers that do not finish](design/unfinished-fsspec-writers.md)
- [Unhealthy hosts](design/unhealthy-hosts.md)
- [Upgrade tests with the real previous release](design/upgrade-tests.md)
- [The filter and the pacing of the garbage verification](design/verification-pacing.md)
- [Verified delivery of garbage](design/verified-delivery.md)
- [Rolling from 0.2.0: the version gate, the hold and the client's version](design/version-gate.md)
- [Versions and ids that name one file](design/versions-and-ids.md)
- [The promises that the manual weakened after 0.2.0](design/weakened-promises.md)
- [Where the time of `peak` goes at 200M entries](design/where-the-time-goes.md)
- [Worker processes](design/worker-processes.md)
- [Admission at the log's entrance](design/write-admission.md)
- [Batching of proposals and appends](design/write-batching.md)
- [One deadline for each write](design/write-deadline.md)

## Bugs and reviews

- [An interrupted call went on during a later one](bugs/abandoned-calls.md)
- [An interrupted write was first sent during a later call](bugs/abandoned-frames.md)
- [`--accept-copy` skipped a node with another `data_directory`](bugs/accept-copy-ignores-data-directory.md)
- [`admin migrate` misled the operator](bugs/admin-migrate-misleads.md)
- [The checker of allowances ignored the interval between two checks](bugs/allowance-checker-ignores-the-check-interval.md)
- [What the runtime and the log assume of Linux and the libraries](bugs/assumptions.md)
- [An `AsyncClient` refused all calls after its loop closed with a pending one](bugs/async-client-closed-loop.md)
- [Ctrl-C made asyncio operations hang](bugs/asyncio-lost-outcomes.md)
- [The test of the authority's rotation failed now and then](bugs/authority-rotation-test.md)
- [Backlogs of outages and overloads](bugs/backlogs.md)
- [A backup fails beside a witness of the controller](bugs/backup-fails-beside-a-witness.md)
- [A backup silently lacked an acknowledged revocation](bugs/backup-lacks-revocation.md)
- [A backup waited for a replica that was cut off from its leader](bugs/backup-waits-for-cut-off-replica.md)
- [A long backup fails while the trash is full (open)](bugs/backup-with-full-trash.md)
- [A backup with the queue off had files whose data the backlog then freed](bugs/backup-with-the-queue-off.md)
- [The balancer forgot its cooldowns](bugs/balancer-forgets-cooldowns.md)
- [The benchmark missed the leader changes of a fault](bugs/benchmark-misses-leader-changes.md)
- [`--bootstrap` on a configured host started a second cluster](bugs/bootstrap-ignores-configured-seeds.md)
- [Rename boundaries of release 0.1.0](bugs/boundaries-after-upgrade.md)
- [New boundaries starved the migration of their parent](bugs/boundaries-cancel-migrations.md)
- [One broken link froze a node's map, and hid a shard from `status`](bugs/broken-link-freezes-map.md)
- [Calls crossed between a fork and the intact shards](bugs/calls-cross-between-histories.md)
- [Calls waited for a backlog, or expired unsent](bugs/calls-wait-for-backlog.md)
- [A follower never caught up after a canceled snapshot transfer](bugs/canceled-snapshot-transfer.md)
- [Sweep candidates and purged trees counted for no quota](bugs/candidates-evade-quota.md)
- [A feed reader that had every change got `cursor_expired`](bugs/caught-up-cursor-expires.md)
- [An update that added no entry failed at an entry quota](bugs/chain-of-moves-needs-a-temporary-directory.md)
- [A changed garbage delay did not apply to the backlog](bugs/changed-garbage-delay.md)
- [Two fixes had changed the replicated state of a released feature version](bugs/changed-state-of-feature-version-6.md)
- [`admin check` crashed on a late reply](bugs/check-crashes-on-late-reply.md)
- [`admin check` misses a file at both paths if the garbage queue is off](bugs/check-misses-a-file-at-both-paths.md)
- [A healthy node reported its own snapshot as replaced](bugs/check-outlives-its-replica.md)
- [A check passed a snapshot that was added to a replica without one](bugs/check-passes-an-added-snapshot.md)
- [`admin check` passed a diverged replica](bugs/check-passes-diverged-replica.md)
- [`admin check` passed a replica that `status` reported as diverged](bugs/check-passes-diverged-witness.md)
- [A check passed another node's files, and the start then discarded the log](bugs/check-passes-files-of-another-node.md)
- [`admin check` exited with 0 although its `ok` was false](bugs/check-succeeds-with-shared-locations.md)
- [A checker blamed the product for a writer's duplicate of a freed object](bugs/checker-blames-a-duplicate-of-a-freed-object.md)
- [A checker expected a recovery to name an owner that a restore added after its search](bugs/checker-expects-a-warning-for-a-later-owner.md)
- [A checker reported a purge for a snapshot that did not fit](bugs/checker-ignores-a-snapshot-above-the-memory-limit.md)
- [The removal checker did not know an import's release file](bugs/checker-misses-the-release-file-of-an-import.md)
- [A checker reported an exact usage that existed within one step](bugs/checker-misses-the-usage-within-a-step.md)
- [The checker of wrong releases took two restored files for clones of an owner](bugs/checker-takes-two-restored-files-for-clones.md)
- [The checkpoint example hung or leaked when one process was killed](bugs/checkpoint-example-crashes.md)
- [`admin check` failed after the `peak` workload](bugs/checkpoint-markers-share-locations.md)
- [The client library aborted its application](bugs/client-aborts-application.md)
- [A client failed for ever after a second restore of a backup](bugs/client-after-repeated-restore.md)
- [A `ClientContext` kept old credentials, and could not start again](bugs/client-context-state.md)
- [A client with intact seeds reached a fork](bugs/client-reaches-a-fork.md)
- [A read-only client stopped the cluster, or exhausted its memory](bugs/client-stops-nodes.md)
- [A client used another cluster with the same credentials](bugs/client-uses-another-cluster.md)
- [A client waited for a shard or node that its request did not need](bugs/client-waits-for-unrelated-shard.md)
- [Clients sent reads to empty learners and dead nodes](bugs/clients-prefer-empty-learners.md)
- [Clients stayed on TCP after a short UDP outage](bugs/clients-stay-on-tcp.md)
- [A clone failed if a path was within 41 bytes of the limit](bugs/clone-fails-near-path-limit.md)
- [The collapse of `peak` on many machines](bugs/collapse.md)
- [The example collector leaked the objects of an fsspec store](bugs/collector-example-layout.md)
- [The example collector retried without a delay](bugs/collector-example-spins.md)
- [A combination never settled, because a shard was larger than the memory limit](bugs/combination-backlog-exceeds-the-memory-limit.md)
- [A combination seed with a long outage took many minutes of CPU time](bugs/combination-seed-with-a-long-outage-runs-for-minutes.md)
- [A command reached the controller of a fork](bugs/command-reaches-the-controller-of-a-fork.md)
- [Commands destroyed or confused the operator's files](bugs/commands-destroy-files.md)
- [Commands and procedures exited with 0 without doing their work](bugs/commands-report-false-success.md)
- [Batches that started together had four windows pending](bugs/concurrent-batches-exceed-their-window.md)
- [Many concurrent batches of one client timed out](bugs/concurrent-batches-time-out.md)
- [Concurrent restores shared a location](bugs/concurrent-restores-share-locations.md)
- [A recovery below feature version 7 logged a field that 0.3.0 refuses](bugs/content-hash-in-repairs-below-version-7.md)
- [The intact controller recorded a fork beside running voters](bugs/controller-records-a-fork.md)
- [A recovered controller crashed nodes and reused ids](bugs/controller-recovery-crash-and-ids.md)
- [A recovery of the controller ended an upgrade hold](bugs/controller-recovery-ends-upgrade-hold.md)
- [A node with a copied address had a running node removed](bugs/copied-address.md)
- [The copy of an export trusted an `mtime_ns` that had been in the future](bugs/copied-export-with-a-future-mtime.md)
- [File copies verified each other](bugs/copies-verify-each-other.md)
- [The copy of an outdated export created files with freed data](bugs/copy-of-an-export-imports-freed-data.md)
- [A restored copy reused a forgotten term](bugs/copy-reuses-term.md)
- [A cursor of a lost history skipped or repeated changes](bugs/cursor-of-a-lost-history.md)
- [`get_change_cursor` failed when hundreds of readers started together](bugs/cursor-requests-time-out.md)
- [A node without the controller split directories after `admin balancer off`](bugs/cut-off-node-ignores-balancer-off.md)
- [Cuts took every replica above its memory limit](bugs/cuts-exceed-memory-limit.md)
- [Damage at rest stayed unrepaired](bugs/damage-at-rest-stays-unrepaired.md)
- [A damaged snapshot blocked every election](bugs/damaged-snapshot-election.md)
- [The dashboard's history misled the operator](bugs/dashboard-events.md)
- [One load of the dashboard took a full node above its memory limit](bugs/dashboard-exceeds-memory-limit.md)
- [The dashboard made a node purge its trash](bugs/dashboard-purges-the-trash.md)
- [The dashboard highlighted unrelated tiles, and kept an old tooltip](bugs/dashboard-selection.md)
- [A revoked administrator kept the dashboard](bugs/dashboard-token-survives-revocation.md)
- [A dead node of a lost history blocked every adoption](bugs/dead-node-of-a-lost-history-blocks-the-adoption.md)
- [The migration of a deep partition below a quota stalled its replicas' nodes](bugs/deep-partition-stalls-its-replicas.md)
- [A leader behind a long network queue keeps its shards](bugs/delayed-leader-cannot-hand-over.md)
- [Calls that waited for a paused shard blocked a client's calls to a healthy one](bugs/dependent-calls-block-others.md)
- [A loop of updates of a split directory blocked its quota and its migration](bugs/directory-updates-block-quota-and-migration.md)
- [`garbage disable` failed on full nodes under writes](bugs/disable-fails-on-full-nodes.md)
- [The search of `garbage disable` missed entries, and its failure stopped the delivery](bugs/disable-search-gaps.md)
- [A drain deleted replicas that nothing had replaced](bugs/drain-drops-voters.md)
- [A drain made a backup fail](bugs/drain-fails-backup.md)
- [`admin drain` trusted the status of a cut-off node](bugs/drain-stale-status.md)
- [Drains failed a running export](bugs/drains-fail-a-scan.md)
- [DuckDB returns the rows of a replaced Parquet file (open)](bugs/duckdb-cached-parquet-rows.md)
- [A moved node and its original both voted](bugs/duplicate-node.md)
- [Entries used up the space that is kept for elections](bugs/election-reserve.md)
- [Emptying a witness costs an intact shard its majority](bugs/emptied-witness-costs-an-intact-shard-its-majority.md)
- [A leader without time bounds reported an empty garbage queue](bugs/empty-garbage-batch-without-clock.md)
- [Two stalls of the event loop: route changes and the text log](bugs/event-loop-stalls.md)
- [A node with an expired certificate kept its leaderships](bugs/expired-leader.md)
- [Two expired seeds of three failed new clients](bugs/expired-seeds-fail-new-clients.md)
- [An import trusted a date that was not that of its lines](bugs/export-date-covers-other-lines.md)
- [A client's wrong clock made an outdated export look current](bugs/export-dated-by-the-client-clock.md)
- [An export had the attributes of one directory and the files of another](bugs/export-mixes-two-roots.md)
- [The output of a failed `export` looked complete](bugs/failed-export-looks-complete.md)
- [Each failed join stayed in the cluster map](bugs/failed-joins-accumulate.md)
- [A restart trusted a batch whose sync had failed](bugs/failed-sync.md)
- [After a full ext4 disk, an intact node took its files for a copy](bugs/failed-write-removes-the-mark.md)
- [An rmdir that had to fail locked its directory](bugs/failing-rmdir-locks.md)
- [Four combination checkers failed on correct behavior](bugs/false-alarms-of-cursor-expiry-and-settings-warning.md)
- [Two failed combination seeds were errors of their checkers](bugs/false-alarms-of-two-combination-checkers.md)
- [Three hosts with 32 nodes always had the warning of a shared failure domain](bugs/false-domain-warning.md)
- [A feed reader missed an expired shard, or expired without a visible backlog](bugs/feed-call-ends-at-first-change.md)
- [A filtered feed omitted the `rmdir` of an ancestor](bugs/feed-omits-the-rmdir-of-an-ancestor.md)
- [A blocking feed reader never got the changes of some shards](bugs/feed-reader-starves-shards.md)
- [A feed reader with short calls stayed on a silent replica](bugs/feed-reader-stays-on-silent-replica.md)
- [The fence of a paused restore](bugs/fence-of-a-paused-restore.md)
- [A client's first create on a full disk waited for its timeout](bugs/first-create-on-full-disk.md)
- [A leader of more than three voters stepped down after 0.5 s without a quorum](bugs/five-voters-step-down-early.md)
- [Followers refused reads after a membership change](bugs/followers-refuse-reads-after-a-membership-change.md)
- [A node deleted the temporary files of other programs](bugs/foreign-files.md)
- [Another program's lock on a log segment blocked a node's start](bugs/foreign-lock-blocks-a-start.md)
- [A fork damaged the intact nodes](bugs/fork-damages-intact-nodes.md)
- [A child with its parent's process id kept the parent's identity](bugs/fork-detection.md)
- [A reported fork delivered garbage through a new node, or after a restart](bugs/fork-forgets-its-conflict.md)
- [A fork's node received replicas of intact shards](bugs/fork-receives-replicas.md)
- [A fork made intact voters delete their logs](bugs/fork-removes-intact-replicas.md)
- [A fork supersedes the boot of an intact node whose id it issues again](bugs/fork-supersedes-the-boot-of-an-intact-node.md)
- [A forked child reported every path as missing](bugs/forked-child-loses-credentials.md)
- [Two threads of a forked child each opened a connection](bugs/forked-child-opens-twice.md)
- [A former file copy blocks the recovery of a new shard](bugs/former-copy-blocks-recovery-of-a-new-shard.md)
- [Former voters resumed from their copies](bugs/former-voters-resume.md)
- [A follower dropped the slow replies to forwarded writes](bugs/forwarded-replies-lost.md)
- [Two bugs of other features that the combinations with clones found](bugs/found-by-combinations-with-clones.md)
- [An append to an uncommitted file failed in the middle of the commit](bugs/fsspec-append-in-transaction.md)
- [One `blockcache` reader returned the bytes of two versions](bugs/fsspec-blockcache-mixed-versions.md)
- [`blockcache` returned zeros after a failed read](bugs/fsspec-blockcache-zeros.md)
- [A text file had no byte order mark, or two](bugs/fsspec-byte-order-mark.md)
- [An append through a cache replaced the file](bugs/fsspec-cache-append.md)
- [A cache's `open` with compression stored nothing](bugs/fsspec-cache-compression.md)
- [A cache over Ridgeway reported an outage as a missing path](bugs/fsspec-cache-hides-errors.md)
- [Failed writes through a cache dropped other writes, or were published](bugs/fsspec-cache-local-files.md)
- [Writes through a cache were dropped, or started from a stale copy](bugs/fsspec-cache-shared-copy.md)
- [The block of a chained zip URL succeeded without an archive](bugs/fsspec-chained-zip-url.md)
- [A `close` from an owner's `__del__` stored nothing, or hung](bugs/fsspec-close-from-owner-finalizer.md)
- [A delegated `TextIOWrapper.__exit__` published a failed block](bugs/fsspec-delegated-exit.md)
- [A deliberate `ParquetWriter.close` discarded its file](bugs/fsspec-deliberate-library-close.md)
- [DuckDB's COPY succeeded without its files, and a failed one leaves a truncated file](bugs/fsspec-duckdb-copy.md)
- [DuckDB read a prefix of a file that was replaced during the query](bugs/fsspec-duckdb-reads-prefix.md)
- [An exclusive upload overwrote another writer's file](bugs/fsspec-exclusive-upload.md)
- [A process with an open writer of an S3 store never exited](bugs/fsspec-exit-hangs.md)
- [A writer ignored what the callbacks of an `ExitStack` did](bugs/fsspec-exit-stack-exception.md)
- [A failed tarfile block replaced a good file](bugs/fsspec-failed-tar-block.md)
- [`filecache` with `check_files=True` serves a write that was rolled back](bugs/fsspec-filecache-rolled-back-write.md)
- [A forked child corrupted the object that its parent was writing](bugs/fsspec-forked-writer.md)
- [Each unpickled file system leaked a client](bugs/fsspec-instance-cache.md)
- [An interrupted close deleted the object of a live file](bugs/fsspec-interrupted-close.md)
- [fsspec resolved links in each method, and some methods forgot](bugs/fsspec-links.md)
- [`ls` returned the directory itself](bugs/fsspec-listing-of-replaced-directory.md)
- [A mapper's `clear` succeeded in an outage](bugs/fsspec-mapper-hides-errors.md)
- [A missing object counted as a missing path](bugs/fsspec-missing-object.md)
- [fsspec wrote to the local disk below a store that was not mounted](bugs/fsspec-missing-store-root.md)
- [`mv` in a transaction published an empty directory](bugs/fsspec-mv-in-transaction.md)
- [`mv` of a pattern with `**` moved entries and then failed](bugs/fsspec-mv-recursive-pattern.md)
- [mv with trailing slashes nested a directory](bugs/fsspec-mv-trailing-slash.md)
- [A nested `end_transaction` committed the outer block](bugs/fsspec-nested-end-transaction.md)
- [A cache of objects served partial downloads](bugs/fsspec-object-cache-partial-download.md)
- [An overwrite dropped or reverted the mode, the owner and the user attributes](bugs/fsspec-overwrite-attributes.md)
- [A cache served a partial download as the whole file](bugs/fsspec-partial-download.md)
- [glob, find and walk returned part of a tree](bugs/fsspec-partial-scans.md)
- [An unpickled file system wrote to another cluster](bugs/fsspec-pickle-loses-cluster.md)
- [A pickled reader changed its version](bugs/fsspec-pickled-reader.md)
- [A transaction dropped the compressed file of a pool's thread](bugs/fsspec-pool-compressor.md)
- [A prefetching reader returned bytes of other offsets](bugs/fsspec-prefetch-offsets.md)
- [`pyarrow.fs.copy_files` succeeded and stored nothing](bugs/fsspec-pyarrow-copy-files.md)
- [DuckDB's compressed COPY succeeded although its write was refused](bugs/fsspec-refusal-after-open.md)
- [A relative file URL followed the working directory](bugs/fsspec-relative-store.md)
- [Under a full quota, the file that an unclosed writer replaced did not reach the trash](bugs/fsspec-replaced-file-under-full-quota.md)
- [A recursive `rm` of a pattern moved only empty directories to the trash](bugs/fsspec-rm-bypasses-trash.md)
- [fsspec's rm deleted files that it was not given](bugs/fsspec-rm-patterns.md)
- [Threads that shared a writer left an unreadable file](bugs/fsspec-shared-writer.md)
- [A truncated object shifted all later bytes of its file in fsspec](bugs/fsspec-short-part.md)
- [A stale unclosed fsspec writer replaced newer data](bugs/fsspec-stale-writers.md)
- [The object store misused some file systems](bugs/fsspec-store-file-systems.md)
- [`to_json` raised `TypeError`](bugs/fsspec-to-json.md)
- [fsspec's `touch` of a directory failed](bugs/fsspec-touch-of-directory.md)
- [A transaction stored a file whose wrapper still buffered data](bugs/fsspec-transaction-truncates-wrapped-file.md)
- [Writes vanished in a transaction that never ended](bugs/fsspec-transactions.md)
- [fsspec lost the files that a program did not close](bugs/fsspec-unclosed-writers.md)
- [Each unpickled fsspec reader opened a client](bugs/fsspec-unpickled-readers.md)
- [A local object could be acknowledged below an unsynced directory](bugs/fsspec-unsynced-directory.md)
- [A writer that the program never used replaced a file with an empty one](bugs/fsspec-unused-writer-empties-file.md)
- [A failed transaction of a wrapping file system published its files](bugs/fsspec-wrapper-transactions.md)
- [An fsspec writer published from its finalizer](bugs/fsspec-writer-finalizer.md)
- [The check of `/etc/fstab` misses a link in the mount, and can hang in fsspec (open)](bugs/fstab-link-or-unrelated-mount.md)
- [A full disk blocked the repair of a large snapshot](bugs/full-disk-blocks-the-repair-of-a-snapshot.md)
- [A node that knew of a fork still delivered garbage](bugs/garbage-delivery-beside-a-fork.md)
- [Queued locations escape quotas](bugs/garbage-escapes-quotas.md)
- [Three more ways to free live data, and messages after a failed send](bugs/garbage-review-fixes.md)
- [`garbage enable` overtook an acknowledged purge](bugs/garbage-setting-overtook-purge.md)
- [A loss of UDP left a storm of handshakes](bugs/handshake-storm.md)
- [An old copy that consists of hard links passed for the original](bugs/hard-link-copy-votes.md)
- [`/health` was 200 on a node with an expired certificate](bugs/health-with-an-expired-certificate.md)
- [The hint of an erased migration survives the recovery](bugs/hint-of-an-erased-migration-survives-the-recovery.md)
- [Two histories of the controller elect leaders in one term](bugs/histories-elect-in-one-term.md)
- [A migration held writes for an intent that could not end](bugs/holds-with-undecided-renames.md)
- [A node led no shard after a bulk load](bugs/host-taken-for-fast.md)
- [A hot dataset leaves a node far above the mean load](bugs/hot-dataset-stays-uneven.md)
- [Some hot directories were never split](bugs/hot-directory-not-split.md)
- [Faults of huge pages stalled the event loops](bugs/huge-page-faults.md)
- [Identical concurrent `set_quota` calls took quadratic time](bugs/identical-quota-changes.md)
- [An idle scan that could not spool blocked a rolling restart](bugs/idle-scan-blocks-rolling-restart.md)
- [A writer's import failed for a tree that had been removed before it](bugs/import-blames-an-earlier-removal.md)
- [Import judges a column by its name](bugs/import-columns.md)
- [An import without the admin role leaked a moved location](bugs/import-leaks-moved-location.md)
- [An import missed a shared file while its shard was down](bugs/import-misses-a-shared-file-on-a-down-shard.md)
- [An import missed the deliveries that a shard forgot while it ran](bugs/import-misses-deliveries-while-it-runs.md)
- [An import created a file whose data was freed long ago](bugs/import-of-a-forgotten-delivery.md)
- [An import could create a file whose data the garbage queue then freed](bugs/import-of-queued-locations.md)
- [`import --keep-going` omitted the rest of its input](bugs/import-omits-lines.md)
- [An import refused a live location that an update had moved](bugs/import-refuses-a-moved-location.md)
- [Two checks for forgotten deliveries failed harmless imports](bugs/import-refuses-current-input.md)
- [An import into a slow shard timed out while it made progress](bugs/import-starves-its-own-lines.md)
- [An import took an old leader's silence for no deliveries](bugs/import-trusts-an-old-leader.md)
- [Three inputs made `import --update` damage files silently](bugs/import-update-input.md)
- [Import input that loses data](bugs/import-validation.md)
- [Imports, restores and recoveries beside shared files](bugs/imports-beside-shared-files.md)
- [Imports in close succession stopped the delivery of garbage](bugs/imports-starve-the-collector.md)
- [Imports without the admin role, and the cost of the guard](bugs/imports-without-the-admin-role.md)
- [Independent check before release 0.3.0](bugs/independent-check-before-0.3.0.md)
- [Independent check of the promises](bugs/independent-check.md)
- [A short rename failed with name_too_long](bugs/inflated-nesting.md)
- [The initial ticket key stayed valid for 9 hours](bugs/initial-ticket-key.md)
- [Intact nodes keep the map of a history that the operator has given up](bugs/intact-nodes-keep-an-abandoned-map.md)
- [A recovery's inventory had no memory bound](bugs/inventory-without-reservation.md)
- [A node that had not joined suppressed every critical alert](bugs/joining-node-hides-alerts.md)
- [A recovery of both shards of a migration kept the older copy](bugs/joint-recovery-keeps-older-partition.md)
- [The files of a killed restore lost their data after a removal with the queue off](bugs/killed-restore-frees-data-with-the-queue-off.md)
- [Known issues that had no test](bugs/known-issues-without-a-test.md)
- [Above 64 nodes, a rolling restart failed running scans](bugs/large-cluster-status-omits-scans.md)
- [A recovery on the last host did not restart the retention of the trash](bugs/last-host-purges-recovered-trash.md)
- [The last host of a cluster trusted a clock that had been outvoted](bugs/last-host-trusts-its-clock.md)
- [A late copy of a control request undid a later one](bugs/late-control-requests.md)
- [A timed-out `garbage enable` configured a shard that was added later](bugs/late-garbage-settings-on-a-new-shard.md)
- [A late probe reply stopped both processes of a node](bugs/late-probe-reply-stops-both-processes.md)
- [A migration or split of a disputed directory aborts nodes, or loses a file](bugs/layout-change-of-a-disputed-directory.md)
- [A change of leader restarted a rebuild from zero](bugs/leader-change-restarts-transfer.md)
- [A starved or unreachable leader kept its leadership](bugs/leader-keeps-writes-that-it-cannot-serve.md)
- [A leader lease gave stale reads](bugs/leader-lease.md)
- [The balancer gave a busy node a second shard](bugs/leader-transfer-under-read-plans.md)
- [Each write to a shard without a leader polled by itself](bugs/leaderless-writes-poll.md)
- [One link to a path outside the grant failed `read_parquet` and `du`](bugs/link-outside-the-grant-fails-pandas.md)
- [A listing timed out on a link that drops part of each burst](bugs/listing-on-lossy-link.md)
- [Listings of a directory that keeps receiving renames](bugs/listings-and-renames.md)
- [The log took the space of the snapshot that would have freed it](bugs/log-takes-snapshot-space.md)
- [A quota with a long path failed `restore` and `admin migrate`](bugs/long-paths-fail-restore-and-migrate.md)
- [Paths that renames make long](bugs/long-paths.md)
- [lookup_many took one timeout for each 2,048 paths to fail](bugs/lookup-many-late-error.md)
- [A real-time loop slept while a snapshot waited for the disk](bugs/loop-sleeps-while-a-snapshot-waits.md)
- [Event loops waited for threads of a lower priority, and for jemalloc's](bugs/loop-waits-for-background-threads.md)
- [A node without its identity discarded an intact log](bugs/lost-identity.md)
- [The manual contradicted itself and the code](bugs/manual-contradicts-itself.md)
- [The manual omitted that a seal raises a directory's version](bugs/manual-omits-the-version-of-a-seal.md)
- [The memory alert did not fire on small nodes](bugs/memory-alert-on-small-nodes.md)
- [Plain use took nodes above their memory limit](bugs/memory-outside-the-account.md)
- [A test's set-up waited for a snapshot that a bulk load defers](bugs/memory-test-waits-for-a-deferred-snapshot.md)
- [`restore --merge` replaced the garbage delay of a serving cluster](bugs/merge-replaces-the-garbage-delay.md)
- [`restore --merge` sealed a directory with entries that the backup lacked](bugs/merge-seals-further-entries.md)
- [A migration merges two directories that have one id](bugs/migration-merges-directories-with-one-id.md)
- [A migration waited for its stream to drain](bugs/migration-waits-for-empty-stream.md)
- [A mirror took the end of an export for the whole](bugs/mirror-of-a-filtered-export.md)
- [A mirror removed more than its limit, and trusted a truncated listing](bugs/mirror-removes-more-than-its-plan.md)
- [A mirror took a truncated listing for complete if an export followed it](bugs/mirror-trusts-a-listing-before-an-export.md)
- [A replica whose state differed kept serving](bugs/mismatched-replica-keeps-serving.md)
- [A client joined the fragments of two replies](bugs/mixed-replies.md)
- [A mount failed for ever after a restore](bugs/mount-after-restore.md)
- [An append failed after two repairs](bugs/mount-append-after-two-repairs.md)
- [A `close` still published a part of an append](bugs/mount-append-split-anywhere.md)
- [With `--file-ttl`, a write to one name overwrote another file](bugs/mount-cached-name-of-moved-file.md)
- [With `--file-ttl`, `stat` missed the mount's own `chmod`](bugs/mount-cached-own-chmod.md)
- [An incremental backup missed an old file that replaced another](bugs/mount-change-time-of-replacement.md)
- [The mount's appends were torn, starved or misplaced](bugs/mount-damaged-appends.md)
- [The `flock` of a directory can have two holders](bugs/mount-directory-lock.md)
- [A refused publication discarded bytes that descriptors relied on](bugs/mount-discarded-shared-draft.md)
- [A failed or killed write through the mount replaced good contents](bugs/mount-failed-overwrites.md)
- [A failed `ftruncate` of a set-user-ID file was published](bugs/mount-failed-truncation-published.md)
- [Calls of a mount outlasted its death and fatal signals](bugs/mount-hangs.md)
- [A killed overwrite stays readable while a child lives](bugs/mount-killed-overwrite-readable.md)
- [A mount wrote to the local disk below an unmounted store](bugs/mount-missing-store.md)
- [Other hosts saw neither the time nor the holder of an open lock file](bugs/mount-open-lock-file.md)
- [Refused changes that only a reader kept lost a `utime`, and stopped other calls](bugs/mount-orphaned-draft.md)
- [Incremental backups missed a file that was closed late](bugs/mount-publication-time.md)
- [A rebased publication dropped its object's `flock`](bugs/mount-rebased-object-unlocked.md)
- [One failed store reverted a live mapping](bugs/mount-reverted-mapping.md)
- [Bugs that a review of the mount found](bugs/mount-review.md)
- [One file of a mount had several sets of locks and pages](bugs/mount-several-inodes.md)
- [A short object shifted the later bytes of a mounted file](bugs/mount-short-object.md)
- [Calls by path on the mount failed beside other hosts](bugs/mount-spurious-errors.md)
- [`chmod` failed with `ESTALE` beside the same mount's renames](bugs/mount-stale-after-own-removal.md)
- [The mount's stale directories bypassed modes and their TTL](bugs/mount-stale-directories.md)
- [`close` moved a time that `fstat` had taken from a lookup](bugs/mount-time-from-lookup.md)
- [`stat` on a mount returned a former mode beside other calls of `stat`](bugs/mount-torn-attributes.md)
- [Other hosts saw two contents with one size and time](bugs/mount-touch-gives-two-contents-one-time.md)
- [A truncation to the size that the mount last knew did nothing](bugs/mount-truncation-to-stale-size.md)
- [The mount did not store some completed writes](bugs/mount-unstored-writes.md)
- [The first write waited for an unrelated file system](bugs/mount-write-waits-for-unrelated-mount.md)
- [A reader got zeros after a refused append](bugs/mount-zeros-after-discarded-append.md)
- [A reader got zeros beside an overwrite on its mount](bugs/mount-zeros-beside-overwrite.md)
- [The loss of one host stopped a shard whose replica moved within it](bugs/move-within-domain.md)
- [Nodes at new addresses never found each other](bugs/moved-nodes.md)
- [The controller moved shards onto their diverged replicas](bugs/moves-onto-diverged-replicas.md)
- [`find --name` matched bytes, and three tables escaped names in pipes](bugs/names-in-commands.md)
- [The exemptions of the combination checkers, narrowed](bugs/narrowed-checker-exemptions.md)
- [An `mtime_ns` under 2 s after the export counted as the time of a write](bugs/near-future-mtime-counts-as-a-write.md)
- [Transactions below a path starved its rename, `du` and every backup](bugs/nested-transactions-starve-a-cut.md)
- [New clients, a job's start and a checkpoint miss P5](bugs/new-clients-miss-isolation.md)
- [A new replica as leader delayed the expiry of the trash](bugs/new-replica-delays-expiry.md)
- [A new replica had no memory limits until its node's next measurement](bugs/new-replica-has-no-memory-limits.md)
- [A shard that was added during a recovery hid the loss of the garbage settings](bugs/new-shard-hides-lost-garbage-settings.md)
- [A shard that was added during a recovery delivered garbage](bugs/new-shard-ignores-recovery-suspension.md)
- [A recovery refused a shard that could never elect a leader](bugs/new-shard-without-a-first-leader.md)
- [The change feed gives no cursor after the recovery of an unused shard](bugs/no-cursor-after-recovery-of-an-unused-shard.md)
- [A node of a lost history was admitted under a skipped id](bugs/node-of-a-lost-history-is-admitted-under-a-skipped-id.md)
- [Small nodes with five replicas become full early](bugs/nodes-become-full-early.md)
- [An offline shard raised no alert](bugs/offline-shard-is-healthy.md)
- [A rename of release 0.2.0 returned the locations of a shared file](bugs/old-rename-returns-shared-locations.md)
- [The `restore` of 0.3.0 failed for a backup of feature version 7](bugs/old-restore-fails-on-new-settings.md)
- [`import --update` refuses an exchange of locations in an old input with versions](bugs/old-versioned-exchange-is-refused.md)
- [After `restore --path` of a later backup, an older one restored freed data](bugs/older-backup-after-a-path-restore.md)
- [One clock, or an outage, expired the trash and the garbage delay early](bugs/one-clock-expired-data.md)
- [One clock ended the delay of garbage from before the upgrade](bugs/one-clock-expired-upgraded-garbage.md)
- [One host counted as two clocks](bugs/one-host-counted-as-two-clocks.md)
- [Permanent boundaries used up the room for temporary ones](bugs/optional-boundaries.md)
- [Options that existing nodes ignore](bugs/options-for-existing-nodes.md)
- [A silent coordinator's pin or import blocked healthy shards](bugs/orphaned-intents.md)
- [Catch-ups, replays and elections took a replica above its memory limit](bugs/outgrown-replica.md)
- [Overdue lookups got few attempts](bugs/overdue-lookups-get-few-attempts.md)
- [Overlapping imports stopped the delivery of garbage](bugs/overlapping-imports-stop-the-delivery.md)
- [An idle quota was never exact on a slow network](bugs/overlapping-quota-rounds.md)
- [An overloaded shard raised the lookup p99 of another (open)](bugs/overload-delays-another-shard.md)
- [In an overload, a write to a moving subtree waits over 500 ms](bugs/overloaded-migration-delay.md)
- [`credentials issue --overwrite` made a service's credentials unreadable](bugs/overwritten-credentials-lose-readers.md)
- [A node's own load got it replaced](bugs/own-load-replaces-a-node.md)
- [A tree from a partial backup was removed in 1970](bugs/partial-backup-removal-time.md)
- [A partial backup lacked acknowledged renames, and did not say so](bugs/partial-backup-renames.md)
- [Results that looked complete and were not](bugs/partial-results.md)
- [A shard at its partition limit refused the commands that relieve it](bugs/partition-limit.md)
- [Damaged memory went unnoticed, and a stop discarded the last copy](bugs/periodic-state-comparison.md)
- [A shard without a majority filled the shared disk](bugs/pinned-log.md)
- [Pinned pages made a node count as full](bugs/pinned-pages-fill-the-node.md)
- [A probe of a dead replica missed the new leader](bugs/probe-of-a-dead-replica-misses-the-leader.md)
- [The purge order by team took new trees first](bugs/purge-order-takes-new-trees.md)
- [An `AsyncClient` that two event loops shared could hang](bugs/python-async-client-two-loops.md)
- [Python crashed at exit while daemon threads used the client](bugs/python-exit-crash.md)
- [A Python scan ended normally after a failed page](bugs/python-scan-after-error.md)
- [The garbage queue delivered locations of live files](bugs/queue-frees-live-locations.md)
- [A directory entered a quota whose shard was down](bugs/quota-admits-directories-without-its-shard.md)
- [`set_quota` returned no limits if its directory migrated](bugs/quota-change-returns-nothing.md)
- [The quota checker took a quota for exact while a partition entered it](bugs/quota-checker-misses-an-entering-partition.md)
- [A quota did not follow its usage while its partitions migrated](bugs/quota-lags-during-migrations.md)
- [A quota was not enforced after a former owner failed](bugs/quota-lapses-with-former-owner.md)
- [A quota below its limit was not enforced while its shard was down (partly open)](bugs/quota-lapses-without-its-shard.md)
- [While a quota's shard was down, each other shard got the whole limit](bugs/quota-limit-granted-to-each-shard.md)
- [`quota ls` omitted a quota whose directory migrated](bugs/quota-listing-misses-migration.md)
- [quota ls called a stale usage exact](bugs/quota-listing.md)
- [A quota miscounted moved entries if a shard failed just after their handover](bugs/quota-miscounts-handover.md)
- [Concurrent renames exceeded an exact quota](bugs/quota-prepared-renames.md)
- [`get_quota` followed a concurrent rename](bugs/quota-read-follows-rename.md)
- [One client's `get_quota` calls for a failed shard blocked those of all others](bugs/quota-reads-block-others.md)
- [Renames within a quota falsified its exact usage](bugs/quota-renames-in-transit.md)
- [A full quota on the root admitted a restore](bugs/quota-root-and-trash.md)
- [A restriction outlived its quota, or ended before it](bugs/quota-stale-restrictions.md)
- [A quota that was set during a shard's outage stayed full](bugs/quota-stays-full-without-a-shard.md)
- [A quota reported an exact usage that it never had](bugs/quota-sum-of-a-departed-shard.md)
- [A quota reported an exact usage that never existed, and refused writes below its limit](bugs/quota-sum-of-two-instants.md)
- [A quota forgot a silent shard's usage at a failover](bugs/quota-usage-after-failover.md)
- [A read plan kept a stale estimate of the capacity](bugs/read-plan-keeps-a-stale-capacity.md)
- [Readers kept a lost leader for good](bugs/readers-keep-a-lost-leader.md)
- [Lookups waited for a new leader's first commit](bugs/reads-wait-for-first-commit.md)
- [A rebuild chose a full disk, and never chose again](bugs/rebuild-destination.md)
- [The start of a rebuild caused a retry storm](bugs/rebuild-starts-a-retry-storm.md)
- [A killed node with an unchanged memory limit refused to start](bugs/reception-precedes-the-smaller-snapshot.md)
- [A controller that was recovered from a replaced voter never reported](bugs/recovered-controller-never-reports.md)
- [A fork whose controller was recovered revokes intact nodes](bugs/recovered-fork-revokes-intact-nodes.md)
- [A recovery that 95d95ac began reissued versions](bugs/recovery-across-upgrade.md)
- [A recovery applied a write that had failed](bugs/recovery-applies-failed-writes.md)
- [A restored replica ended its recovery without asking a voter](bugs/recovery-asks-too-few-voters.md)
- [A recovery freed uncertain data if the feature version rose during it](bugs/recovery-during-the-version-rise.md)
- [`recover-shard` erased the last copy of entries](bugs/recovery-erases-last-copies.md)
- [A repeated recovery forgot a shared location after the recovered file had moved](bugs/recovery-forgets-moved-shared-location.md)
- [A recovery from a replaced replica brought back files without their data](bugs/recovery-from-a-former-voter.md)
- [`recover-shard` took the list of nodes from one seed](bugs/recovery-from-a-stale-seed.md)
- [With the queue disabled, a recovery did not name files that share a location](bugs/recovery-hides-shared-locations.md)
- [A recovery hid what it was unsure of](bugs/recovery-hides-what-it-is-unsure-of.md)
- [A recovery kept a stale link for one round](bugs/recovery-keeps-a-renamed-link.md)
- [A recovered shard had old garbage settings and sequences, and queued live locations](bugs/recovery-loses-garbage-state.md)
- [The recovery of a disputed shard names no shared location if the queue was never enabled](bugs/recovery-of-a-dispute-omits-shared-locations.md)
- [A recovery did not name a seal that it had lost](bugs/recovery-omits-a-lost-seal.md)
- [The recovery procedure stopped at its backup](bugs/recovery-procedure-stops-at-backup.md)
- [A recovery purged a tree whose restore it had lost](bugs/recovery-purges-restored-tree.md)
- [A recovery put files with freed data online](bugs/recovery-puts-freed-files-online.md)
- [A recovery refused a shard that had just been created](bugs/recovery-refuses-a-new-shard.md)
- [A recovery issued a directory's version twice](bugs/recovery-reissues-directory-versions.md)
- [A recovery issued the version of a lost update again](bugs/recovery-reissues-versions.md)
- [A recovery's report did not cover old entries that were renamed into the shard](bugs/recovery-report-omits-renamed-entries.md)
- [A recovery did not report lost writes to the trash](bugs/recovery-report-omits-trash.md)
- [A recovery brought back a file whose data was freed](bugs/recovery-revives-freed-files.md)
- [The report of a recovery understated the loss](bugs/recovery-understates-loss.md)
- [A write that was always refused could end with `outcome_unknown`](bugs/refused-write-ends-unknown.md)
- [The independent check found no relayed answer](bugs/relay-check-without-evidence.md)
- [One client's loop of removals purged the trash of all others](bugs/removal-loop-evicts-trash.md)
- [An earlier entry freed a file that was removed with the queue off](bugs/removal-with-the-queue-off.md)
- [A removed container counted as a lost host](bugs/removed-container-is-a-lost-host.md)
- [A removed node executed the commands of a revoked administrator](bugs/removed-node-accepts-revoked-administrator.md)
- [A shard that a removed node led counted as lost](bugs/removed-node-leads-a-shard.md)
- [A removed quota refused creates in a new directory at its path](bugs/removed-quota-refuses-creates.md)
- [A grant for only a sealed tree sufficed to unseal it](bugs/rename-escapes-a-seal.md)
- [A rename into a quota timed out during the upgrade from 0.3.0](bugs/rename-into-a-quota-during-the-upgrade.md)
- [Renaming a quota's directory evaded the order of purges](bugs/renamed-quota-evades-purge-order.md)
- [Renames of split directories kept an emptied quota full](bugs/renames-keep-a-quota-full.md)
- [Renames onto one name starved](bugs/renames-onto-one-name.md)
- [Renames can outrun `admin migrate` of their ancestor (open)](bugs/renames-outrun-a-nested-migration.md)
- [A repeated restore copied a renamed directory](bugs/repeated-restore-duplicates-renamed-files.md)
- [A repeated restore copied live files into the trash](bugs/repeated-restore-duplicates-trash.md)
- [A request to a removed replica was never answered](bugs/request-of-a-removed-replica.md)
- [A restart, a replay and the garbage queue took a node above its memory limit](bugs/restart-exceeds-the-memory-limit.md)
- [A node could not restart while another program filled its disk](bugs/restart-on-full-disk.md)
- [Each restart gave a team a new share of the garbage queue](bugs/restart-renews-garbage-share.md)
- [A verified backup with many or deep seals did not restore](bugs/restore-fails-on-seals.md)
- [`restore` accepted backups whose data had been freed](bugs/restore-freed-data.md)
- [`restore --to` stopped midway if the empty destination had a mode](bugs/restore-into-a-prepared-directory.md)
- [A failed `restore` leaked objects](bugs/restore-leaks-objects.md)
- [`restore` refused valid backups because the settings had a later version](bugs/restore-misreads-the-settings-version.md)
- [A backup with a full trash could not be restored](bugs/restore-of-full-trash.md)
- [A restore leaked the objects of a file whose path was taken](bugs/restore-onto-another-file-leaks.md)
- [`restore` mishandled quotas, the trash and a trailing slash](bugs/restore-options.md)
- [A restore into a new cluster outlasted the garbage delay](bugs/restore-outlasts-the-delay.md)
- [A copy that was restored over the files passed for the original](bugs/restore-over-files.md)
- [One failed entry blocked `restore --step finish` for ever](bugs/restore-step-with-skipped-entry-blocks-finish.md)
- [`restore` gave a location two owners](bugs/restore-two-owners.md)
- [A restored cluster imported locations that the former one had freed](bugs/restored-cluster-forgets-deliveries.md)
- [`garbage resume recover-shard` freed live data](bugs/resume-ends-recovery-suspension.md)
- [`garbage resume` left a killed restore's copies unmarked](bugs/resume-leaves-copies-unmarked.md)
- [`garbage resume` searched before the end of a fence if no suspension was free](bugs/resume-without-a-free-suspension.md)
- [A retry table's limit fell below its size](bugs/retry-limit-below-size.md)
- [Faults in the fixes for backups, standbys and seals](bugs/review-of-backup-and-standby-fixes.md)
- [Review of changed tests after clones and the change feed](bugs/review-of-changed-tests-after-clones-and-the-feed.md)
- [Review of changed tests after the work on routes and scans](bugs/review-of-changed-tests-after-routes-and-scans.md)
- [Review of the changed tests and formats after 01a5a2cb](bugs/review-of-changed-tests-and-formats.md)
- [Review of the last changed tests before 0.3.0](bugs/review-of-changed-tests-before-0.3.0.md)
- [Review of the changed tests for 0.3.1](bugs/review-of-changed-tests-for-0.3.1.md)
- [Review of the changed tests for memory, forks and imports](bugs/review-of-changed-tests-for-memory-forks-and-imports.md)
- [Review of clones, the sweep and the import guards](bugs/review-of-clones.md)
- [Review of the repair of damaged files, and of credential renewal](bugs/review-of-disk-repair-fixes.md)
- [Review of the final fixes before 0.3.0, and of the checks removed since 0.2.0](bugs/review-of-final-fixes-and-removed-checks.md)
- [Review of the follow-up fixes](bugs/review-of-follow-up-fixes.md)
- [Review of the fixes for file copies and forks](bugs/review-of-fork-fixes.md)
- [Review of the fixes to the garbage queue's start and to recoveries](bugs/review-of-garbage-fixes.md)
- [Review of client histories, the change feed and datagram bundles](bugs/review-of-histories-and-the-feed.md)
- [Review of the import's checks, feed cursors, overlapped transactions and the mount's staging entries](bugs/review-of-import-cursor-and-transaction-fixes.md)
- [Independent review of changed tests](bugs/review-of-loosened-tests.md)
- [Review of mirroring, seals, disk repair and changed tests](bugs/review-of-mirror-seal-and-repair-fixes.md)
- [Review of the fixes for unclosed writers, quota allowances, options and system calls](bugs/review-of-writer-quota-and-command-fixes.md)
- [`revoke --serial` accepted mistyped serials, and missed those of former nodes](bugs/revocation-by-serial.md)
- [`revoke` left the revoked nodes out of its check](bugs/revocation-check-omits-revoked-nodes.md)
- [A node confirmed a revocation before it had stored it](bugs/revocation-confirmed-before-stored.md)
- [A revocation just after a crash stopped the cluster](bugs/revocation-ends-majority.md)
- [A full disk could not store a revocation](bugs/revocation-on-full-disks.md)
- [`revoke` reported success while nodes still accepted the credentials](bugs/revocation-returns-early.md)
- [Revocations that no reachable node knows](bugs/revocations-that-nobody-reachable-knows.md)
- [Nodes that fail authentication](bugs/revoked-nodes.md)
- [A rollback erases one side of a migration](bugs/rollback-erases-one-side-of-a-migration.md)
- [A witnessed rollback went undetected](bugs/rollback-evidence.md)
- [A rolled-back shard reissues ids, and unrelated directories merge](bugs/rolled-back-shard-reissues-ids.md)
- [A rolling restart failed a running backup](bugs/rolling-restart-fails-backup.md)
- [A rolling restart or a renewal failed a running scan](bugs/rolling-restart-fails-scan.md)
- [A quota of the root failed the restore of the trash](bugs/root-quota-fails-restore.md)
- [The third routine rotation refused recent tickets](bugs/rotations-drop-valid-keys.md)
- [The manual sent object ids and names through jq](bugs/rounded-object-ids.md)
- [A route query that did not help was repeated without a backoff](bugs/route-queries-without-backoff.md)
- [Running nodes followed a fork that had named their controller as lost](bugs/running-nodes-follow-a-recovered-fork.md)
- [A page of totals ignored the size of its entries](bugs/scan-pages-ignore-locations.md)
- [Scans omitted or repeated entries, and reported success](bugs/scans-hide-missed-entries.md)
- [Open scans stalled the writes of all teams](bugs/scans-stall-writes.md)
- [Scans starved migrations, splits and merges](bugs/scans-starve-migrations.md)
- [One team's seals blocked those of all others on a shard](bugs/seals-of-one-team-block-others.md)
- [With two witnesses, the procedure cost intact shards their majority](bugs/second-witness-blocks-repairs.md)
- [Send intervals outlasted an overload](bugs/send-intervals-outlast-overload.md)
- [`status --wait` returned while a follower was far behind](bugs/settled-with-lagging-voter.md)
- [Short scans made a healthy cluster not settled](bugs/short-scans-unsettle-cluster.md)
- [A silent participant held up transactions that did not need it](bugs/silent-participant.md)
- [A silent seed or name server failed or blocked calls and restarts](bugs/silent-seeds.md)
- [A failed commit of simplecache discarded the writes of other threads](bugs/simplecache-commit-captures-writes.md)
- [With slow disks no split directory could be renamed](bugs/slow-disk-prepares.md)
- [With syncs of 1.2 s, transactions and forwarding records never ended](bugs/slow-disk-repeats-resolves.md)
- [An original export passed the check for forgotten deliveries](bugs/slow-export-imports-freed-data.md)
- [`admin check` took minutes on a large cluster with the queue on](bugs/slow-location-search.md)
- [A node's first start took minutes without fallocate](bugs/slow-reserve-without-fallocate.md)
- [With slow syncs, a leader never handed over, and elections repeated](bugs/slow-syncs-block-leader-changes.md)
- [A cluster with syncs of 300 ms never settled](bugs/slow-syncs-never-settle.md)
- [With syncs of a second, elections repeated after a restart](bugs/slow-syncs-repeat-elections.md)
- [Small batches of writes waited for a failing TCP connection](bugs/small-batches-wait-for-a-stream.md)
- [Small faults of hosts, commands and fsspec](bugs/small-faults.md)
- [Small errors of the operator's tools](bugs/small-operator-errors.md)
- [A snapshot of an earlier incarnation was loaded](bugs/snapshot-of-earlier-incarnation.md)
- [A restarted replica held a received snapshot and its replayed log at once](bugs/snapshot-reception-beside-a-replay.md)
- [Any path with a clone's staging prefix could exceed the limit](bugs/staging-prefix-exceeds-path-limit.md)
- [The test of a stale backlog assumed one reader](bugs/stale-backlog-test-assumes-one-reader.md)
- [A cached lookup was older than `max_staleness` allows](bugs/stale-cached-lookups.md)
- [A node with a stale map adopted the map of a fork](bugs/stale-node-adopts-the-map-of-a-fork.md)
- [Stale samples of the peers started a read plan](bugs/stale-peer-samples-start-a-plan.md)
- [A failed shard blocked a path that it had just given up](bugs/stale-route-of-a-failed-shard.md)
- [One node's stale map hid a shard](bugs/stale-shard-count.md)
- [Leaders resent 4 MiB at each heartbeat to a stalled follower](bugs/stalled-follower-resends.md)
- [The blocks of a failed snapshot transfer blocked a rebuild for a minute](bugs/stalled-reception-blocks-a-rebuild.md)
- [A shard had no leader for a minute after a snapshot's sender had failed](bugs/stalled-repair-leaves-no-leader.md)
- [A standby refuses the exports of its source, and `restore --path` inherited nothing](bugs/standby-refuses-its-source.md)
- [A start loaded another cluster's snapshot](bugs/start-loads-a-foreign-snapshot.md)
- [A dead and a starved replica left a shard without a leader](bugs/starved-follower-ends-leadership.md)
- [`status` came from a removed node's stale map](bugs/status-from-a-stale-map.md)
- [`status` reported a serving cluster as down](bugs/status-through-cut-off-seed.md)
- [A stopping node abandoned a slow repair, and exited with 0](bugs/stop-abandons-a-slow-repair.md)
- [A stop during a repair, and replaced segments](bugs/stop-during-a-repair-and-replaced-segments.md)
- [The procedure for a failed storage server did not survive deletes](bugs/storage-server-procedure-beside-deletes.md)
- [A store that was itself an unmounted mount point took writes](bugs/store-at-unmounted-mount-point.md)
- [Commands reported success for entries that differed from their input](bugs/success-despite-other-attributes.md)
- [A writer that was suspended inside `close` published a freed object](bugs/suspended-writer-publishes-freed-object.md)
- [A sweep and a verification dropped each other's entry](bugs/sweep-and-verification-drop-each-other.md)
- [Assumptions that the manuals of Linux and OpenSSL contradict](bugs/system-call-assumptions.md)
- [A test of concurrent restores chose a file that the stopped restore had already sent](bugs/test-copies-a-file-of-a-pending-batch.md)
- [The cluster tests used up their port ranges](bugs/test-ports-in-time-wait.md)
- [Tests raced with the restore or mirror that they stop](bugs/tests-race-with-a-running-command.md)
- [A node aborted at a limit on threads](bugs/thread-limit.md)
- [get_seal and a directory's update ignored a trailing slash](bugs/trailing-slash-in-two-calls.md)
- [A trailing slash](bugs/trailing-slash.md)
- [A tree was purged at exactly 4,096 trash partitions](bugs/trash-partition-limit.md)
- [The trash was purged with memory to spare](bugs/trash-purged-with-free-memory.md)
- [A path in the trash below many boundaries took seconds](bugs/trash-redirect-chain.md)
- [A full trash that cannot free its memory refuses creates (open)](bugs/trash-that-frees-no-memory.md)
- [A truncate to the published size made a rename on a mount fail](bugs/truncate-of-a-refused-draft-blocks-rename.md)
- [Nodes with two threads reported half of their load](bugs/two-thread-load.md)
- [One unacknowledged batch stopped a shard's garbage delivery](bugs/unacknowledged-garbage-batch.md)
- [A write failed at once while its quota's shard had a failover](bugs/unavailable-quota-answer.md)
- [Clients that started together spread their handshakes unevenly](bugs/uneven-handshakes.md)
- [Three uses of memory had no reservation](bugs/unreserved-memory.md)
- [A restart directly after a clock step blocked running clients](bugs/unstored-issue-time.md)
- [Failures in overloads that were seen once](bugs/untraced-overload-failures.md)
- [A rollback whose only witness was away](bugs/unwitnessed-rollback.md)
- [`import --update` freed a location whose new owner's line had failed](bugs/update-releases-location-of-failed-line.md)
- [An upgrade on a full disk did not lock out the earlier release](bugs/upgrade-on-full-disk.md)
- [The upgrade tests timed out on busy cores](bugs/upgrade-tests-on-busy-cores.md)
- [A vote floor that no log reached](bugs/vote-floor.md)
- [A walk omitted entries while its root was renamed away and back](bugs/walk-misses-a-returning-root.md)
- [A watch under asyncio.wait_for never listed again](bugs/watch-under-wait-for.md)
- [A shard of few wide files was never split](bugs/wide-files-not-split.md)
- [A witness adopted the map of the fork](bugs/witness-adopts-the-map-of-a-fork.md)
- [Writes found a new leader late](bugs/writes-find-new-leader-late.md)
- [Restarted nodes reported a wrong time](bugs/wrong-time-after-restart.md)
