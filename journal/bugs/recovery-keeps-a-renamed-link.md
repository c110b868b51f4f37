# A recovery kept a stale link for one round

## The problem

A random combination with clones failed with "is reachable twice" for a directory in the trash, although `admin check` had passed after the recovery. Clones only supplied the many boundaries and renames.

The first guesses were a reused directory key, and a second entry with the same id, which the trace hides because it lists entries by id. The time in the failure is that of the final check, but the audit runs periodically and
only reports then. Printing each visit of a repeated key showed two links on an offline shard, between two rounds of a recovery whose command had been killed just there.

One round attached the orphan `/t/v/d`, which renamed the stale link `/t/v` to `/t/v.recovered-1`. It then removed `/t/v` by its address, which missed, and attached that directory at its true path. The next round
removed the surplus link, so no finished recovery was wrong.

## The fix

A round now sends its removals before its attachments. Exempting offline shards from the audit would have hidden the same mistake where no later round corrects it.
