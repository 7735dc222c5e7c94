// Keeps the events behind the notices, and the commands that await their reply, through a reload of the tab.

import { addSignOutListener } from "./api.js";

const STORAGE_KEY = "interlock-notices";

/** Leaves most of the quota of sessionStorage to the unresolved request. */
const MAX_STORED_LENGTH = 1_000_000;

let session = null;

/** The notices of a user whom the service has signed out, for that user's next sign-in. */
let suspendedSession = null;

addSignOutListener((message) => {
  suspendedSession =
    message && session
      ? { userName: session.userName, entries: [...session.eventsByKey, ...session.pendingEntries] }
      : null;
  session = null;
});

/**
 * Returns the events by key, oldest first, as they were before a reload. The caller calls `saveNotices` after it changes
 * the map. `onChange` is called after the result of a command has changed it.
 */
export function loadNotices(userName, onChange) {
  const eventsByKey = new Map(
    suspendedSession?.userName === userName
      ? suspendedSession.entries
      : JSON.parse(sessionStorage.getItem(STORAGE_KEY)),
  );
  suspendedSession = null;
  session = { userName, eventsByKey, pendingEntries: new Set(), onChange };
  saveNotices();
  return eventsByKey;
}

/** Omits the oldest events beyond `MAX_STORED_LENGTH` characters. */
export function saveNotices() {
  if (!session) {
    return;
  }
  const texts = [...session.eventsByKey, ...session.pendingEntries].map((entry) => JSON.stringify(entry));
  let length = texts.reduce((sum, text) => sum + text.length, 0);
  while (length > MAX_STORED_LENGTH) {
    length -= texts.shift().length;
  }
  sessionStorage.setItem(STORAGE_KEY, `[${texts.join()}]`);
}

/**
 * Records that `command` is being sent, so that a reload shows its outcome as unknown. Returns the function that ends
 * this, with the `state` and `detail` of a notice, or with null for no notice.
 */
export function registerCommand(command) {
  const { eventsByKey, pendingEntries, onChange } = session;
  const key = `${command.action} ${command.device}`;
  const wallTimeMs = Date.now();
  const createEvent = (result) => ({ wallTimeMs, resource: { ...command, type: "command", ...result } });
  const pendingEntry = [key, createEvent({ state: "UNKNOWN" })];
  pendingEntries.add(pendingEntry);
  saveNotices();
  return (result) => {
    pendingEntries.delete(pendingEntry);
    eventsByKey.delete(key);
    if (result) {
      eventsByKey.set(key, createEvent(result));
    }
    onChange();
  };
}
