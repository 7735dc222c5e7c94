// Timers that show the time until or since a log time, such as the expiry of a permit.

import { createElement, formatDuration } from "./dom.js";
import { estimateLogTimeMs } from "./stream.js";

const UPDATE_INTERVAL_MS = 250;

function updateTimer(element) {
  const elapsedMs = estimateLogTimeMs() - Number(element.dataset.logTimeMs);
  element.textContent = Number.isNaN(elapsedMs)
    ? "…"
    : formatDuration(element.className === "age" ? elapsedMs : -elapsedMs);
  return element;
}

function createTimer(className, logTimeMs) {
  return updateTimer(createElement("span", { class: className, "data-log-time-ms": logTimeMs, "data-timer": true }));
}

export function createCountdown(expiryMs) {
  return createTimer("countdown", expiryMs);
}

export function createAge(logTimeMs) {
  return createTimer("age", logTimeMs);
}

setInterval(() => document.querySelectorAll("[data-timer]").forEach(updateTimer), UPDATE_INTERVAL_MS);
