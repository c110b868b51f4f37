# `garbage enable` overtook an acknowledged purge

Found by the lifecycle tester, a model. A participant's leader was killed between its prepare and the commit of a purge. The purge returned,
`garbage enable` followed, and the collector got the purged copies' locations, which live files shared. `disable` leaked locations in the same way.

**Cause.** A participant read the setting when it resolved its intent, which can be long after the client's answer. A rename onto a file did too.

**Fix.** The intent records the setting at its prepare, which always lies between the call and its answer. Older log entries lack the field, and
replay as before.

**Rejected.** Letting a change wait for the open intents needs no new field. But settings also arrive with each migration, which cannot wait,
and one unavailable coordinator would block a recovery that restores them.

**Test.** `SettingsOrderTest` in `tests/simulation/scenarios/garbage_settings_test.cc`.

**Cost.** Three bytes in each prepare.
