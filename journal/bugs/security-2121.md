# security-2121: a token could append as another's named producer

**Fixed. Found by** a tester, a model.

**How it showed.** A token that was limited to other indexes appended under a feed's id with a high sequence. The feed got 409, and its next run skipped its source. An id with epoch 0 passed no fence at all.

**Cause.** A holder's id is two versions of the metadata, which anyone can guess, and no append looked at its caller.

**Fix.** `ProducerNames.checkHolder` judges every append over HTTP, and every append or question on the binary port, detours included. It refuses limited tokens at once, and other tokens once the name has [an owner](security-2008.md). A named id without an epoch is refused.

**Cost.** One more pass over the headers of a client's entries. A node that has not heard of an epoch yet answers 503.

**Tests.** `ProducerOwnersTest.anotherTokenDoesNotWriteAsIt`, `HoldersTest`, and the test of `ResumedLoadTest` that [security-2008](security-2008.md) names.
