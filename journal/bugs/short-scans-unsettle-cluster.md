# Short scans made a healthy cluster not settled

- **Found by** a model as tester, on real processes.
- **How it showed.** Beside 4 loops of `du`, 14 of 50 `status` calls warned of "the last copy of a running scan".
- **Cause.** `status` compares reports of different instants. A scan that began or ended between them was on one replica only.
- **Fix.** A replica reports each scan's activity, and lists a released or abandoned scan for 5 s more. A scan does not count in its first second, and up to an age of 5 s only after a replica's start.
  An age limit alone would leave the race at a long scan's end, and an unconditional 5 s would let a quick restart fail a young scan.
  The activity is in the top bits of `running_scan_ids`, which no release has, to avoid a full rebuild shortly before the release. A field of its own would be clearer.
- **Test.** `test_short_scans_do_not_unsettle_a_healthy_cluster`.
