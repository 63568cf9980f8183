# crash-8: errors print a token that was given in the wrong place

**Found by** the tester of guards, a model.

**How it showed.** `consumers --assign NAME=SECRET` and `token revoke SECRET` printed the secret back. So did a failed connection to a `SHARDLOG_URL` that had it as a password.

**Cause.** Errors quote the name that they do not find, and the client quoted its whole URL.

**Fix.** Any error can quote its input, so the API's errors and the commands' hide whatever has the form of a secret that the cluster makes: 48 hexadecimal digits. The two errors about tokens
quote no name at all, and the client drops a URL's user and password.

**Tests.** `TokensTest.aTokenThatIsGivenInPlaceOfItsNameIsNotPrinted`, `HttpApiTest.aPasswordInAUrlIsInNoError`.

**Cost.** An id of exactly that form is hidden in an error too.

**Left.** A `cluster` token that an operator wrote in another form is still quoted if it is given as some other name. A secret that is accepted as a name, such as a consumer's, is stored as one.
