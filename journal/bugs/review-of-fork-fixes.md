# Review of the fixes for file copies and forks

A model that wrote none of the changes tested commit 87f78b5d on real processes.

## A lineage proves a conflict, but not which history is the fork

In each run, the first host of a grown cluster was rolled back at block level, and ran for some seconds without contact. Each case ran once.

| Case | Nodes that stopped durably | Cause |
| --- | --- | --- |
| Nothing else | The fork | |
| The fork's clock is 120 s behind | Both intact nodes | Both histories start a term at the snapshot's version, and the wall time breaks the tie. Skipped terms come from the clock too |
| The snapshot has an uncommitted map change, which only the fork commits | All three intact nodes | The intact history starts its next term at the lower version |
| The snapshot is from 0.2.0, and the fork is upgraded later | One of two intact nodes | A lineage begins with feature version 6, not at the branch |
| The fork stays on 0.2.0 | None; `status` reported no conflict after 10 s | |

Where intact nodes stopped, the fork answered `not_found` for an acknowledged file.

## Without a rollback

No node stopped or logged a conflict in these runs:

- 156 random kills, full restarts, pauses and drains on five nodes under writes, with clocks from 200 s behind to 20 days ahead. No acknowledged file was missing.
- 184 such steps with correct clocks in clusters that mixed 0.2.0 and this build, each followed by the raise to feature version 6.
- A voter of the controller and another node that were down for 135 elections, more than a lineage holds.
- A removed leader that restarts first; `recover-shard 0`, and the return of a node with a later map.

Three nodes moved by file copies, one at a time, need no command. A second move of the first node, with obsolete seeds, left it without contact, as in 0.2.0.
`host start --accept-copy` works. One copy that runs 0.2.0 verifies no other two; two such copies still resume by themselves.

## Changed tests

All four cases of `test_copied_cluster.py` pass, and fail with the programs of 0.2.0. Two of them use `--accept-copy` before any other check, so their failure shows only that the option is new.
The following verdicts come from reading.

| Test | Verdict |
| --- | --- |
| `ClusterRestoredFromCopiesResumesOnceAllVotersAnswer` | It asserted the bug. `CopiesOfAllVotersWaitUntilAMajorityIsAccepted` is stricter |
| `CopiesThatResumeSkipTheForgottenTerms` | Deleted without an equivalent: no `CopyTest` checks the term of an accepted copy |
| `ResumedCopyRemovesNoCurrentVoter`, `ResumedCopiesOfOneHostYieldToTheirWitness` | `RestartedVotersOutlastTheFork` asserts more, but omits the interval of 2 s between the restarts, and runs each cluster size on half of the seeds |
| The three expected failures of `FormerVotersTest` | Two now assert the right behaviour. The block-level one asserts what the fault model promises |
| `KnownIssueOnlyVoterAndItsCopyBothServe`, `KnownIssueGroupResumesWithoutCommittedCommands` | Their successors are stricter |
| `KnownIssueBlockLevelCloneStartsDuringAPartition` | Its successor requires a report, but allows three exits instead of one, and does not check which side stops |
| `TwoMissingManifestsAreRestoredFromTheLog` | As strict for the log, and also checks that the flag survives a restart |
| `release_fixture.replace_data` | An extracted archive is a copy, so it needs the command. But `--accept-copy` now opens each old format before the server does |
| `ScaleTest.EightyNodes` | Its file is unchanged |

## Outcome

The stop is [deleted](fork-damages-intact-nodes.md#wrong-guess-a-lineage-shows-which-side-is-the-fork), and `ForkedClusterTest` has the three cases in which intact nodes stopped. A fork that stays on 0.2.0 is still unreported.
`AcceptedCopiesSkipTheForgottenTerms` succeeds the deleted test. The voters restart 2 s and 10 s apart, with both cluster sizes on each seed. The clone's test allows one exit again, of the clone or its original.
