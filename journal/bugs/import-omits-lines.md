# `import --keep-going` omitted the rest of its input

**Found by** the backup tester, a model.

**How it showed.** After a row with a NUL byte, over 1 MiB or with an unclosed quote, 990 valid rows were missing, and the summary was "1
lines were not imported".

**Cause.** Each failure of the line reader ended the input, a failed CSV row dropped all lines that its quote had joined, and the tracker
counted either as one line.

**Fix.** The reader skips an unreadable line. A source now says how many lines a failure covers, and the message names the last one. A
failure after which nothing can be read, such as an I/O error or another header, ends the import with a message that says so.

**Rejected.** Parsing the lines after an unclosed quote again as rows. A name may contain a newline, so they could be parts of one, and
the import would create wrong files.

**Tests.** The two `test_keep_going_*` of `test_import_integrity.py`. The fix has no cost.
