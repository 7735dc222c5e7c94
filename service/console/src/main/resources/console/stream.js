// Keeps one event stream open, and decides whether the displayed state is current.
//
// A heartbeat says how long after the request the state was confirmed. Adding that to the time at which the request was
// sent gives a lower bound on this machine's clock, so a stream that is delayed on the way counts as old.

import { abandonReplica, getBaseUrl, sendRequest } from "./api.js";

const MAX_STATE_AGE_MS = 1500;
const CHECK_INTERVAL_MS = 100;
const MIN_RECONNECT_INTERVAL_MS = 200;
const MAX_RESUME_AGE_MS = 600_000;
const RESUME_POINT_KEY = "interlock-resume-point";

let subscriber = null;
let connection = null;
let lastHeartbeat = null;
/** The last event id with its time, so that a reconnection, a reload or a change of page loses no notice. */
let resumePoint = loadResumePoint();

function loadResumePoint() {
  const stored = JSON.parse(sessionStorage.getItem(RESUME_POINT_KEY));
  // The monotonic clock restarts with each page load.
  return stored && { ...stored, time: { ...stored.time, monotonicMs: 0 } };
}

/** The monotonic clock stops while the machine sleeps and the wall clock can step back, so both are read. */
function readClocks() {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}

function getElapsedMs(start) {
  return Math.max(performance.now() - start.monotonicMs, Date.now() - start.wallMs);
}

function getStateAgeMs() {
  return lastHeartbeat ? getElapsedMs(lastHeartbeat.requestTime) - lastHeartbeat.elapsedMs : Infinity;
}

export function isStateCurrent() {
  return getStateAgeMs() <= MAX_STATE_AGE_MS;
}

/** Returns the cluster's format level, or undefined before the first heartbeat. */
export function getFormatLevel() {
  return lastHeartbeat?.replica.formatLevel;
}

/** Returns an upper bound on the cluster's log time, or NaN before the first heartbeat. */
export function estimateLogTimeMs() {
  return lastHeartbeat ? lastHeartbeat.logTimeMs + getStateAgeMs() : Number.NaN;
}

/**
 * Replaces the subscription. `onEvent(type, data)` also gets a "connected" event after each reconnection, and
 * `onFreshness(state)` is called periodically with "connecting", "current" or "stale".
 */
export function subscribeToEvents(query, onEvent, onFreshness) {
  subscriber = { query, onEvent, onFreshness, startTime: readClocks() };
  lastHeartbeat = null;
  openConnection();
  checkFreshness();
}

export function unsubscribeFromEvents() {
  connection?.controller.abort();
  connection = null;
  subscriber = null;
  resumePoint = null;
}

function openConnection() {
  connection?.controller.abort();
  const opened = {
    baseUrl: getBaseUrl(),
    controller: new AbortController(),
    requestTime: readClocks(),
    hasEnded: false,
  };
  connection = opened;
  const markEnded = () => {
    opened.hasEnded = true;
  };
  readEvents(opened).then(markEnded, markEnded);
}

async function readEvents(opened) {
  const query = new URLSearchParams(subscriber.query);
  if (resumePoint && getElapsedMs(resumePoint.time) < MAX_RESUME_AGE_MS) {
    query.set("after", resumePoint.eventId);
  }
  const response = await sendRequest(`${opened.baseUrl}/v1/events?${query}`, { signal: opened.controller.signal });
  if (response.status === 409) {
    // The cluster was restored from a backup.
    resumePoint = null;
  }
  if (!response.ok || opened !== connection) {
    return;
  }
  subscriber.onEvent("connected", {});
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let incompleteBlock = "";
  for (let chunk = await reader.read(); !chunk.done && opened === connection; chunk = await reader.read()) {
    const blocks = (incompleteBlock + chunk.value).split("\n\n");
    incompleteBlock = blocks.pop();
    for (const block of blocks) {
      dispatchBlock(block.split("\n"), opened);
    }
  }
}

function dispatchBlock(lines, opened) {
  const findField = (name) => lines.find((line) => line.startsWith(`${name}: `))?.slice(name.length + 2);
  const eventId = findField("id");
  if (eventId) {
    resumePoint = { eventId, time: readClocks() };
  }
  const type = findField("event");
  if (!type) {
    return;
  }
  const data = JSON.parse(findField("data"));
  if (type !== "heartbeat") {
    subscriber.onEvent(type, data);
    return;
  }
  if (document.hidden && lastHeartbeat && !isStateCurrent()) {
    // The throttled timer of a hidden tab can miss an outage.
    subscriber.onFreshness("stale");
  }
  lastHeartbeat = { ...data, requestTime: opened.requestTime };
  if (isStateCurrent()) {
    subscriber.onEvent(type, data);
  }
  checkFreshness();
}

function checkFreshness() {
  if (!subscriber) {
    return;
  }
  const isCurrent = isStateCurrent();
  if (isCurrent) {
    subscriber.onFreshness("current");
  } else {
    subscriber.onFreshness(getElapsedMs(subscriber.startTime) <= MAX_STATE_AGE_MS ? "connecting" : "stale");
  }
  const connectionAgeMs = getElapsedMs(connection.requestTime);
  if (
    connection.hasEnded ? connectionAgeMs > MIN_RECONNECT_INTERVAL_MS : !isCurrent && connectionAgeMs > MAX_STATE_AGE_MS
  ) {
    abandonReplica(connection.baseUrl);
    openConnection();
  }
}

addEventListener("pagehide", () => sessionStorage.setItem(RESUME_POINT_KEY, JSON.stringify(resumePoint)));
setInterval(checkFreshness, CHECK_INTERVAL_MS);
// Timers are throttled in a hidden tab.
document.addEventListener("visibilitychange", checkFreshness);
