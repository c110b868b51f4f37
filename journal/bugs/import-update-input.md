# Three inputs made `import --update` damage files silently

**Found by** the backup tester, a model: the first with a script, and the others as leads, which the tests below reproduce.

| Input | Effect | Cause | Fix |
| --- | --- | --- | --- |
| A quoted `locations` cell with one space | The file lost all locations | The text was not empty, and parsed as an empty list | Blank text keeps the locations. Separators without a pair are refused, in `update --location` too |
| `verison` for `version` | The update was unconditional | The check of unknown fields did not know the condition | It is refused like other misspellings, also with `null`, which jq writes for a misspelled key |
| The manual's catch-up of a file system, after a rename there | Both paths had one inode, so deleting either would free the other's data | The catch-up deleted nothing | The recipe deletes each imported file whose inode the listing has under another path |

The same recipe imported a time of -1.5 s as -2.5 s, because `find` prints the seconds and the nanoseconds separately. It now adds them.

A first version deleted every file that the listing lacked, in a separate step. An error of `find` would then have deleted files, and an
operator could have left the step out.

**Tests.** `test_import_integrity.py`: `test_text_without_a_location_removes_none`, `test_update_refuses_a_misspelled_version` and
`test_catch_up_gives_each_location_one_owner`.

**Cost.** An update whose input has an unrelated column such as `revision`, and no `version`, needs `--ignore-field`.
