# Statements of the manual that contradicted each other

**Found by** the model-run listing of the promises. Each pair was compared with the code and manual of 4.0.0.

| | Statements | Verdict |
| --- | --- | --- |
| 1 | No commands break a rule; an opening can | Real. The requirements allow openings despite unknown readings. The promise now names the exception |
| 2 | An opening preempts issued permits; a certain conflict refuses it | None today: it preempts (`OpeningTest.preemptsAnIssuedPermitThatItEndangers`), and the manual says only that. A cluster at format level 1 refuses until its upgrade |
| 3 | FAILED never moves and COMPLETED needs an acknowledgement; neither holds over IEC 104 | Real, and not fixable: an RTU that executes late gives no evidence. The operating time is now a listed assumption, and the life cycle says what the gateway derives |
| 4 | Nothing moves without a dispatch; shadow mode relays everything | A missing scope. Shadow mode exists to observe without enforcing, and both statements now exclude it |
| 5 | The journal has every movement; rate limits drop some | Real. **The system keeps the weaker statement**, and no fix was tried: the archive is kept forever, so a chattering contact would fill every replica's disk. Omissions are counted, and movements under a permit are never omitted. The manual now says only that |
| 6 | Any two replicas may be lost; only one disk | The system keeps the stronger one. `RecoveryTest.keepsEveryCommitAfterLosingTwoOfFiveDisks` is new and passed unchanged. The limit of one applies to rollbacks, as the manual now says |
| 7 | Fresh at 9.6 kbit/s; stale with TLS | The first figure lacked its condition. The line cannot carry more, and the requirements demand unknown after 2 s. Both now name TLS; nothing was measured again |
| 8 | Fresh when a gateway fails; stale with a single active connection | Real for an RTU that serves one master, because nothing can poll it before the takeover. The manual now says so. Staleness with two polling gateways is field-13 |
| 9 | An event is acknowledged once the cluster has it; also at t2 | Real. The manual has only the second statement; the first is in the notes of 3.0.0. The loss that remains without a quorum is known bug 3 |
| 10 | A restored station stays unknown until it lists its commands; IEC 104 cannot | The first statement is gone. Gateways remember the commands; what remains if they restart too is operations-2 |
| 11 | Reads are linearizable; a state under 1 s old answers | None: `QueryRunner` checks the age first and then waits for a read barrier. The manual names the two reads without one |
| 12 | A model has 512 MiB; an upload 256 MiB | Two limits, of a file and of a request. The file format now names both |
