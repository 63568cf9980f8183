# loss-2006: `load` took a proxy's 400 for "all rows fit"

**Fixed. Found by** a tester, a model, on real processes.

**How it showed.** A proxy refused one `POST /_log/_rejections` with 400. The load exited 0, though a row had been rejected. With `--replace`, that product was gone.

**Cause.** A plain log refuses that question as invalid, and `CheckedAppend` took every invalid request for that. `ApiError` gave a proxy's statuses the cluster's meanings everywhere, so a proxy's 404 was also
"no such document" to `HttpApi.get`, and "no such index" to a load.

**Fix.** `ApiError` tells the cluster's answers by their shape. A stranger's 400, 404, 409 or 410 fails as `INTERNAL`, from which no caller concludes anything. `PlainLog` holds the one refusal that means that there is nothing to check.
A header would have been a surer mark, but proxies drop headers, and 0.7.0 sends none.

**Cost.** The answer to a `HEAD` has no body, and is still believed. **Tests.** `HttpApiTest.aProxysRefusalSaysNothingAboutADocument`, `LoaderTest.onlyAPlainLogsRefusalMeansThatEveryRowFits`.
