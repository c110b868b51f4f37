# Leaks and suspensions that stay

Each was examined by reading. None has a fix that cannot lose data.

| Case | Fix considered | Why not |
| --- | --- | --- |
| A killed import or restore leaves its suspension | The shards end it after a timeout, since the verification protects the files that it has created | It does not protect those that the repetition has yet to create. Their entries are due, so the repetition of a restore near the end of its delay would find their data freed |
| A killed `import --update` with a write grant [leaks a moved location](../bugs/import-leaks-moved-location.md) | The undone fix again, since `garbage disable` now [removes the entries of existing files](../bugs/removal-with-the-queue-off.md) | Ordinary imports would again leave such entries, and the open cases of that bug would then lose data without any broken rule |
| A restore into a new cluster leaks the former backlog | The backup has the backlog | The former cluster may have given those locations to files again, as by a restore, and may still serve them |
| A failed clone leaves its staging directory below a renamed or sealed parent | The client removes it | No call finds a directory by its id, and a seal refuses the removal |
