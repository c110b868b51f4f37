# The manual sent object ids and names through jq

**Found by** the backup tester, a model, which ran "Replace a storage server's locations" as written, with 63-bit object ids.

**How it showed.** The procedure exited with 0, and all 1,000 files had wrong ids, on the healthy servers too. The garbage queue then
delivered 1,991 of the 2,000 surviving objects. A name with invalid UTF-8 was never repaired. The advice that `import` gave for a JSON
array rounded ids and `mtime_ns` in the same way.

**Cause.** jq 1.6 holds numbers as doubles and prints a rounded one as a plain integer, which `import` cannot tell from an exact one. It
also replaces the escape `\udce9` with U+FFFD. Versions had been kept below 2^53 for jq, and object ids were overlooked.

**Fix.** The procedure and the advice use Python. For operators who have copied the old text, `import --update` looks up each file whose
line has an id of 16 or more digits, and refuses the rounded form of one of the file's ids. The procedure also failed for a path above
4,096 bytes, so a line with a version, and an administrator's update, may now have one.

**Rejected.** Refusing every id that is the same double as a present one: consecutive ids near 2^63 are the same double, and so is the
exact id that repairs a rounded one. The check accepts those, and knows the forms that programs print: at most 17 digits and zeros, the
double's exact value, and a spreadsheet's 15 digits. Printing large ids as strings would have broken the readers of `--json`.

**Tests.** `rounded_ids_test.cc`, and the first three of `test_import_integrity.py`, which run the manual's text.

**Cost.** One lookup for each updated file with such an id. A correct new id that happens to be a rounded form needs `ridgeway update`.
