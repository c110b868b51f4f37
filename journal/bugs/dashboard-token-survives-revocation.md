# A revoked administrator kept the dashboard

**Found by** the tester of the manual's caveats, a model.

**Symptoms.** After `revoke`, the URL from the administrator's last `status` still showed new paths.

**Cause.** A node had one fixed token.

**Fix.** That value is now a key which only nodes see. The node that answers `status` derives a token from it for the caller's serial and expiry. The
dashboard checks both. Changing the token at each revocation was rejected, since it would end the pages of all other administrators.

**Tests.** `test_dashboard_url_ends_with_the_credentials_that_fetched_it` and `DashboardTest.ServesDataOnlyWithItsOwnToken`.

**Cost.** URLs from before the upgrade stop working.
