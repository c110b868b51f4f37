# `to_json` raised `TypeError`

Found by a connector tester, a model.

**Cause.** The file system recorded an omitted option as `None`, which a current fsspec cannot encode.

**Fix.** `storage_options` omits such options.

**Test.** `test_fsspec_file_system_round_trips_through_json`.

**Cost.** None. A store object still has no JSON form.
