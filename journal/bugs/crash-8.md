# crash-8: errors print a token that was given in the wrong place

**Open. No fix has been tried.** Found by the tester of guards, a model.

**How it shows.** `consumers --assign NAME=SECRET` and `token revoke SECRET` print the secret back. So does a failed connection to a `SHARDLOG_URL` that has it as a password.

**Cause.** `ConsumerEndpoints.assign` and `TokenEndpoints.revoke` quote the name that they do not find, and the client's `Endpoint` quotes its whole URL.

**Test.** `TokensTest.aTokenThatIsGivenInPlaceOfItsNameIsNotPrinted`, expected to fail. It covers the first.
