// Reads past states, and the journal around them.

import { callApi, getBaseUrl, getBaseUrls, getResource, switchReplica } from "./api.js";

const REPLAY_TIMEOUT_MS = 30_000;

/** Each replica has its own history, which lacks what it received as a snapshot. So the others are asked too. */
export async function callReplay(path, parameters, body) {
  const url = `/v1/replay${path}?${new URLSearchParams(parameters)}`;
  for (let remainingCount = getBaseUrls().length - 1; ; remainingCount--) {
    try {
      return await callApi(body ? "POST" : "GET", url, JSON.stringify(body), { timeoutMs: REPLAY_TIMEOUT_MS });
    } catch (error) {
      if (error.status !== 404 || !error.message.includes("history") || remainingCount === 0) {
        throw error;
      }
      switchReplica(getBaseUrl());
    }
  }
}

/** Returns up to `limit` records of `station`, or of the grid if that is null. `filters` select the versions and the order. */
export async function listRecords(station, filters, limit) {
  const query = new URLSearchParams({ ...filters, ...(station && { station }), limit });
  let page = await getResource(`/v1/journal?${query}`);
  while (page.records.length === 0 && page.nextCursor) {
    query.set("cursor", page.nextCursor);
    page = await getResource(`/v1/journal?${query}`);
  }
  return page.records;
}
