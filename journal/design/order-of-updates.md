# The order of an import's updates

Lines were applied in no order, so a location that moved between two files [had no owner for a while, or for good](../bugs/update-releases-location-of-failed-line.md). The rule now is that some file has each location of the input at every moment.
The difficulty is cycles: if two files swap their objects, each must wait for the other.

| Option | Result, by reading unless it has a number |
| --- | --- |
| Refuse the whole input if a line is malformed | Breaks `--keep-going`, and does nothing for a line that the cluster refuses |
| Keep the suspension after a failure | Needs the admin role, and stops all collection for one typing error |
| Undo the former owner's update after a failure | A killed command undoes nothing, and a sweep can come first |
| Give one file of a cycle both objects for a moment | A reader of that file could get the other file's data |
| Only rounds, in the order of the dependencies | Cannot apply a cycle. A chain of N files takes N rounds |
| Up to eight rounds, then temporary files for the rest | Chosen |

The first pass applies each line that releases nothing in doubt, as before, and keeps the others in memory. Each round looks those up again. What remains without any failure is cycles and long chains. Their new locations go into temporary files of 16 locations each, after which all can be applied in one round.

A temporary file beside each line was the first plan. A repetition after a kill could not find those without one more lookup for every line. One directory, named by the hash of the input's locations, costs one lookup for each import.
It lies in the deepest directory above all files, because the first line's directory may be sealed.

**Measured** with 300,000 files of three locations, one node and four busy cores, alternating the commands of 0.3.0 and of this change against the same server:

| Input | Before | After |
| --- | --- | --- |
| Each file gets one new location | 3.0, 3.7 and 4.8 s | 3.9, 4.7 and 6.1 s |
| All locations move along cycles | 6.1 and 6.2 s | 16.3 and 23.7 s |

The times rose in each round, as the queue's backlog grew. By reading, the first row pays for further searches of the index, and the second for the temporary files and for rounds that use one client.

**Costs.** One byte for each location, and a copy of each deferred line. A swap needs room for two entries in the quota, and a grant for the common directory. If any line has failed, cycles stay unapplied even with `--keep-going`, since the rounds cannot tell a cycle from a chain behind the failure.
If the operator changes the input's locations after a failure, the directory stays; the failed run has named it.
