# Ordinary deployment faults

A model-run test deployed 4.0.0 with a name server, a slow link, a utility's certificates, a reverse proxy and low limits, in network namespaces.
The figures after each fix are from one run of the same scripts, on three shared cores.

| Bug | Cause | Fix | Before | After |
| --- | --- | --- | --- | --- |
| new-8: no reconnection while DNS is down | Each dial needed a lookup | `HostResolver` keeps the last address, and waits 100 ms for a newer one | stations stayed unknown | fresh 0.3 s after the stall |
| new-9: slow names delayed all peers | Four threads did all lookups, also of IP literals, and a gateway resolved its RTUs in sequence at start | A thread for each name in lookup, none for literals; parallel lookups at start, for at most 3 s | up to 81 s | within the script's 5 s of its control |
| new-10: a rebuild at 2 Mbit/s | The archive copier repeated a request after 500 ms, while its 1 MiB was arriving | No retry while 64 KiB parts arrive | 95 MB, 381 s | 6.5 MB, 31 s; the unlimited link carried 5.7 MB |
| new-11: silent expiry | Open connections hide it | `CertificateMonitor`: own chain, its authority, the HTTPS chain and all connected peers | no notice | metric, alert, detail, log |
| new-12: own name on 127.0.1.1 | The advertised name is also bound | `ListenAddressCheck` refuses to start if a peer is remote | silent | the error names the address |
| new-13: probes and nginx | OPTIONS was always a preflight. Vert.x accepts only its ALPN versions over TLS, so HTTP/1.0 got 501 | Health routes answer all three methods; HTTP/1.0; `x-accel-buffering` | 204 without a quorum | 503 |
| new-14: 1,024 descriptors | Fixed limits of 4,096 connections and handshakes, and of 512 files for each store | `DescriptorBudget` | the replica exited | it kept running |
| new-15: health checks in the log | Every failed handshake was a warning | None without a byte, and one in 10 minutes for each address | one for each probe | 0 |

The Java client uses Vert.x's asynchronous resolver, so one name never delayed another. After a failed attempt it now alternates between the name and its last address.

## Rejected

- The JDK's `networkaddress.cache.stale.ttl`: the thread that refreshes an entry still blocks, and a pool of such threads still fills.
- Binding the wildcard address for new-12: it guesses, and would expose plain HTTP.
- Smaller archive requests with a doubling timeout: one entry can hold a whole model, and would still be sent several times.

The first test of HTTP/1.0 passed without the fix, because it used plain HTTP. Only the run behind a real nginx showed the 501.

## Silent connections and mount points

One run opened each port and sent nothing. Without TLS, the HTTPS port closed after 10 s, the mutual TLS ports after 30 s, and the gateway's metrics after 35 s.
After a valid handshake, a silent gateway was closed after 2 s by a gateway and 5 s by a replica, and a silent replica after 15 s (`leaderTimeoutMs` 500). Two were still
open after 70 s, as designed: an HTTPS client, whose limit is 300 s, and a station that is not in the model. The cluster stayed healthy, with one data directory on a mount point.

## Compressed models

`POST /v1/model` accepts gzip, and the Java client and the CLI always compress. The console uploads no model. `Gzip.expand` first inflates into a
64 KiB buffer to count, so a body that expands beyond the limit is refused before any memory is allocated or any JSON is parsed. Parsing from the
stream would have built up to 512 MiB worth of objects before the refusal. An oversized `Content-Length` is now refused before its body is read.

With three replicas on three shared cores, `model propose` of 12,600 stations (278 MB, 19 MB compressed) took 22 s, and the approval 2.4 s. A few seconds later
both followers were still behind; their recovery was not timed. A body that expands to 2 GB was refused in 0.5 s, and the uncompressed file in 0.05 s. One run each.

## Open

- The Java client's fallback is tested with an injected failure only. Vert.x caches a resolved origin, which hid a real failure from the first test.
- A gateway that restarts during a DNS outage has no last addresses. RTUs that must survive that need IP addresses.
- Two names of one RTU are taken for two sockets if a lookup takes over 3 s at start.
