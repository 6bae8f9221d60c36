# Tables for a token's key, built and removed

## The problem

A tablet that is 5 s behind cost 600 µs, against a target of 350. In a profile of a herd, these were the shares of the replica's CPU on the threads that open connections, which had 33% in all.

| Part | Share |
| --- | --- |
| The TLS handshake: X25519, ML-KEM, a signature and key derivation | 7.1% |
| The ES256 token, summed by hand from its assembly routines | about 5.5% |
| Writing to sockets | 3.9% |
| Parsing the request | 1.4% |
| hyper, less our own handler | 0.5% |

We had expected to gain from taking `/sync/stream` past hyper and axum. But axum never sees that path, and hyper is dropped once the request is read, so at most 10 µs were there. It was not built.
The client's offer fixes the handshake. That left the token, whose "floor" was only the library's price.

## The options

| Option | µs | |
| --- | --- | --- |
| AWS-LC | 118, 119, 121 | It multiplies the key afresh for each signature: 256 doublings |
| Remember verified tokens | | A lost zone's tablets come to a node that has never seen theirs |
| Verify in batches | | ECDSA's signature lacks the y of its point, so a batch must guess one bit for each |
| Tables of AWS-LC's points | | Its safe wrapper has no point arithmetic |
| Our own tables for the generator and the key | 53, 53, 50 | 64 additions and one inversion, in safe Rust |

These are CPU times of loops over 3,000 signatures, run alternately at a load average of 100. On a quiet machine the library took 63 to 78 µs in a node, so the gain should be 35 to 45 µs there.
That was not timed in a node. The first table and the generator's took 8 ms together, and each takes 522 kB.

## Why arithmetic of our own seemed safe here

- All inputs are public, so timing reveals nothing.
- The code can only confirm. Whatever it does not confirm goes to AWS-LC, so it cannot refuse a good token. A wrong signature now costs both checks, 1.45 times as much as before.
- The known ways to a false "yes" are `r` or `s` out of range, and a sum that degenerates to zeros. Both end in "not sure", and have tests.
- The library checks that the key is on the curve, and a key gets a table only after 256 valid signatures. So a stranger cannot make the node build one. At most eight exist.

The tests compare with AWS-LC's signatures, and compare products with repeated addition on words that carry. The Wycheproof vectors were not run.

## Why it was removed

Commit 63a49c2b has the code. It would have saved about 3% of a cold tablet's CPU, and 7% of a reconnect's. But its "yes" is final, so one slip in 360 lines of new field and curve arithmetic admits a forged token, and gives out any user's rows.
Such slips are typically in carries that random signatures almost never reach. Nobody else had read the code, and it had met no published vectors. That gain does not pay for that risk, so AWS-LC checks every token.
A well-kept library with tables for a fixed key would change the verdict.

The rest of a reconnect's cost is in finding its buckets.
