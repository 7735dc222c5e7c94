// Keeps replies of the service current while a page is open.

import { getResource } from "./api.js";
import { showError } from "./dom.js";

const LIST_RENDER_INTERVAL_MS = 500;

/**
 * Returns `poll()`, which a page calls at each heartbeat. It runs `load` if `intervalMs` has passed since the last run
 * ended, or after `invalidate()`. Runs never overlap.
 */
export function createPoller(load, intervalMs) {
  let dueTimeMs = -Infinity;
  let isInvalid = false;
  let isLoading = false;
  return {
    invalidate() {
      isInvalid = true;
    },
    async poll() {
      if (isLoading || (!isInvalid && performance.now() < dueTimeMs)) {
        return;
      }
      isLoading = true;
      isInvalid = false;
      await load().catch(showError);
      isLoading = false;
      dueTimeMs = performance.now() + intervalMs;
    },
  };
}

/**
 * Returns the `query` and `onEvent` of a page that shows the list at `path`. It is read once for each connection, and
 * then follows the events of the comma-separated `eventTypes`. `render` gets the items that satisfy `isListed`.
 */
export function followList(path, eventTypes, render, isListed = () => true) {
  let items = new Map();
  let pendingItems = [];
  let connectionCount = 0;
  let loadedConnection = -1;
  const poller = createPoller(async () => {
    if (loadedConnection !== connectionCount) {
      const connection = connectionCount;
      // These events precede the reply. Those that arrive during the request are applied on top of it.
      pendingItems = [];
      items = new Map((await getResource(path)).map((item) => [item.id, item]));
      loadedConnection = connection;
    } else if (pendingItems.length === 0) {
      return;
    }
    for (const item of pendingItems.splice(0)) {
      if (isListed(item)) {
        items.set(item.id, item);
      } else {
        items.delete(item.id);
      }
    }
    render([...items.values()]);
  }, LIST_RENDER_INTERVAL_MS);
  return {
    query: { types: eventTypes },
    onEvent(type, data) {
      if (type === "connected") {
        connectionCount++;
      } else if (eventTypes.split(",").includes(type)) {
        pendingItems.push(data.resource);
      } else {
        poller.poll();
      }
    },
  };
}
