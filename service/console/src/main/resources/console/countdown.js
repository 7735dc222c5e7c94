// Countdowns to a log time, such as the expiry of a permit.

import { createElement } from "./dom.js";
import { estimateLogTimeMs } from "./stream.js";

const UPDATE_INTERVAL_MS = 250;

function formatRemainingTime(expiryMs) {
  const seconds = Math.max(0, Math.floor((expiryMs - estimateLogTimeMs()) / 1000));
  if (Number.isNaN(seconds)) {
    return "…";
  }
  return seconds < 120 ? `${seconds} s` : `${Math.floor(seconds / 60)} min`;
}

export function createCountdown(expiryMs) {
  return createElement("span", { class: "countdown", "data-expiry-ms": expiryMs }, formatRemainingTime(expiryMs));
}

setInterval(() => {
  for (const element of document.querySelectorAll(".countdown")) {
    element.textContent = formatRemainingTime(Number(element.dataset.expiryMs));
  }
}, UPDATE_INTERVAL_MS);
