// Countdowns to a log time, such as the expiry of a permit.

import { createElement, formatDuration } from "./dom.js";
import { estimateLogTimeMs } from "./stream.js";

const UPDATE_INTERVAL_MS = 250;

function formatRemainingTime(expiryMs) {
  const remainingMs = expiryMs - estimateLogTimeMs();
  return Number.isNaN(remainingMs) ? "…" : formatDuration(remainingMs);
}

export function createCountdown(expiryMs) {
  return createElement(
    "span",
    { class: "countdown", "data-expiry-ms": expiryMs, "data-timer": true },
    formatRemainingTime(expiryMs),
  );
}

setInterval(() => {
  for (const element of document.querySelectorAll(".countdown")) {
    element.textContent = formatRemainingTime(Number(element.dataset.expiryMs));
  }
}, UPDATE_INTERVAL_MS);
