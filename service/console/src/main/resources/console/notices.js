// Tells the user at once, on any page, what has happened to their permits and overrides, and which SCADA commands in
// their area were refused. A notice stays until it is dismissed.

import { hasAuthority } from "./authority.js";
import { createBadge, createButton, createElement, createStationLink, formatTime, updateChildren } from "./dom.js";
import { createOverrideButton, describeOverrideState } from "./override-actions.js";
import { describeCommand } from "./station-names.js";

const MAX_NOTICE_COUNT = 200;

/** Returns false if the logged `resource` does not concern `user`. */
function describeResource(resource, user) {
  const { type, state, station } = resource;
  const createLink = () => createStationLink(describeCommand(resource), station, resource.device);
  if (type === "permit") {
    const isOwnCancellation = resource.detail === `Cancelled by ${user.name}.`;
    return (
      resource.holder === user.name &&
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
  return (
    type === "decision" &&
    hasAuthority(user, station) && [
      "The SCADA's command to ",
      createLink(),
      " ",
      createBadge(resource.outcome),
      resource.reasons.map((reason) => ` ${reason.message}`),
    ]
  );
}

export function createNoticeList(user) {
  const noticesByKey = new Map();
  const element = createElement("div", { class: "notices", role: "log" });

  function dismissNotices(keys) {
    for (const key of keys) {
      noticesByKey.delete(key);
    }
    updateChildren(
      element,
      noticesByKey.size > 1 &&
        createButton(`Dismiss all ${noticesByKey.size}`, () => dismissNotices([...noticesByKey.keys()])),
      [...noticesByKey.values()].reverse(),
    );
  }

  function showEvent({ resource, wallTimeMs }) {
    // A later state replaces the notice of a resource, and a SCADA's retry that of its first attempt.
    const key = resource.id ?? resource.device;
    const text = describeResource(resource, user);
    noticesByKey.delete(key);
    if (text) {
      const actions = createElement(
        "div",
        { class: "actions" },
        createElement("time", { class: "muted" }, formatTime(wallTimeMs)),
        resource.type === "decision" && createOverrideButton(resource),
        createButton("Dismiss", () => dismissNotices([key])),
      );
      noticesByKey.set(
        key,
        createElement("div", { class: "note", "data-key": key }, createElement("p", {}, text), actions),
      );
    }
    dismissNotices([...noticesByKey.keys()].slice(0, -MAX_NOTICE_COUNT));
  }

  return { element, showEvent };
}
