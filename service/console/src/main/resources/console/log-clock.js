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
  if (!latest || incarnation > latest.incarnation || (incarnation === latest.incarnation && timeMs > latest.timeMs)) {
    latest = { incarnation, timeMs, receivedMs: performance.now() };
  }
}

/** Returns a value of interlock-deadline that has passed when `performance.now()` is `instantMs`, or null. */
export function formatDeadline(instantMs) {
  if (!latest) {
    return null;
  }
  const intervalMs = Math.min(MAX_EXTRAPOLATION_MS, Math.floor(instantMs - latest.receivedMs));
  return `${latest.incarnation}:${Math.max(0, latest.timeMs + intervalMs)}`;
}
