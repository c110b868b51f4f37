# Renames can outrun `admin migrate` of their ancestor (open)

**Found by** a model as tester of the core.

**How it shows.** Six threads rename nested partitions about 400 times a second in all. `admin migrate` of their ancestor takes 15 to 36 s, or fails with "kept changing until the timeout". The error is correct, and nothing is lost.

**Cause.** The command lists the nested partitions, and then migrates each by its path. A request needs the path to be unchanged for several commits.

**No fix was built.** The listing has each directory's id, and a relayed request could migrate by that. But the order of an operator's layout changes is kept by path (`GetLayoutSubject`), so a delayed copy of such a request could undo a later command. It needs a subject by id first.

**Test.** `MovesAPartitionThatIsRenamedAfterEachListing`, an expected failure.
