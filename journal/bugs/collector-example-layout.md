# The example collector leaked the objects of an fsspec store

Found by the connector tester, a model.

**Symptom.** It printed "freed 1 objects", acknowledged the batch, and deleted nothing.

**Cause.** It knew only the layout of the checkpoint example, and took a missing object for one that another collector had freed.

**Fix.** It deletes the object in either layout.

**Test.** `test_collector_example_frees_the_objects_of_an_fsspec_store`.

**Cost.** Two `stat` calls for each object.
