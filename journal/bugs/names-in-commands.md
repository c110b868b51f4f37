# `find --name` matched bytes, and three tables escaped names in pipes

**Found by** the backup tester, a model.

`caf?.tar` missed `café.tar`, because `fnmatch` ran in the C locale. `setlocale` alone is not enough: glibc 2.36 tries the bytes if the
characters do not match, so `???` still matched one character of three bytes. Pattern and name now get prefixes that match only as characters.

`du --depth`, `quota` and `trash ls` called `QuoteIfNeeded` instead of `FormatName`. The diagnostic output of `status`, `top`, `admin events` and
`admin recover-shard` still escapes, since it goes to logs.

**Tests.** The last two of `test_scan_integrity.py`. The fixes have no cost.
