// Says beforehand why the service would reject an action of the signed-in user. An obstacle is that text, or null.

import { getUser, isSignedInWithJwt } from "./api.js";
import { createElement, formatConstant } from "./dom.js";
import { getStationName } from "./station-names.js";

function formatRoles(user) {
  return user.roles.map(formatConstant).join(", ");
}

function isOperator(user) {
  return user.roles.includes("OPERATOR") || user.roles.includes("SUPERVISOR");
}

export function hasAuthority(user, station) {
  return !user.disabled && isOperator(user) && (user.allStations || user.stations.includes(station));
}

export function describeAuthority(user) {
  const area = user.allStations ? "all stations" : user.stations.map(getStationName).join(", ") || "no station";
  return isOperator(user) ? `${formatRoles(user)} in ${area}` : formatRoles(user);
}

export function findOperatorObstacle() {
  return isOperator(getUser()) ? null : `Needs the operator role; you are ${formatRoles(getUser())}.`;
}

/** For an action that needs authority in at least one of `stations`. */
export function findStationObstacle(...stations) {
  if (stations.some((station) => hasAuthority(getUser(), station))) {
    return null;
  }
  return findOperatorObstacle() ?? `Your area does not include ${stations.map(getStationName).join(" or ")}.`;
}

export function findLocalTokenObstacle() {
  return isSignedInWithJwt() ? "Needs an access token; you signed in with a JWT." : null;
}

export function findAdministratorObstacle() {
  return getUser().roles.includes("ADMINISTRATOR") ? findLocalTokenObstacle() : "Needs the administrator role.";
}

/** Returns a row of `buttons`. If there is an `obstacle`, they are disabled, and it is shown beside them. */
export function createActions(obstacle, ...buttons) {
  const row = createElement("div", { class: "actions" }, buttons);
  if (obstacle && row.hasChildNodes()) {
    for (const button of row.querySelectorAll("button")) {
      button.disabled = true;
    }
    row.append(createElement("small", { class: "obstacle" }, obstacle));
  }
  return row;
}
