// Tells the user at once, on any page, what awaits them, what has happened to their requests, and which SCADA commands
// in their area were refused. The notice of an event stays until it is dismissed, and an inbox item at most as long as
// its cause.

import { hasAuthority } from "./authority.js";
import { createChangeResult, describeAction } from "./change-texts.js";
import { createBadge, createButton, createElement, createStationLink, formatTime, updateChildren } from "./dom.js";
import { followInbox } from "./inbox.js";
import { loadNotices, saveNotices } from "./notice-store.js";
import { createOverrideButton, describeOverrideState } from "./override-actions.js";
import { createPageLink } from "./page-parts.js";
import { linkReferences } from "./reasons.js";
import { describeCommand } from "./station-names.js";

const MAX_NOTICE_COUNT = 200;

function describeOrder({ id, title, state, author, operator, approver, cancelledBy, stopReason }, user) {
  const result =
    state === "CANCELLED"
      ? cancelledBy !== user.name && [
          createBadge(state),
          cancelledBy && ` by ${cancelledBy}`,
          stopReason && `: ${stopReason}`,
        ]
      : (stopReason && [createBadge("STOPPED"), ` ${stopReason}`]) ||
        (state === "READY" && [createBadge("APPROVED"), ` by ${approver}`]);
  return (
    (operator ?? author) === user.name &&
    result && ["Your order ", createPageLink(title, "orders", { id }), " ", result]
  );
}

/** Returns false if the logged `resource` does not concern `user`. */
function describeResource(resource, user) {
  const { type, state, station } = resource;
  const createLink = () => createStationLink(describeCommand(resource), station, resource.device);
  if (type === "command") {
    const detail = resource.detail ?? "No reply arrived, so it may or may not have been executed. Check the device.";
    return ["Your command to ", createLink(), " ", createBadge(state), ` ${detail}`];
  }
  if (type === "permit") {
    const isOwnCancellation = resource.detail === `Cancelled by ${user.name}.`;
    return (
      resource.holder === user.name &&
      state !== "IN_DOUBT" &&
      !isOwnCancellation && ["Your permit to ", createLink(), " ", createBadge(state), ` ${resource.detail}`]
    );
  }
  if (type === "override") {
    const isReviewed = ["APPROVED", "REJECTED", "EXPIRED", "VOIDED"].includes(state);
    return (
      resource.requestedBy === user.name &&
      isReviewed && ["Your override to ", createLink(), " ", describeOverrideState(resource)]
    );
  }
  if (type === "adminChange") {
    const { proposedBy, decidedBy, action } = resource;
    return (
      proposedBy === user.name &&
      decidedBy !== user.name &&
      state !== "PROPOSED" && [`Your proposal "${describeAction(action)}" `, createChangeResult(resource)]
    );
  }
  if (type === "order") {
    return describeOrder(resource, user);
  }
  return (
    type === "decision" &&
    hasAuthority(user, station) && [
      "The SCADA's command to ",
      createLink(),
      " ",
      createBadge(resource.outcome),
      " ",
      linkReferences(resource.reasons[0].message, resource.reasons[0].references),
    ]
  );
}

function createNotice(key, text, ...actions) {
  return createElement(
    "div",
    { class: "note", "data-key": key },
    createElement("p", {}, text),
    createElement("div", { class: "actions" }, actions),
  );
}

export function createNoticeList(user) {
  const eventsByKey = loadNotices(user.name, dismissExcessNotices);
  let inboxNotices = [];
  let dismissedItemKeys = new Set();
  const list = createElement("div");
  const listItemKeys = () => inboxNotices.flatMap(({ keys }) => keys);
  const dismissAllButton = createButton("Dismiss all", () =>
    dismissNotices([...eventsByKey.keys(), ...listItemKeys()]),
  );
  const inbox = followInbox((notices) => {
    inboxNotices = notices;
    dismissedItemKeys = new Set(listItemKeys().filter((key) => dismissedItemKeys.has(key)));
    renderNotices();
  });

  function dismissNotices(keys) {
    for (const key of keys) {
      if (!eventsByKey.delete(key)) {
        dismissedItemKeys.add(key);
      }
    }
    saveNotices();
    renderNotices();
  }

  function dismissExcessNotices() {
    dismissNotices([...eventsByKey.keys()].slice(0, -MAX_NOTICE_COUNT));
  }

  function renderNotices() {
    const createDismissButton = (keys) => createButton("Dismiss", () => dismissNotices(keys));
    updateChildren(
      list,
      inboxNotices
        .filter(({ keys }) => keys.some((key) => !dismissedItemKeys.has(key)))
        .map(({ keys, text }) => createNotice(keys.join(), text, createDismissButton(keys))),
      [...eventsByKey]
        .reverse()
        .map(([key, { resource, wallTimeMs }]) =>
          createNotice(
            key,
            describeResource(resource, user),
            createElement("time", { class: "muted" }, formatTime(wallTimeMs)),
            resource.type === "decision" && createOverrideButton(resource),
            createDismissButton([key]),
          ),
        ),
    );
    dismissAllButton.textContent = `Dismiss all ${list.childElementCount}`;
    dismissAllButton.hidden = list.childElementCount < 2;
  }

  function showEvent(event) {
    // A later state replaces the notice of a resource, and a SCADA's retry that of its first attempt.
    const key = event.resource.id ?? event.resource.device;
    const wasListed = eventsByKey.delete(key);
    inbox.invalidate(event.resource);
    if (describeResource(event.resource, user)) {
      eventsByKey.set(key, event);
    }
    if (wasListed || eventsByKey.has(key)) {
      dismissExcessNotices();
    }
  }

  const element = createElement("div", { class: "notices", role: "log" }, list, dismissAllButton);
  renderNotices();
  return { element, inbox, showEvent, renderNotices };
}
