# One set of records for the API, the log and the wire

Protobuf for the log, records in the core and separate HTTP types would need three definitions of about fifty types, and
two mappings. Instead the core's records are the only definition. Jackson writes them as JSON for users, and as Smile
behind a version byte for storage and internal links. Protobuf remains on the station link, where adapter authors need
a schema and the volume is highest. The alternative was not built.

The cost is that renaming a record component changes a stored format. Stored fixtures make such a change fail a test.

`RecordModule` derives required fields from the nullness annotations that NullAway checks, so decoded input cannot put
a null where the checker assumes none. It also hides derived getters: Jackson would write `isEmpty()` as a field and then
refuse to read it.

# Transport

Replicas, gateways and stations use one `EventLoop` and `Network` interface, with a Netty and a simulated
implementation. Two Netty defaults had to change: it logs and swallows an exception from a task, and it runs queued tasks
for up to a second before it polls sockets. Peers are identified by a URI in the certificate instead of a host name,
because a station's identity must limit which points it reports, wherever it connects from.
