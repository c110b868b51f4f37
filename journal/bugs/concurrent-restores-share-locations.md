# Concurrent restores shared a location

With the garbage queue on, two restores of one deleted file to different paths both exited with 0, because each searched for owners before the
other created its file. Deleting one copy then freed the data of the other.

| Option | Result |
| --- | --- |
| Hold a suspension from before the search, and refuse if another restore has one | Not built. It also refuses concurrent restores of unrelated paths, which work today, and a killed restore blocks all others |
| Search again only if another restore's suspension exists | Not built. A restore holds one only while the queue has its locations, and a short restore can start and end between two checks |
| Always search again after the creates | Chosen. The restore that finishes last finds both copies, suspends the delivery with `shared-locations` and fails with their paths |

The second search compares only restored locations and ignores paths, so a rename during the restore is no error. It costs one more walk of the
namespace for each restore with the queue on; that time was not measured.

Still open: a copy that is deleted before the other restore ends has queued its location again, and the search finds one owner. A restore that is
interrupted does not search. `tests/cluster/test_restore_concurrency.py` has the fixed case, which fails with release 0.2.0, and an expected failure for the deleted copy.
