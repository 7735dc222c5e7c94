# Thread priorities

**Problem.** On separate hosts with 8 cores, the large size's state thread waited for a core for 14% of the time under plain load, and for 42% with consoles and a model update.
A proposal started four tasks of seconds at once: the catalog, the search index, and the migration, which two or three threads each computed for themselves.

**Design.** One thread prepares a proposed model, and a second caller of a migration waits for the first. `ThreadPriorities` lowers that thread, the queries, the event hub and downloads.
It extends what [the optimizing compiler](restart-under-load.md) already had.

| Rejected | Why |
| --- | --- |
| `-XX:ThreadPriorityPolicy=1` with Java's priorities | It prints a warning unless the user is root, and existing `.jvm` files lack it |
| Raising the state thread | It needs a privilege |
| Lowering the `background` threads | They write the archive, and encode the catalog for which telemetry waits |
