// What awaits the user. The service derives it from its state, so an item survives a sign-out and ends with its cause.

import { getResource } from "./api.js";
import { createBadge } from "./dom.js";
import { createPoller } from "./live-data.js";
import { createPageLink } from "./page-parts.js";

const POLL_INTERVAL_MS = 1500;
const MAX_SEPARATE_COUNT = 3;
const MAX_ITEM_COUNT = 100;
const PAGES_BY_KIND = {
  IN_DOUBT: ["permits"],
  HANDOVER: ["orders", { show: "mine" }],
  OVERRIDE_APPROVAL: ["overrides"],
  RELEASE_SIGNATURE: ["permits"],
  ALARM_SIGNATURE: ["alarms"],
  ORDER_APPROVAL: ["orders", { show: "awaiting approval" }],
  CHANGE_APPROVAL: ["administration"],
};

/** Returns the item `keys` and `text` of a notice for each of `items`, or of one notice for many. */
function describeItems([kind, items]) {
  const [page, parameters] = PAGES_BY_KIND[kind];
  if (items.length > MAX_SEPARATE_COUNT) {
    const label = `${items.length}${items.length === MAX_ITEM_COUNT ? " or more" : ""} await you.`;
    const keys = items.map(({ id }) => `${kind} ${id}`);
    return { keys, text: [createBadge(kind), " ", createPageLink(label, page, parameters)] };
  }
  return items.map(({ id, message }) => ({
    keys: [`${kind} ${id}`],
    text: [createBadge(kind), " ", createPageLink(message, page, page === "orders" ? { id } : parameters)],
  }));
}

/** Polls only while the inbox has items, or after an event that can add one. `render` gets its notices. */
export function followInbox(render) {
  let mayHaveItems = true;
  const poller = createPoller(async () => {
    mayHaveItems = false;
    // The banner for stale data reports a failure.
    const items = await getResource("/v1/inbox").catch(() => null);
    mayHaveItems ||= items?.length !== 0;
    if (items) {
      render([...Map.groupBy(items, (item) => item.kind)].flatMap(describeItems));
    }
  }, POLL_INTERVAL_MS);
  return {
    poll: () => mayHaveItems && poller.poll(),
    /** `resource` is that of a notice event, or undefined if events may have been missed. */
    invalidate(resource) {
      mayHaveItems ||= !["permit", "decision"].includes(resource?.type) || resource.state === "IN_DOUBT";
    },
  };
}
