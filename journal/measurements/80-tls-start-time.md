# The start time of commands with TLS

[79](79-install-and-start-time.md) left `log list` at 0.7 to 0.9 s with TLS, against a target of 0.5 s. Every figure here is from a
32-core machine that other builds shared.

## Where the time went

The gaps in `-Xlog:class+load:uptime` of one run of 1.4 s, at a load average of 27:

| Step | s | Change |
| --- | --- | --- |
| The JVM | 0.11 | |
| picocli | 0.30 | None. Its classes load from the jar under every kind of archive |
| Verifying the signed Bouncy Castle jars | 0.23 | With `--cluster`, `CertificateAuthority` was loaded to compute a file name. The names moved to `CertificateFiles` |
| The P-256 point table, for the check that the key matches the certificate | 0.11 | On another thread |
| BoringSSL, and the JDK's `SSLContext` that Netty asks for its defaults | 0.15 | On another thread |
| PBKDF2, twice, for the PKCS #12 key store that Netty builds in memory | 0.08 | A JKS key store |
| Netty and the message codec | 0.11 | On other threads |
| The handshake | 0.14 | The JDK's host name check loads the system's trust store; now on another thread |

The first guess was the extraction of the native library, which took 0.02 s. The second was an archive without the TLS classes.
This one had them, but an archive that a plaintext command wrote would not, so the command that writes it now preloads them too.

## Results

`log list --cluster` with TLS, as medians of six runs. Each row compares two builds that ran one after the other.

| Change | Before | After | Load average |
| --- | --- | --- | --- |
| `CertificateFiles` and JKS, not measured apart | 1.28 s, 1.73 s of CPU | 1.08 s, 1.52 s of CPU | 43 to 50 |
| Those and the threads | 1.16 s, 1.58 s of CPU | 0.66 s, 1.40 s of CPU | 17 to 18 |
| The same in plaintext | 0.97 s, 1.12 s of CPU | 0.54 s, 0.95 s of CPU | 25 |

Preloading the trust store, and the preloading for the archive, gave no gain that the noise let through. The final build, as medians
of ten runs in four rounds:

| Load average | Plaintext, before; after | TLS with `--cluster` | TLS with `--bootstrap` |
| --- | --- | --- | --- |
| 27 to 16 | 0.37; 0.39 | 0.62; 0.43 | 0.72; 0.43 |
| 15 to 34 | 0.66; 0.47 | 1.13; 0.53 | 1.06; 0.51 |
| 61 to 43 | 0.87; 0.36 | 0.95; 0.40 | 0.71; 0.46 |
| 47 to 120 | 0.61; 0.46 | 1.83; 0.53 | 0.94; 0.57 |

With TLS the target was met in two rounds of four. CPU time changed by less than the noise, so the gain needs idle cores.

## Rejected

- **Other archives.** In two rounds, the dynamic archive gave 1.19 and 0.94 s, a static one 1.18 and 0.98 s, and an AOT cache 0.79
  and 0.96 s. They take 5 and 8 s to write, which a user's first command would pay.
- **Letting the main thread use Netty during the preloading.** Class initializers that depend on each other can deadlock across
  threads, so it waits first. 240 commands, half of them with TLS, all completed.

[82](../decisions/82-class-archive-and-caveats.md) adopts the static archive after all: written in the background, it costs the first command nothing.
