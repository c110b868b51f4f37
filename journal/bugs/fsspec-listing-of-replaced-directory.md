# `ls` returned the directory itself

**Found by** a model as tester, who replaced a directory of 200,000 files with a link to it during the listing.

**Cause.** A later page failed with `not_directory`. `ls` took that for a file, and returned `info`, which followed the link.

**Fix.** It raises that error if the path leads to a directory.

**Test.** `test_listing_fails_if_a_link_replaces_its_directory`.
