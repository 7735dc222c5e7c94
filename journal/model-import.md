# Model import

## Problem

A conductor that the import drops looks like a permanent gap, so the checker would permit earthing a live line. A switch that
the import invents is as bad: no station reports it, or an operator takes it for an isolation point.

## CGMES: PowSyBl's conversion or a direct reader

PowSyBl 7.5.1 drops fuses, reclosers, disconnecting breakers, one-terminal ground disconnectors
and lines without `bch` with no message, merges substations, and gives Svedala 878 fictitious breakers. A repair would have to
read the source anyway to learn what is missing, so it was not built. The direct StAX reader needs 26 properties. It
treats anything that a terminal refers to as conducting equipment, so an unknown class is an error and not a gap.
PowSyBl's conversion stays in test scope as the independent reference.

| Model | Switches | Our energized islands | PowSyBl's synchronous components | Cause of the difference |
| --- | --- | --- | --- | --- |
| MicroGrid 3.0 | 26 | 1 | 1 | |
| MiniGrid 2.4, 3.0 | 90 | 1 | 1; 2 with `convert-boundary` | A line has a disconnected terminal, which we keep connected |
| SmallGrid 2.4, 2.4 HVDC, 3.0 | 1,107 | 1 | 1 | |
| Svedala | 1,464 | 7 | 6 | One disconnected generator has no bus in PowSyBl; for us a source is always live |
| ReliCapGrid | 2,787 | 12 | 10; 9 with `convert-boundary` | Three such generators. Also, three lines meet at boundary point BP_SD-EH_DC1, and a tie line joins only two |

With `convert-boundary` on and fictitious switches for terminals off, the islands have exactly the same busbars, sources and loads
in all eight models, apart from those generators. `ConformityModelsTest` asserts that.

The first guess for ReliCapGrid was a DC boundary point. That was wrong, but it exposed a real bug: the first version joined
both sides of a simplified DC link and so made them synchronous. Each side now ends in its own source.

## Fictitious switches

The French grid has 64,521 real switches, 20,593 closed fictitious ones and 590 open ones. No fictitious switch differs between
two snapshots five minutes apart, while 43 real ones do. Only the last option was built.

| Option | Switches | Consequence |
| --- | --- | --- |
| Keep all as switches | 85,704 | 21,183 points that no station reports; a tap offers isolation points that do not exist |
| All as wire | 64,521 | 590 false connections, which prove synchronism and bypasses that do not exist |
| Closed as lines | 65,111 | A loop through a line is no bypass, so safe busbar transfers are refused |
| Merge closed ones, keep open ones as switches | 65,111 | 590 points stay unknown until reported, which can refuse but never permits |

## Disconnected terminals

SSH is one snapshot, and a gap from it would outlive the next switching operation. An inserted switch would be unknown forever.
The first version therefore kept the equipment connected and warned. That proves synchronism across a physical gap behind
closed switches, which permits an out-of-phase close. Being unknown is the honest state, so a switch is now inserted; it can
only refuse. `--assume-connected` gives the first behavior, and the table above uses it. Treating
`inService=false` as a gap too failed: Svedala sets it on all 143 lines and transformers, whose terminals are connected.

## Archives

`ZipInputStream` ends normally on an archive that is cut between two entries, which would lose a whole profile. `ZipFile` needs
the central directory but does not check CRCs. The import uses `ZipFile`, checks the CRC itself, and expands nested
archives into temporary files. In 10,000 seeded mutations of an archive, each gave an error or the same model.

## Cost

Excluding PowSyBl's solvers, native libraries and tools removed 19 jars and 11 MB from the runtime class path.

Wall time of `interlock model import`, JVM start included, on a shared 32-core machine at a load average of about 50: the French
grid from bz2 took 16.4, 14.0 and 12.8 s and under 1 GB, and 12.5 s pinned to two cores. MiniGrid took 2.3 s, SmallGrid and
Svedala 3.4 s, and ReliCapGrid 3.8 s. Each of the five then ran under `interlock up`, where one line was isolated and
restored through the API with no refusal.

## Lossy exports and the overlay

Exports were found that lose the class of an earthing switch and its Ground. The switch then imported as a disconnector with
nothing behind it, and closing it on a live bay was permitted.

| Option for a switch that may be an earthing switch | Result |
| --- | --- |
| Fail the import | The French grid has 1,811 open breakers in spare bays, so nobody could try the product on it |
| Only forbid closing it | A crew closes it locally, the service sees a closed disconnector, and permits energizing the earth |
| Always make it an earthing switch | Two disconnectors in series lose their conductor, so a live section can look isolated |
| Chosen: forbid closing, and make it an earthing switch only where no conductor is lost or the node is named as the earth | 1,820 French switches are unconfirmed, and two class rows answer them all |

A node that was live in the export cannot be the earth, which clears closed dead ends without a question. A Ground with two
plain disconnectors is either a shared earth or a temporary earth on a conductor. It is taken as shared only if two of the
switches belong to one bay. A first draft also accepted any three disconnectors, but a line tap looks the same.

Overlay rows address equipment and terminals, never nodes, because IIDM renumbers nodes between exports. Row order decides
nothing, because spreadsheets sort. "No" is refused as the name of an external network: all sources with that answer would have
become synchronous.

Nominal voltages above 1,500 are rejected in new models, not when compiling, because a stored model must still open. For those,
the sensor threshold divides by 1,000, which can only make a sensor read live sooner.

With class rows for `source_breaker` and `fictitious_disconnector`, a running cluster of the French grid permitted the synchronized
close of 300 of 300 opened generator breakers, and the opening of all 138 closed shunt breakers without an override.

## Powers and positions at the time of the export

A load with negative active power was a plain load, so closing onto it needed no synchronizer. It is now a source, and an overlay
question. We considered a source beside the load: a source always counts as live, so the load would change no verdict. The export
shows only one moment, so the overlay can also mark a load that drew power then.

`Switch.open` of SSH replaced `normalOpen`, so a feeder that was open for work became a normal open point, which plans close without a
release. Both are now kept: the exported position still decides what may be an earth or be removed. Seven of the eight conformity
models have switches in which the two differ.
