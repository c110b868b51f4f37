# The purge order by team took new trees first

**Found by** a model as tester of [that order](../design/memory-shares-of-teams.md), on real nodes. Both cases were regressions.

| Case | Cause | Fix |
| --- | --- | --- |
| 42 jobs had one old tree of 2 MiB each. A mistaken removal of 6 MiB was purged after 4 s, and none of theirs | The shares were compared with the largest one, not with the whole trash. With many holders, any large tree is the largest share | A share that is mostly one tree does not count as the largest, unless that tree is over two thirds of the trash |
| A team with 30 MiB of queued locations lost each new tree of three files within 1 s, on an idle cluster | Its locations spared all other teams, so the shortage never ended, and the selection returned all of its trees | A purge for the margin takes nothing if the trees that it may take free less than an eighth of the need |

Rejected without being built:

- **Leave each holder's newest tree out of its share.** A small removal after the mistake would expose it again.
- **Leave its largest tree out.** That small removal then makes it the largest holder among jobs with one tree each, and its oldest tree is the mistake.
- **A minimum age of an hour.** A loop would displace all other trash within that hour.

**What remains.** A mistaken removal of several large trees looks like a loop, and goes first.

**Tests.** `PurgeSelectionTest`; three of its four tests failed before. The tester's two scripts pass.
