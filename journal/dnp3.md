# DNP3

**Status.** `service/dnp3` has the link, transport and application layers, and the master's matching of responses. No gateway uses them yet.

**Problem.** A utility with DNP3 RTUs cannot use the service, and a protocol converter answers polls from its cache. No maintained Java master exists under a usable license.
opendnp3 has ended, needs native code, and confirms events right after its callback, whereas we may confirm only what is [stored](field-path.md). So this is our own subset. We did not have the standard's text.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| An object of unknown size | The whole fragment is invalid | Using the values before it: an event behind it can outdate them |
| Objects that the interlock ignores | A table of their sizes, because the encoding has no lengths | Reading only inputs: opendnp3's class 0 response also has counters, outputs, strings and group 50 |
| An input with a count but no index | Invalid | Numbering it from 0, which is a guess |
| A wrong CRC | Closes the connection | Searching for the next start bytes: the poll would time out anyway |
| An incomplete fragment | Discarded without a confirmation | Closing: a serial line can be in the middle of a response when the connection opens |
| Sequence numbers of four bits | One outstanding request, never repeated or abandoned | Retries: a late response would count as fresh |
| Qualifiers | Every combination of prefix and count | Only 0x17 and 0x28: a device sends 0x27 (opendnp3 issue 429) |
| A confirmation that a response to a control requests | Sent, before the next request | Confirming only events: a device requests it for a select (opendnp3 issue 108) |

## Checks

- **opendnp3 3.1.2's outstation,** built outside the repository, answered the master at the first attempt, with a point in each input variation that it supports. `RecordedOutstationTest` replays that connection.
  It showed an unsolicited null response before any request, events before static values, the overflow bit in the response that carries the remaining events, and `NO_SELECT` for an operate after a poll.
- **Object sizes.** tshark 4.0 confirms most of them in `ObjectSizeTest`. It does not decode the rest, or misreads them, such as group 4 variation 3, which the recording confirms.
  All 126 fixed sizes equal those in Suricata's table of DNP3 objects, compared once by a script.
- **Fuzzing.** `ObjectCodecTest` mutates the recorded fragments. `-Dfuzz.caseCount` and `-Dfuzz.seed` extend it.
