# `import --update` freed a location whose new owner's line had failed

**Found by** a model as tester, on the programs of 0.3.0, in two ways.

- A CSV file without a final newline gave `current` a new object, and its former one to `previous`. The parser refused the last row, the first was applied, and the collector got the former object. The repetition that the error advised was refused, or, without the admin role, created a file without data.
- The new owner's line failed at a quota. The former owner was a clone's file, so the other owner's candidate was waiting, and the next sweep found no file with the location.

**Cause.** The import protected a moving location only by asking the former owner not to queue it. That needs the location to be known, which it is not in a malformed line, and it does nothing about a release by anyone else while no file has the location.

**Fix.** A file loses a location of the input only after a line with that location is imported. While the input has a malformed line, it loses no other location either. The [design](../design/order-of-updates.md) has the cycles.
An update whose outcome is unknown now also keeps the import's suspension, as a create did.

**Tests.** `tests/cluster/imports/test_import_moved_locations.py`.
