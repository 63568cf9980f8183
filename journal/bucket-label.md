# Knowing the cluster's bucket

## The problem

A service that restarted on another bucket was accepted, and the next takeover found its segments empty. Health stayed green, and the
preflight passed, with a bucket that was missing or refused every delete.

## Options

| Option | Result |
|---|---|
| Record the bucket's endpoint and name in the metadata | Not built. Endpoints change, and an emptied bucket keeps its name |
| Store a marker wherever there is none | Not built. It marks the wrong bucket too |
| An id in a marker's contents | Not built. One flipped byte would close the whole bucket |
| **An id in a marker's key, stored first and then recorded once in the metadata** | Chosen, in 2d906f1 |

The check wraps the `Bucket` interface, so services and indexers share it and cannot go round it. Only a missing label or a refused GET closes the bucket. Other
faults are only reported, since a bucket that refuses deletes still holds the log.

A trial costs a PUT, two listings and a delete. By arithmetic, 120 indexers that each ran one every 10 s would add a tenth to the log's 440 PUTs a second,
so indexers run it every 5 minutes, and look only for the label in between.

## What the SDK does not do

I expected the AWS SDK (2.59.7) to fail a 200 whose body is an error. `S3BucketTest` showed that it passes one for a PUT that has an `ETag`. The client
now wants an `ETag` and no body. Since 2.30 the SDK sends no `Content-MD5` with a delete, which MinIO then refused
([its issue](https://github.com/aws/aws-sdk-java-v2/issues/5805)); its `LegacyMd5Plugin` adds it, and the test checks that PUTs do not pay for one. No MinIO from
before 2025 was run.

## The checks can fail

| Removed | Caught by, in `CheckedBucketTest` |
|---|---|
| Refusing a bucket without the label | `ofTwoNodesThatStartOnDifferentBucketsOnlyOneGetsToUseIts` |
| Looking for the label with each listing | `anEmptiedBucketIsNeverListedAsEmptyNorLabelledAgain` |
| Looking for an old cluster's objects first | `aBucketFromBeforeLabelsIsAdoptedOnlyIfItHoldsTheOpenSegments` |
| The trial | `aFlawThatComesLaterIsReportedUntilItIsMended` |
