# hang-45: settings meant for other stores cut a cluster off from its own

**Found by** a tester (a model), who ran real nodes against a stand-in proxy, with an AWS profile, and against a stand-in store that takes only virtual hosts.

**How it showed.** After a plain `up` the bucket was unfit if `http_proxy` was set, or the profile asked for dual-stack or FIPS. The store of virtual hosts could not be used at all.

**Cause.** `S3Clients` left the first two to the SDK, which uses a proxy for loopback too, and refuses dual-stack and FIPS beside a given endpoint. It always forced path style.

**Fix.** No proxy is used for loopback or the bundled store. Dual-stack and FIPS are off, since the endpoint says which is meant. After a refusal, `AddressStyle` tries a listing in each style and keeps the one that works.

**Tests.** `S3BucketTest.settingsThatAreMeantForOtherStoresDoNotApplyToALocalOne` and `AddressStyleTest`.
