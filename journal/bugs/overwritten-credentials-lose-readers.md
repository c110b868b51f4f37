# `credentials issue --overwrite` made a service's credentials unreadable

- **Found by** a model as tester, with the package in a private root.
- **How it showed.** `root:ridgeway 0640` became `root:root 0600`, and the restarted node exited with the status that ends systemd's restarts.
- **Cause.** The new file replaced the old one by a rename, with the default owner and mode.
- **Fix.** Before the rename, it gets the old file's owner, and its group if that could read. If that is not permitted, the command fails and keeps the old file.
- **Test.** `test_overwritten_credentials_keep_their_readers`.
