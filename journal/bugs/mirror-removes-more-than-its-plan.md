# A mirror removed more than its limit, and trusted a truncated listing

**Found by** a model as tester, on the programs of 0.3.0. The third case was known, and had been moved to the fault model.

| Case | Cause | Fix |
| --- | --- | --- |
| `--max-removals 0` removed 50,000 files that a writer published during the import | Only the plan checked the limit. The removal walked again, without one | The plan keeps the id and version of each entry that it counts, and nothing else is removed. The mirror then fails, since the tree differs from the input |
| An input with only `v1` removed three clones, 75% of the tree, within a limit of 10% | Each file with a location of the input counted as renamed | Each line exempts at most one file, and none if a shared file that stays has the line's first location |
| A listing that ended early at the end of a line removed the rest | It looks complete | A mirror that would remove anything needs an export's last line or `--expected-count` |

The last line of an export was only recognizable by the absence of the other lines' mark. So a truncated export followed by any other line, or an export of one line, proved nothing. It now has a mark of its own, again in white space. An export of 0.3.0 needs the count.

At first any file that stays used up its line's exemption. The test of a killed mirror then failed: its repetition counted the former files of 539 renames whose new files existed already. Only the mark tells those from clones.

Moving the obsolete entries to the trash was the alternative. The trash takes only directories, expires, and would make each renamed file a second owner.
`--allow-empty` is no proof: a scheduled job passes it always, also when its producer has failed.

**Cost.** 20 to 40 bytes for each removal and 20 for each file. A renamed file that has lost its first location, or whose new path is outside the mirrored tree, now counts as a removal.

**Tests.** In `tests/cluster/imports/test_import_mirror_safety.py`: `test_mirror_keeps_what_its_plan_has_not_counted`, `test_mirror_counts_each_clone_as_a_removal` and `test_mirror_removes_nothing_for_an_input_that_may_be_truncated`.
