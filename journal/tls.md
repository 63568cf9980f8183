# TLS: BoringSSL on nodes, and tokens that travel inside it

## The problem

Every byte of a write crosses TLS at least eight times: into the writer, and from there to three brokers, each encrypted once
and decrypted once. It does so on the loop thread that also runs the protocol. Netty can do that work in the JDK, which needs
nothing more, or in BoringSSL, which adds native libraries to the release.

## Measured

`shardlog bench scenarios/tls-cost.json`: 50,000 writes of 500 bytes a second, log only, on brokers, at commit 41f7ccc. The
variants ran in turn, three times over, on a 32-core machine that was busy with other work (load average 25 to 50), so the
noise is about as large as the effect. The JDK's engine was forced with `-Dio.netty.handler.ssl.noOpenSsl=true`.

| CPU of all nodes, microseconds a write | Run 1 | Run 2 | Run 3 | Median | Against plain |
|---|---|---|---|---|---|
| Plain | 40.8 | 39.2 | 39.1 | 39.2 | |
| BoringSSL | 36.9 | 45.4 | 41.1 | 41.1 | +5% |
| JDK | 48.5 | 47.9 | 44.4 | 47.9 | +22% |

BoringSSL's runs lie on both sides of the plain ones, so its cost is not resolved here; it is somewhere up to 16%. At this low
rate batches are small and a write costs far more than at full load, where the same bytes will be a larger share.

Local nodes on small machines run with the quick compiler alone. One run each, with `-XX:TieredStopAtLevel=1`:

| | Microseconds a write | Median wait |
|---|---|---|
| Plain | 48.3 | 2.8 ms |
| BoringSSL | 55.7 | 3.2 ms |
| JDK | 76.0, and it fell behind | 27 s |

That settled it. The likely cause is that the JDK's AES-GCM uses the processor's instructions only in code from the optimising
compiler; we did not profile it. Netty takes BoringSSL whenever it is on the class path, so the choice is one dependency of the
node, and the Java client stays free of it.

## How a client proves its token

At first clients answered an HMAC challenge, as nodes do, so that the token never crossed the binary protocol. That needs the
token itself on the node, and named tokens are stored only as hashes.

| Option | Why not, or why |
|---|---|
| Key the HMAC with the hash | The hash becomes the password, so storing it protects nothing |
| SCRAM | Sound, but the same client has already sent the same token as an HTTP header |
| Send the token inside TLS | Chosen. Plain connections exist only on loopback |

A writer that has just started has no metadata, and would call every named token wrong, which a producer takes as final. So a
token carries the version of the metadata that first held it, and a node that is behind that answers "try again".
