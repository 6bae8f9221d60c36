# Why tokens are checked without a JWT library

## The problem

Code that takes a token apart and judges it is where one expects a library. Ours had three faults that a library
might have spared us: `bearer` in lower case was refused, JWKS fetches sent no `User-Agent`, and a token with `iat`
in the future (or `iat` and `exp` in milliseconds) passed the 24-hour limit and lasted for ever.

A library must accept every token that PowerSync Service accepts, since an app moves over with its issuer unchanged.
That includes ES512, and a `sub` that is a number.

## Options

We read the source of three crates. None was built into the server.

| Crate | What stands in the way |
| --- | --- |
| `jsonwebtoken` 12.0.0 | No ES512, and the algorithm is a closed enum, so its header parser cannot carry one. Its validation returns an error for a numeric `sub`. It needs `aws-lc-rs` or the RustCrypto stack beside the `ring` that TLS uses, or a provider of our own. |
| `jwt-simple` 0.15.6 | No ES512. `sub` is typed as a string. Its default build brings BoringSSL. |
| `josekit` 0.10.3 | It links OpenSSL. The program now builds with a C compiler alone, and runs in an image that has no TLS library. |
| `jsonwebtoken` for nine algorithms, and our code for ES512 and the claims | Two parsers for one kind of input, with all of ours still there. |

## Decision

Keep our own. The cryptography is all in libraries (`ring`, and `p521` for the one curve that `ring` lacks). What is
ours is splitting on two dots, choosing a key, and the claims. The three faults were all outside what `jsonwebtoken`
does: it sees no header, fetches nothing, and its validation does not read `iat`.

Look again if `jsonwebtoken` gains ES512.

## The limit on a token's life

Refusing any `iat` in the future would have locked out the users of an issuer whose clock runs a few minutes fast,
and those tokens work on PowerSync Service. So the limit is applied twice instead: to `exp - iat`, and to `exp - now`.

## One library for the cryptography

TLS moved to `aws-lc-rs` for its speed, which left three libraries in the binary. Tokens now use it too: it has P-521, and it
parses a key once rather than for each token. The tests still sign with `ring` and `p521`, so that two implementations must agree.
