# shadow-command-lost-in-crash: A gateway's crash can turn a relayed opening into a trip (open)

- **Found by:** Reading; see the [next steps of the proxy](../scada-proxy.md#next-steps).
- **Cause:** The commands that shadow mode relays are reported from memory, and are no records of the write-ahead log. The movement's event is one, so it can outlive its command.
- **No expected-to-fail test:** The case has not been reproduced, and no test has been written.
