// Keeps a lower bound on the cluster's log time, from which logged requests get their deadlines.

/** After a stop of unknown length, log time jumps by more than this, but possibly by less than the real time. */
const MAX_EXTRAPOLATION_MS = 30_000;

let latest = null;

/** `header` is the value of interlock-log-time, or null if the response has none. */
export function recordLogTime(header) {
  if (!header) {
    return;
  }
  const [incarnation, timeMs] = header.split(":").map(Number);
  // A replica without a quorum states incarnation 0, because its data may belong to another cluster.
  if (!latest || (incarnation === latest.incarnation ? timeMs > latest.timeMs : incarnation !== 0)) {
    latest = { incarnation, timeMs, receivedMs: performance.now() };
  }
}

/** Returns a log time that has passed when `performance.now()` is `instantMs`, or null. */
export function findDeadline(instantMs) {
  if (!latest) {
    return null;
  }
  const intervalMs = Math.min(MAX_EXTRAPOLATION_MS, Math.floor(instantMs - latest.receivedMs));
  return { incarnation: latest.incarnation, timeMs: Math.max(0, latest.timeMs + intervalMs) };
}

/** Returns the earliest deadline that covers all of `deadlines`, or null if one is null or they are not comparable. */
export function findLatestDeadline(deadlines) {
  const effective = deadlines.filter((deadline) => deadline?.incarnation !== 0);
  const incarnation = effective[0]?.incarnation;
  return effective.length > 0 && effective.every((deadline) => deadline && deadline.incarnation === incarnation)
    ? { incarnation, timeMs: Math.max(...effective.map(({ timeMs }) => timeMs)) }
    : null;
}

export function createDeadlineHeaders(deadline) {
  return deadline ? { "interlock-deadline": `${deadline.incarnation}:${deadline.timeMs}` } : {};
}
